package population

import "context"

// CarryFactsOf is CarryOver, for a record with the roster's registered rows and another's updates.
func (r *Roster) CarryFactsOf(ctx context.Context, other *Roster) (*Population, error) {
	_, all, err := other.regather(ctx, func(i int, visit visitor) error { return other.eachUnmerged(i, nil, visit) })
	if err != nil {
		return nil, err
	}
	return r.giveFacts(ctx, r, all, nil)
}
