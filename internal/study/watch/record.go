package watch

import (
	"context"
	"maps"
	"slices"
	"time"

	"halvard.example/rollcall/internal/importer"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/service/gate"
	"halvard.example/rollcall/internal/study/watch/conform"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/plan"
)

// A record is a run as the root is held against it.
type record struct {
	journal.Run
	plan  *plan.Plan
	terms gate.Terms
	// tags has the command's names of keys, and the run's of the others.
	tags  map[string]string
	jumps standing
	// sites holds the plan's, with the delays that each has at any time.
	sites []keyset.Site
	// saved has only the steps that are saved, and whole has them all.
	saved, whole *conform.Reference
}

func (w *Watcher) readRecord(ctx context.Context, svc service.Service) error {
	if w.Patience > 0 && w.record != nil {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, w.Patience)
		defer cancel()
	}
	run, err := svc.Run(ctx, w.Run)
	if err != nil {
		return err
	}
	r := &record{Run: run}
	if was := w.record; was != nil && was.Head == run.Head {
		r.jumps = was.jumps
	} else {
		r.jumps, err = standingJumps(ctx, svc, run)
	}
	if err != nil {
		return err
	}
	if was := w.record; was != nil && was.Plan == run.Plan && was.Saved == run.Saved &&
		maps.Equal(was.KeyTags, run.KeyTags) {
		was.Run, was.jumps = run, r.jumps
		return nil
	}
	r.terms, err = gate.TermsOf(ctx, svc, run)
	if err != nil {
		return err
	}
	r.plan = r.terms.Plans[0]
	r.tags = maps.Clone(run.TagsWith(w.Tags))
	maps.DeleteFunc(r.tags, func(tag, key string) bool { // An amendment may have dropped a key.
		return w.Tags[tag] == "" && !slices.Contains(r.plan.KeyNames(), key)
	})
	names := importer.KeyNames{Plan: r.plan, Tags: r.tags}
	timeline, err := keyset.Build(r.plan)
	if err != nil {
		return err
	}
	r.sites = timeline.Sites
	r.saved, err = conform.NewReference(names, run.Saved)
	if err != nil {
		return err
	}
	r.whole, err = conform.NewReference(names, len(r.plan.Steps))
	if err == nil {
		w.record = r
	}
	return err
}

// usersAllowed returns how many may fail for good under the strictest limits, or 0 without any.
func (r *record) usersAllowed() int64 {
	if !slices.ContainsFunc(r.terms.Plans, func(p *plan.Plan) bool { return p.Limits != nil }) {
		return 0
	}
	return r.terms.Allowed(r.Users)
}

// second returns the one of the plan at which the root should be. A real rollover's saved steps have been
// performed, whatever their dates.
func (r *record) second(now time.Time) int64 {
	second := now.Unix() - r.plan.Start.Unix()
	if r.Actual && r.Saved > 0 {
		return max(second, r.plan.Steps[r.Saved-1].At)
	}
	return second
}

// phase returns the number of saved steps whose time has come.
func (r *record) phase(now time.Time) (phase int) {
	for phase < r.Saved && r.plan.Steps[phase].At <= r.second(now) {
		phase++
	}
	return phase
}

// moment allows a site its time for propagation, unless the record is ahead of the clock, where that would never end.
func (r *record) moment(site int, now time.Time) conform.Moment {
	signed := keyset.Span{From: r.second(now), To: r.second(now)}
	switch {
	case r.plan.Time(signed.To).After(now.Add(time.Minute)):
	case signed.To < r.sites[site].From:
		signed.From -= r.plan.Sites[site].Propagation
	default:
		signed.From = r.sites[site].Newest(signed.To)
	}
	return conform.Moment{Now: now, Signed: signed}
}

// changes returns when each saved step that changes the zone was taken, in seconds since 1970.
func (r *record) changes() (times []int64) {
	states := r.plan.States()
	for i, step := range r.plan.Steps[:r.Saved] {
		if !states[i].SameZone(states[i+1]) {
			times = append(times, r.plan.Time(step.At).Unix())
		}
	}
	return times
}
