package remedy

import (
	"cmp"
	"context"
	"slices"

	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/verdict"
)

// farthestMove is in days. It is more than a quarter, the usual time between two ZSK rolls.
const farthestMove = 120

// ofSize holds the causes that a smaller response can take away. One that fits UDP spares the sites their TCP.
var ofSize = []verdict.Cause{verdict.ResponseTooLarge, verdict.FragmentsLost, verdict.Overload}

// smallerResponse moves steps by as few days as it can, so that an era in trouble no longer meets a ZSK overlap.
func (s *search) smallerResponse(ctx context.Context, from *trial) (*trial, error) {
	return eraByEra(from, func(t *trial, e era) (*trial, error) {
		if !hasCause(t.Phases[t.blocked()], ofSize) {
			return nil, nil
		}
		for _, m := range s.movesToSmallerResponse(ctx, t.plan, e) {
			found, err := s.tryDates(ctx, t, m.of(t.plan), e.next)
			if err != nil {
				return nil, err
			} else if !found.goThrough(e.next) {
				continue
			}
			// Caches can bridge a short overlap, so a part of the move may do.
			shorter, err := s.shortestMove(ctx, t, m, 1, e.next, 2)
			return cmp.Or(shorter, found), err
		}
		return nil, ctx.Err()
	})
}

// movesToSmallerResponse returns, for each way to move the era's start or end, the fewest days
// that lower its largest response and keep the timing rules. The shortest come first.
func (s *search) movesToSmallerResponse(ctx context.Context, p *plan.Plan, e era) (found []move) {
	var ways []move
	for _, alone := range []bool{true, false} {
		for _, step := range []int{e.first, e.next} {
			end := len(p.Steps)
			if alone {
				end = step + 1
			}
			if step >= s.fixed && step < len(p.Steps) {
				ways = append(ways, move{step, end, 1, 0}, move{step, end, -1, 0})
			}
		}
	}
	largest := largestResponse(p, e)
	for days := 1; days <= farthestMove && ctx.Err() == nil; days++ {
		ways = slices.DeleteFunc(ways, func(m move) bool {
			m.days = days
			q := m.of(p)
			smaller := s.allows(q) && largestResponse(q, e) < largest && s.keepsRules(q, len(q.Steps))
			if smaller {
				found = append(found, m)
			}
			return smaller
		})
	}
	return found
}

// largestResponse returns an era's in bytes, for a valid plan.
func largestResponse(p *plan.Plan, e era) (bytes int) {
	timeline, err := keyset.Build(p)
	if err != nil {
		return 0
	}
	from, to := timeline.Phases[e.first+1].From, timeline.Phases[e.next].To
	for _, set := range timeline.Sets[timeline.SetAt(from) : timeline.SetAt(max(to-1, from))+1] {
		bytes = max(bytes, set.Bytes)
	}
	return bytes
}
