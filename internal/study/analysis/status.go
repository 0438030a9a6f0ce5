package analysis

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/study/records"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/verdict"
)

// Status says what is left to do about an owner. The constants run from least to most urgent, and an owner has the
// most urgent of its resolvers'.
type Status uint8

// A resolver is Confirmed if it was observed after its promise, and all is well with it from then on. It is Promised
// while the promise is taken on trust, and Overdue once a real rollover is past that day. It is Contradicted if it is
// in trouble after that observation, or if saved signals show it without a key that it is forecast to have.
// An owner is Open if it has any other trouble, and nothing outstanding.
const (
	noStatus Status = iota
	Confirmed
	Open
	Promised
	Overdue
	Contradicted
)

var statusNames = []string{"", "confirmed", "open", "promised", "overdue", "contradicted"}

func (s Status) String() string { return statusNames[s] }

// MarshalText writes the name.
func (s Status) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// Standing is an owner's status, and the resolvers that it is for.
type Standing struct {
	Status Status `json:"status,omitempty"`
	// Concerned counts those resolvers. One that is Open may have none.
	Concerned Tally `json:"concerned,omitzero"`
	// PromisedBy is the last date of their outstanding promises, if those have one.
	PromisedBy time.Time `json:"promised_by,omitzero"`

	// largest is the one with the most users.
	largest records.Resolver
	// seenOn is when that one contradicted what was expected, and needs names the keys in question, if any.
	seenOn time.Time
	needs  []string
	// troubled counts those that are in the ranking too.
	troubled int64
}

// Example returns the id of one of those resolvers.
func (s Standing) Example() string { return s.largest.ID }

// SeenOn returns the day on which that one was Contradicted.
func (s Standing) SeenOn() time.Time { return s.seenOn }

// Needs names the signing keys that it may lack. It is empty if its trouble is another.
func (s Standing) Needs() string { return strings.Join(s.needs, " and ") }

// Troubled counts those of the resolvers that are in trouble.
func (s Standing) Troubled() int64 { return s.troubled }

func (s *Standing) include(other Standing) {
	switch {
	case other.Status > s.Status:
		*s = other
	case other.Status == s.Status:
		s.Concerned.merge(other.Concerned)
		s.troubled += other.troubled
		if other.PromisedBy.After(s.PromisedBy) {
			s.PromisedBy = other.PromisedBy
		}
		if other.largest.Users > s.largest.Users {
			s.largest = other.largest
			s.seenOn, s.needs = other.seenOn, other.needs
		}
	}
}

// standings holds them by owner.
type standings map[string]*Standing

func (all standings) add(owner string, s Standing) {
	if known := all[owner]; known != nil {
		known.include(s)
	} else {
		all[strings.Clone(owner)] = &s
	}
}

// A follower finds the standings of a run's owners.
type follower struct {
	*ranking
	// phases holds all that are complete, whichever are ranked.
	phases []*records.Phase
}

// giveStatuses adds those to the ranked owners, and the owners who have nothing but a status. A query for one cause
// gains none.
func (r *ranking) giveStatuses(ctx context.Context, owners []*Owner) ([]*Owner, error) {
	all, err := r.standings(ctx)
	for _, o := range owners {
		o.Status = Open
		if s := all[o.Name]; s != nil && (s.Status > Open || s.Status == Confirmed && s.troubled >= o.Resolvers) {
			o.Standing = *s
		}
		delete(all, o.Name)
	}
	for name, s := range all {
		if r.Cause == "" {
			owners = append(owners, &Owner{
				Name: name, Standing: *s, Causes: []*OwnerCause{}, Findings: []Finding{},
				Typical: Finding{Resolver: s.largest}, plainName: plainName(name),
			})
		}
	}
	return owners, err
}

