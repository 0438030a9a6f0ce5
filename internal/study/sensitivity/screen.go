package sensitivity

import (
	"cmp"
	"context"
	"fmt"
	"runtime"
	"slices"
	"sync"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/engine"
	"halvard.example/rollcall/internal/study/analysis"
	"halvard.example/rollcall/internal/study/records"
	"halvard.example/rollcall/internal/study/sweep"
	"halvard.example/rollcall/report"
)

// screenSize is the most resolvers of a group and its neighbours on which an assumption is screened, roughly.
const screenSize = 20_000

// A part is one in so many of some resolvers, and their phases as they are.
type part struct {
	manifest *population.Manifest
	oneIn    int64
	phases   []report.Phase
}

// estimate judges a part on this machine, under the load of the whole population as it is.
// A rehearsal of so few would spend most of its time on counting and solving their load.
func (s *study) estimate(ctx context.Context, m *population.Manifest) ([]report.Phase, error) {
	job, err := engine.NewJob(s.plan, m, population.Chunks{}, s.seed)
	if err != nil {
		return nil, err
	}
	return job.Estimate(ctx, s.shares)
}

func (s *study) partOf(ctx context.Context, a sweep.Assumption) (part, error) {
	return s.parts.Get(a.Group, func() (part, error) { return s.partFor(ctx, a.Group) })
}

// partFor returns a group and its neighbours, thinned if they are many and can be.
func (s *study) partFor(ctx context.Context, group string) (p part, err error) {
	whole := s.manifest.Around(group)
	p.oneIn = int64(whole.Len() / screenSize)
	if p.oneIn > 1 {
		p.manifest, err = sweep.Thinned(whole, p.oneIn)
		if err == nil {
			p.phases, err = s.estimate(ctx, p.manifest)
		}
		if fault.KindOf(err) != fault.BadInput { // It may lack a cache that is named.
			return p, err
		}
	}
	p = part{manifest: whole, oneIn: 1}
	p.phases, err = s.estimate(ctx, whole)
	return p, err
}

// changes returns by how many users another value moves the worst minute of each phase, as far as a part can show, and
// whether it may turn the decision.
func (s *study) changes(ctx context.Context, p part, a sweep.Assumption, value string) ([]int64, bool, error) {
	m, err := s.with(p.manifest, a, value)
	var phases []report.Phase
	if err == nil {
		phases, err = s.estimate(ctx, m)
	}
	if err != nil {
		return nil, false, fmt.Errorf("with %s=%s: %w", a.Path, value, err)
	}
	changes := make([]int64, len(phases))
	for i, phase := range phases {
		change := p.oneIn * (analysis.WorstUsers(phase) - analysis.WorstUsers(p.phases[i]))
		changes[i] = max(change, -change)
	}
	clear(changes[:s.past])
	return changes, s.mayTurn(p, phases), nil
}

// mayTurn reports whether a varied part may use up a margin of a go, or make up for every lack of any other run.
// The worst minute cannot tell, since it may lie in a grace, and counts nobody who is unknown.
func (s *study) mayTurn(p part, varied []report.Phase) bool {
	abs := func(n int64) int64 { return max(n, -n) }
	isGo := s.Decision == report.Go
	for i := s.past; i < len(varied); i++ {
		whole := s.base.Phases[i]
		before, after := p.phases[i], varied[i]
		if whole.Limit == nil || before.Limit == nil || after.Limit == nil {
			return false
		}
		users := max(abs(after.UsersFailing-before.UsersFailing)+abs(after.UsersUnknown-before.UsersUnknown),
			abs(after.Limit.Margin-before.Limit.Margin), abs(after.Limit.WorstUsers-before.Limit.WorstUsers))
		spans := users > 0 && 2*p.oneIn*users >= abs(whole.Limit.Margin) // A part may show only half.
		if spans == isGo && (isGo || whole.Decision != report.Go) {
			return isGo
		}
	}
	return !isGo
}

func (s *study) fetchShares(ctx context.Context) error {
	base, err := records.OpenNamed(ctx, s.scratch.Service, s.base.Run)
	if err == nil {
		s.shares, err = base.Shares(ctx)
	}
	return err
}

