package remedy

import (
	"cmp"
	"context"
	"math"
	"slices"

	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/study/sweep"
	"halvard.example/rollcall/report"
)

// An option must be a go on enoughSeeds of the otherSeeds that follow the run's highest.
const otherSeeds, enoughSeeds = 10, 9

const (
	// firstSeeds are tried first. Most changes that rest on luck show it there.
	firstSeeds = 4
	// A margin is safe from chance if its mean is so many standard deviations above zero.
	safeDeviations = 2.5
	// A lever searches again mostRounds times at most, or mostDearRounds in a large population.
	mostRounds, mostDearRounds = 10, 4
	// In the first ownRounds it may ask more of the run's own seed.
	ownRounds = 2
	// It asks for so much more than is lacking, since a search gains more with the seeds that it sees than with others.
	extraPercent = 50
)

// A bar is a seed with which a change must be a go, and the users that each phase must then have to spare.
type bar struct {
	seed    uint64
	cushion []int64
}

// luck is how a change fares with other seeds.
type luck []report.Report

func (l luck) goes() (count int) {
	for _, r := range l {
		if r.Decision == report.Go {
			count++
		}
	}
	return count
}

// worst returns the report that is farthest from a go, or else has the least to spare in the phases that are not safe.
func (l luck) worst() report.Report {
	spare := func(r report.Report) int64 {
		if r.Decision != report.Go {
			return -1 - shortfall(r)
		}
		least := int64(math.MaxInt64)
		for phase := range r.Phases {
			if l.lacking(phase) > 0 {
				least = min(least, room(r.Phases[phase]))
			}
		}
		return least
	}
	return slices.MinFunc(l, func(a, b report.Report) int { return cmp.Compare(spare(a), spare(b)) })
}

// lacking returns the users by which a phase's margin falls short of being safe from chance.
func (l luck) lacking(phase int) int64 {
	var sum, squares float64
	for _, r := range l {
		sum += float64(room(r.Phases[phase]))
	}
	mean := sum / float64(len(l))
	for _, r := range l {
		off := float64(room(r.Phases[phase])) - mean
		squares += float64(off * off) // The conversions forbid fusing, so that every processor agrees.
	}
	return max(int64(math.Ceil(float64(safeDeviations*math.Sqrt(squares/float64(len(l)-1)))-mean)), 0)
}

// higherBars returns the ways to ask more of a trial's successor, the cheapest first. There is none if it is safe.
func (l luck) higherBars(t *trial, ownToo, othersToo bool) (bars []bar) {
	worst := l.worst()
	if own := l.cushion(t.own, extraPercent); own != nil && ownToo {
		bars = append(bars, bar{t.own.Seed, own})
		if !othersToo { // It may be out of reach by that much.
			bars = append(bars, bar{t.own.Seed, l.cushion(t.own, 0)})
		}
	}
	if !othersToo {
		return bars
	}
	if cushion := l.cushion(worst, extraPercent); cushion != nil {
		bars = append(bars, bar{worst.Seed, cushion})
	}
	if worst.Decision != report.Go {
		bars = append(bars, bar{seed: worst.Seed})
	}
	return bars
}

// cushion returns the margins that one seed would need for all to be safe from chance, or nil if they are.
// It asks for some percent more than is lacking.
func (l luck) cushion(r report.Report, extra int64) (cushion []int64) {
	for i, phase := range r.Phases {
		if users := l.lacking(i); users > 0 && phase.Limit != nil {
			if cushion == nil {
				cushion = make([]int64, len(r.Phases))
			}
			cushion[i] = min(room(phase)+users+users*extra/100, phase.Limit.Allowed())
		}
	}
	return cushion
}

// trySeeds rehearses a trial with other seeds. Unless it is to be thorough, it stops once too many have failed.
// A hope is only polled, since playLast tests it again.
func (s *search) trySeeds(ctx context.Context, t *trial, thorough bool) (luck, error) {
	var all luck
	p := t.plan
	if s.hopeful {
		p = sweep.Unlimited(p)
	}
	batches := []int{firstSeeds, otherSeeds - firstSeeds}
	if thorough || s.dear() && s.bars != nil { // With a margin for them, they will seldom fail.
		batches = []int{otherSeeds}
	}
	for _, count := range batches {
		batch := make(luck, count)
		err := parallel.Limited(ctx, count, count, func(ctx context.Context, i int) (err error) {
			if seed := s.otherSeed(len(all) + i); s.pollsHopes() {
				batch[i], err = s.poll(ctx, s.seedGrain, p, t.manifest, seed)
			} else {
				batch[i], err = s.rehearse(ctx, p, t.manifest, seed)
			}
			return err
		})
		if err != nil {
			return nil, err
		}
		all = append(all, batch...)
		if !thorough && len(all)-all.goes() > otherSeeds-enoughSeeds {
			break
		}
	}
	return all, nil
}

func (s *search) otherSeed(i int) uint64 { return slices.Max(s.seeds) + uint64(i+1) }