func (r *ranking) standings(ctx context.Context) (_ standings, err error) {
	f, roster := follower{ranking: r, phases: r.phases}, r.run.Job.Roster()
	all := standings{}
	if !roster.HasPromises() && len(r.lacking) == 0 {
		return all, nil
	}
	if r.Phase != "" {
		f.phases, err = completePhases(ctx, r.run, "")
	}
	if err != nil {
		return nil, err
	}
	return all, parallel.InOrder(ctx, r.run.Job.Shards(), func(number int) (parallel.Commit, error) {
		some, err := f.inShard(number)
		return func() error {
			for owner, s := range some {
				all.add(owner, *s)
			}
			return nil
		}, err
	})
}

func (f *follower) inShard(number int) (standings, error) {
	roster := f.run.Job.Roster()
	load := roster.Listing
	if roster.HasPromises() {
		load = roster.Shard
	}
	shard, err := load(number)
	if err != nil {
		return nil, err
	}
	lives, err := readLives(f.run, f.phases, number)
	if err != nil {
		return nil, err
	}
	defer lives.release()
	some := standings{}
	var room population.Resolver
	for i := range shard.Len() {
		pledge, promised := shard.Pledge(i, &room)
		var s Standing
		if promised {
			s = f.standingOf(pledge, func(k int) *verdict.Record { return &lives.byPhase[k][i] })
		}
		if day, lacks := f.lacking[lives.first+i]; lacks {
			second := day.Unix() - f.run.Job.Plan().Start.Unix()
			s = f.contradicted(second, second, 0)
		}
		if s.Status != noStatus {
			s.largest = f.run.Describe(shard, i)
			s.Concerned.add(s.largest.Users)
			if lives.ailment(i).trouble > Unknown {
				s.troubled = 1
			}
			some.add(f.nameOf(&patient{shard: shard, position: i}), s)
		}
	}
	return some, nil
}

// standingOf takes a resolver's record in each phase.
func (f *follower) standingOf(p population.Pledge, record func(phase int) *verdict.Record) (s Standing) {
	switch {
	case p.Due == keyset.Always:
		s.Status = Promised
	case p.Due != keyset.Never:
		s.Status, s.PromisedBy = Promised, f.run.Job.Plan().Time(p.Due)
		if isOverdue(f.run, s.PromisedBy, f.Now) {
			s.Status = Overdue
		}
	case p.SeenAt != keyset.Never:
		s.Status = Confirmed
		for k, phase := range f.phases {
			switch r := record(k); {
			case phase.End() <= p.SeenAt:
			case r.FailingAtEnd || r.AtRisk():
				return f.contradicted(p.SeenAt, phase.End()-1, r.Trusts)
			case r.Verdict == verdict.Unknown && k == len(f.phases)-1:
				s.Status = Open // The observation has not settled it.
			}
		}
	}
	return s
}

// contradicted takes when a resolver was seen, and the keys that it is known to trust at the moment of its trouble.
func (f *follower) contradicted(seenAt, at int64, trusts keyset.Keys) Standing {
	p, t := f.run.Job.Plan(), f.run.Job.Timeline()
	phase := t.PhaseAt(at)
	needs := cmp.Or(t.Phases[phase].NextSigners, t.Named(p.States()[phase].Signers...))
	return Standing{Status: Contradicted, seenOn: p.Time(seenAt), needs: t.Names(needs &^ trusts)}
}

func isOverdue(run *records.Run, promisedBy, now time.Time) bool {
	return !promisedBy.IsZero() && promisedBy.Before(run.Whole.Today(now))
}

// mostUrgentFirst orders owners who do equal harm.
func mostUrgentFirst(a, b *Standing) int {
	return cmp.Or(cmp.Compare(b.Status, a.Status), largestFirst(a.Concerned, b.Concerned))
}

// WorthALetter returns the owners who have something to do.
func WorthALetter(owners []*Owner) []*Owner {
	isSettled := func(o *Owner) bool { return o.Status == Confirmed || o.Status == Promised && o.Resolvers == 0 }
	return slices.DeleteFunc(slices.Clone(owners), isSettled)
}
