package engine

import (
	"cmp"
	"context"
	"math/bits"
	"slices"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/judge"
	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/internal/sim/resolver"
	"halvard.example/rollcall/keyset"
)

// A resolver leaves its home only after a drop there, or while a site is out or the sites differ. So it fares alike in
// two lotteries that drop nothing at its home, nor anywhere at such a time, if the same holds for its caches.
// The records' round therefore also tallies everybody by home, and a further lottery simulates only the rest.

// homes has two bits for each of the first sites: for those with an ordinary clock, and for the others.
type homes uint64

const (
	everyHome     = ^homes(0)
	punctualHomes = everyHome / 3
	// longestFetch is the most that one of those who are tallied so may take.
	longestFetch = input.Hour
)

// homesOf returns those of a whole resolver and the caches above it. Only one that has a single bit is ever spared.
func (j *Job) homesOf(r *population.Resolver) (all homes) {
	add := func(b *population.Behaviour) {
		site := j.root.HomeOf(r.Key)
		if b.Site != population.None {
			site = j.root.PinOf(b)
		}
		switch {
		case 2*site >= 64 || resolver.LongestFetchOf(b) > longestFetch:
			all = everyHome
		case len(b.Upstreams) > 0 && !b.ForwardFirst:
		case resolver.IsPunctual(b, j.root.World):
			all |= 1 << (2 * site)
		default:
			all |= 2 << (2 * site)
		}
	}
	for k := range r.Behaviours {
		b := &r.Behaviours[k]
		add(b)
		for i := range b.Mends {
			add(&b.Mends[i].Then)
		}
		for _, index := range b.Upstreams {
			cache, err := j.roster.Cache(index)
			if err != nil || slices.ContainsFunc(cache.Behaviours, forwards) {
				return everyHome
			}
			all |= j.homesOf(cache)
		}
	}
	return all
}

func forwards(b population.Behaviour) bool { return len(b.Upstreams) > 0 }

func (h homes) isAmong(some homes) bool { return bits.OnesCount64(uint64(h)) == 1 && h&some != 0 }

// untouched returns those that no drop of some shares can reach by a phase's end.
func (j *Job) untouched(s *load.Shares, phase int) (spared homes) {
	until := j.root.Phases[phase].To
	drops := func(span keyset.Span) bool {
		return s.NextDropAnywhere(span.From) < min(min(span.To, until)+longestFetch, until)
	}
	if s.PlayedUntil < until || len(j.root.Worlds) > 1 || s.RefusesBefore(until) ||
		slices.ContainsFunc(j.root.OneSiteOut, drops) || slices.ContainsFunc(j.root.Detours(true), drops) {
		return 0
	}
	for site := range s.Sites {
		if s.NextDrop(site, load.OverBoth, keyset.Always) >= until {
			spared |= 3 << (2 * site)
		}
	}
	if slices.ContainsFunc(j.root.Detours(false), drops) {
		spared &= punctualHomes
	}
	return spared
}

// A homeTally is the key of one phase's tally of those with one home.
type homeTally struct {
	phase int
	home  homes
}

func (a homeTally) compare(b homeTally) int {
	return cmp.Or(a.phase-b.phase, cmp.Compare(a.home, b.home))
}

// countByHome adds the resolver at hand to its own, once it has been counted. They need not tell its group.
func (t *thread) countByHome(isFresh bool) {
	home := t.job.homesOf(&t.drawn)
	for k := 0; k < len(t.untouched) && home.isAmong(t.untouched[k]); k++ {
		phase := len(t.task.shares) - t.task.byHome + k
		tally := t.result.homeTally(homeTally{phase, home})
		t.countIn(phase, tally, tally.Group(0))
		if isFresh && phase == len(t.task.shares)-1 {
			tally.AddFresh()
		}
	}
}

func (r *Result) homeTally(key homeTally) *judge.Tally {
	if r.byHome == nil {
		r.byHome = map[homeTally]*judge.Tally{}
	}
	if r.byHome[key] == nil {
		r.byHome[key] = new(judge.Tally)
	}
	return r.byHome[key]
}

// mindHomes makes a thread ready to tally by them, or to leave some out. Each of those gets an empty tally.
func (t *thread) mindHomes() {
	task := t.task
	for phase := len(task.shares) - task.byHome; phase < len(task.shares); phase++ {
		if spared := t.job.untouched(t.player.Scene.Shares, phase); spared != 0 {
			t.untouched = append(t.untouched, spared)
		}
	}
	if task.spared == 0 {
		return
	}
	last := len(task.shares) - 1
	spared := task.spared & t.job.untouched(t.player.Scene.Shares, last)
	t.skips = func(r *population.Resolver) bool { return t.job.homesOf(r).isAmong(spared) }
	for left := spared; left != 0; left &= left - 1 {
		t.result.homeTally(homeTally{last, left & -left})
	}
}

// decide holds a further lottery's round for all whom the records cannot stand for, and adds the others.
func (c *confirmation) decide(ctx context.Context, task Task) (*Result, error) {
	last := len(task.shares) - 1
	for key := range c.byHome {
		if key.phase == last && c.byHome[homeTally{task.firstPhase, key.home}] != nil {
			task.spared |= key.home
		}
	}
	result, err := c.round(ctx, &task)
	if err != nil {
		return nil, err
	}
	for spared := range result.byHome {
		for k, tally := range result.tallies {
			tally.Merge(c.byHome[homeTally{task.firstPhase + k, spared.home}])
		}
	}
	return result, nil
}