// restsOnLuck reports whether other seeds fail a go that needed no play, or an earlier one.
// It does not ask where rehearsals are so cheap that a search can be exact.
func (s *search) restsOnLuck(ctx context.Context, t *trial) (bool, error) {
	if s.allowance == mostRehearsals || sweep.Strained(t.own) {
		return false, nil
	} else if s.bars != nil {
		return true, nil
	}
	others, err := s.trySeeds(ctx, t, false)
	return others.goes() < enoughSeeds, err
}

// beyondLuck pulls a lever until what it finds holds with other seeds too. It returns nil if nothing does.
//
// The least that makes a go with one seed is fitted to that seed's luck, and fails with about half of the others.
// So the lever is pulled again, for as much more margin as those others show to be needed. Where the run's own
// seed cannot show that much, the worst of the others must too.
func (s *search) beyondLuck(ctx context.Context, l lever) (best *trial, err error) {
	defer s.holdTo(nil)
	defer func() { s.lastResort = false }()
	found, err := s.pullFirst(ctx, l)
	for round, overdrawn := 0, false; found != nil && err == nil; round++ {
		s.show(1, "trying other seeds")
		if hope := found; s.hopeful && s.dear() && s.bars != nil { // With a margin for them, the seeds seldom fail.
			s.foresee(ctx, nearlySure, func(ctx context.Context, f *search) { _, _ = f.playHope(ctx, hope) })
			if s.pollsHopes() { // Nor need the play wait for the rehearsal without overload.
				s.foresee(ctx, nearlySure, func(ctx context.Context, f *search) {
					_, _ = f.played(ctx, hope.plan, hope.manifest)
				})
			}
		}
		others, failure := s.luckOf(ctx, l, found)
		if failure != nil {
			return nil, failure
		}
		found.goes, found.rough = others.goes(), s.cutShort
		if found.goes >= enoughSeeds && (best == nil || found.goes >= best.goes) {
			best = found
		}
		if round == mostRounds || s.dear() && round == mostDearRounds || s.lastResort || best != nil && s.halfSpent() {
			break
		}
		s.lastResort, overdrawn = overdrawn, s.broke()
		if cushion := others.cushion(found.own, 0); cushion != nil && s.bars == nil {
			s.lesson = &bar{found.own.Seed, cushion}
		}
		// Each other seed makes every later trial cost another rehearsal, so a dear search keeps them as a last resort.
		higher := others.higherBars(found, round < ownRounds, !s.dear() && !found.roomy || l.name == Mixture)
		found, err = s.pullHarder(ctx, l, found, higher)
	}
	return best, err
}

// pullFirst is a lever's first pull. Where rehearsals are dear, it begins with the margin that an earlier
// lever has shown to be needed, and does not pay for a choice that other seeds would only undo.
func (s *search) pullFirst(ctx context.Context, l lever) (*trial, error) {
	if s.dear() && s.lesson != nil {
		s.holdTo([]bar{*s.lesson})
		if found, err := s.pull(ctx, l); found != nil || err != nil {
			return found, err
		}
		s.holdTo(nil)
	}
	return s.pull(ctx, l)
}

// pullHarder returns a lever's answer to the first of some bars that it can meet by another change, or nil.
func (s *search) pullHarder(ctx context.Context, l lever, last *trial, higher []bar) (*trial, error) {
	met := s.bars
	for _, b := range higher {
		s.holdTo(append(slices.Clip(met), b))
		found, err := s.pull(ctx, l)
		if err != nil || found != nil && found.key != last.key {
			return found, err
		}
	}
	return nil, nil
}

// pull has a lever search from the run as it is, with a new allowance.
func (s *search) pull(ctx context.Context, l lever) (*trial, error) {
	s.allow(s.allowance)
	s.cutShort = false
	from, err := s.examine(ctx, change{plan: s.plan})
	if err != nil || from == nil {
		return nil, err
	}
	return l.search(s, ctx, from)
}

// shortOfBarAlone reports whether rehearsals are dear, and a trial is a go that only lacks a margin for other seeds.
// Long shots are then not worth their cost.
func (s *search) shortOfBarAlone(t *trial) bool {
	return s.dear() && t.own.Decision == report.Go && !t.isGo()
}

// holdTo judges every change anew. What has been rehearsed is not rehearsed again.
func (s *search) holdTo(bars []bar) {
	s.bars, s.trials = bars, map[inputs]*trial{}
}

// cushioned returns a report as it would be if each phase's limits were lower by its cushion.
func cushioned(r report.Report, cushion []int64) report.Report {
	r.Phases = slices.Clone(r.Phases)
	for i, users := range cushion {
		phase := &r.Phases[i]
		if users <= 0 || phase.Limit == nil {
			continue
		}
		phase.Limit = new(*phase.Limit)
		phase.Limit.Margin -= users
		if phase.Limit.Margin < 0 && phase.Decision == report.Go {
			phase.Decision, r.Decision = report.NoGo, report.NoGo
		}
	}
	return r
}
