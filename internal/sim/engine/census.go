package engine

import (
	"context"
	"slices"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/sim/census"
	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/report"
)

// count takes a census against the shares of a lottery or, without any, against a root that drops nothing.
func (r *Rehearsal) count(
	ctx context.Context, shares []Shares, lottery load.Lottery, look census.Look,
) (*census.Census, error) {
	sheets, err := r.sheets(ctx, shares, lottery, look)
	if err != nil {
		return nil, err
	}
	if r.Helpers != nil {
		sheets.Helpers = r.Helpers()
	}
	return census.Tally(ctx, sheets)
}

// AddUp does what a census.Helper of the job's rehearsal is asked for.
func (j *Job) AddUp(ctx context.Context, portion []byte) ([]byte, error) {
	return census.AddUp(ctx, j.schedule, portion)
}

func (r *Rehearsal) sheets(
	ctx context.Context, shares []Shares, lottery load.Lottery, look census.Look,
) (census.Sheets, error) {
	j := r.Job
	result, err := r.round(ctx, &Task{kind: forLoad, shards: j.Shards(), shares: shares, lottery: lottery, look: look})
	sheets := census.Sheets{Schedule: j.schedule, Played: shares != nil, Sample: j.sample(look)}
	for shard := 0; shard < j.Shards() && err == nil; shard++ {
		sheets.Shards = append(sheets.Shards, result.sheets[shard])
	}
	return sheets, err
}

func (j *Job) sample(look census.Look) census.Sample {
	return census.Sample{Resolvers: j.roster.Len(), Look: look}
}

// survey finds what the sites need, and when they may be short. A closer look costs less than a needless play.
// With PlayAll no sample is trusted, and so any phase is played in which a site has a limit.
func (r *Rehearsal) survey(ctx context.Context) (*census.Census, error) {
	j := r.Job
	count := func(look census.Look) (*census.Census, error) { return r.count(ctx, nil, load.Lottery{}, look) }
	c, err := count(census.Look{})
	switch {
	case err != nil:
	// The census's root has always answered, so it lacks the retries of those who were refused in the past.
	case j.schedule.RefusesBefore(j.schedule.FirstLottery()), j.budget == PlayAll && slices.Contains(c.Exact, false):
		clear(c.Unsure)
		for i := range c.ShortFrom {
			span := j.schedule.SpanOf(i - 1)
			if from := j.schedule.NextLimit(^uint64(0), span.From); from < span.To {
				c.ShortFrom[i] = from
			}
		}
	default:
		closer := func(look census.Look) (*census.Census, error) {
			return recall(ctx, r.Shelf, j.lookKey(look), func() (*census.Census, error) { return count(look) })
		}
		err = c.Sharpen(j.schedule.Timeline, func(census.Look) bool { return true }, closer)
	}
	if err == nil {
		err = r.countWhole(ctx, c)
	}
	if err != nil {
		return nil, err
	}
	return c, r.addDenials(ctx, c)
}

// recountable returns for how many phases the play has had so few tries that another census is worth its time.
// With PlayAll that is all of them.
func (s *solution) recountable(budget int64) int {
	const mostTries = 1 << 20
	var seconds int64
	for phase, played := range s.Played {
		if played == nil || budget == PlayAll {
			continue
		}
		for _, site := range played.Sites {
			seconds += max(site.UDP.OverloadedSeconds, site.TCP.OverloadedSeconds)
		}
		if played.Events-seconds > mostTries {
			return phase
		}
	}
	return len(s.Played)
}

// gauge gives the played phases their whole load. The play itself knows only the seconds with drops. Where the
// population and the play are small enough, another census finds the rest, and otherwise the first stands in for that.
func (r *Rehearsal) gauge(ctx context.Context, s *solution) (err error) {
	var whole *census.Census
	small := s.Played[:s.recountable(r.Job.budget)]
	if census.Everybody(r.Job.roster.Len()) && slices.ContainsFunc(small, (*playedPhase).dropped) {
		var sheets census.Sheets
		look := census.Look{Patient: r.Job.budget == PlayAll}
		sheets, err = r.sheets(ctx, s.Shares[:len(small)], load.Lottery{}, look)
		if err == nil {
			sheets.AmpleUntil, sheets.Schedule = &s.Census.AmpleUntil, sheets.Schedule.Under(s.Census.Terms)
			whole, err = census.Tally(ctx, sheets)
		}
	}
	for phase := 0; phase < len(s.Played) && err == nil; phase++ {
		played := s.Played[phase]
		if played == nil {
			continue
		}
		gauged := &playedPhase{slices.Clone(s.Census.Sites[phase]), played.Events, played.Dropped}
		for i := 0; i < len(gauged.Sites) && played.Dropped; i++ {
			if whole != nil && phase < len(small) && whole.Exact[phase] {
				replaceLoad(&gauged.Sites[i], &whole.Sites[phase][i])
			} else {
				r.Job.overlayLoad(&gauged.Sites[i], &played.Sites[i], phase, i, s.Until)
			}
		}
		s.Played[phase] = gauged
	}
	return err
}

func replaceLoad(counted, whole *report.Site) {
	for transport := range keyset.Transports {
		own, other := load.LaneOf(counted, transport), load.LaneOf(whole, transport)
		other.Needed, other.NeededAt = own.Needed, own.NeededAt
		other.WhenNeeded = own.WhenNeeded
		*own = *other
	}
}

// overlayLoad takes the site to serve all that it is offered from until, when the play ended.
func (j *Job) overlayLoad(counted, played *report.Site, phase, site int, until int64) {
	span := j.schedule.SpanOf(phase)
	for transport := range keyset.Transports {
		own := load.LaneOf(counted, transport)
		*own = load.Overlay(*own, *load.LaneOf(played, transport), func(day int) int64 {
			from := span.From + int64(day)*input.Day
			to := min(from+input.Day, span.To)
			end := min(max(until, from), to)
			unplayed := own.Daily[day] * (to - end) / max(to-from, 1)
			return j.schedule.MostServed(site, transport, keyset.Span{From: from, To: end}) + unplayed
		})
	}
}