// screen returns the given number of assumptions that do most to their own groups, and any other that may turn the
// decision. It lists the rest as minor.
func (s *study) screen(ctx context.Context, assumptions []sweep.Assumption, keep int) ([]sweep.Assumption, error) {
	if err := s.fetchShares(ctx); err != nil {
		return nil, err
	}
	var mu sync.Mutex
	// moves holds each one's largest change in any phase. Its weight is that, less the phase's distance from the worst.
	moves, weights := map[string]int64{}, map[string]int64{}
	turning := map[string]bool{}
	screening := stage{0, "trying each group alone", runtime.GOMAXPROCS(0)}
	err := s.each(ctx, screening, 2*len(assumptions), func(ctx context.Context, i int) error {
		a := assumptions[i/2]
		p, err := s.partOf(ctx, a)
		if err != nil {
			return err
		}
		changes, turns, err := s.changes(ctx, p, a, a.Scaled(s.factors()[i%2]))
		mu.Lock()
		defer mu.Unlock()
		turning[a.Path] = turning[a.Path] || turns
		for number, change := range changes {
			distance := s.WorstUsers - analysis.WorstUsers(s.base.Phases[number])
			moves[a.Path] = max(moves[a.Path], change)
			weights[a.Path] = max(weights[a.Path], change-distance)
		}
		return err
	})
	slices.SortStableFunc(assumptions, func(a, b sweep.Assumption) int {
		return cmp.Or(cmp.Compare(weights[b.Path], weights[a.Path]), cmp.Compare(moves[b.Path], moves[a.Path]))
	})
	if err != nil {
		return nil, err
	}
	var kept, weak []sweep.Assumption
	for i, a := range assumptions {
		if i < keep || turning[a.Path] {
			kept = append(kept, a)
		} else {
			weak = append(weak, a)
		}
	}
	loud, err := s.sortOutByLoad(ctx, weak, moves)
	slices.SortStableFunc(s.Minor, func(a, b Minor) int { return cmp.Compare(b.Users, a.Users) })
	return slices.Concat(kept, loud), err
}

// sortOutByLoad returns the assumptions that may harm other groups by their load on the root, and lists the rest as
// minor. It varies them all together, and halves any set that does more than its own moves explain.
// Loads can cancel out in a set, so a go that has a capacity to keep within goes by sortOutByRoom.
func (s *study) sortOutByLoad(
	ctx context.Context, all []sweep.Assumption, moves map[string]int64,
) (loud []sweep.Assumption, _ error) {
	if s.Decision == report.Go && s.hasCapacity() {
		return s.sortOutByRoom(ctx, all, moves)
	}
	const mostSets = 16
	for sets, tried := [][]sweep.Assumption{all}, 0; len(sets) > 0; tried++ {
		set := sets[0]
		sets = sets[1:]
		if tried >= mostSets {
			s.Omitted += len(set)
			continue
		}
		quiet, err := s.isQuiet(ctx, set, moves)
		switch {
		case err != nil && fault.KindOf(err) != fault.BadInput: // Together they may be past a population's limits.
			return nil, err
		case quiet:
			for _, a := range set {
				s.Minor = append(s.Minor, Minor{a.Path, a.Value, moves[a.Path]})
			}
		case len(set) == 1:
			loud = append(loud, set[0])
		default:
			sets = slices.Insert(sets, 0, set[:len(set)/2], set[len(set)/2:])
		}
	}
	return loud, nil
}

func (s *study) hasCapacity() bool { return sweep.Unlimited(s.plan).Hash() != s.plan.Hash() }

func (s *study) isQuiet(ctx context.Context, set []sweep.Assumption, moves map[string]int64) (_ bool, err error) {
	if !s.hasCapacity() {
		return true, nil
	}
	for _, factor := range s.factors() {
		m, explained := s.manifest, s.WorstUsers/8
		for _, a := range set {
			explained += 2 * moves[a.Path]
			m, err = s.with(m, a, a.Scaled(factor))
			if err != nil {
				return false, err
			}
		}
		r, err := s.measure(ctx, m, s.seed)
		if err != nil {
			return false, err
		}
		change := read(r).WorstUsers - s.WorstUsers
		if (sweep.Strained(r) || sweep.Strained(s.base)) && max(change, -change) > explained {
			return false, nil
		}
	}
	return true, nil
}
