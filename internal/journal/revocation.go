package journal

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"halvard.example/rollcall/internal/base/fault"
)

// RoleOfAuthority stands for a role where an authority's own key is revoked, and with it all that it has issued.
const RoleOfAuthority = "authority"

// formatGenerations ends all the approvals of a member that is revoked, whichever key gave them.
const formatGenerations = 8

// ShutOut shuts a member's keys out of the cluster, for good. It belongs to no run.
type ShutOut struct {
	Member string `json:"member"`
	Role   string `json:"role"`
	// Keys may hold the IDs of generations too, which stand for all the keys in them.
	Keys []string `json:"keys"`
	// Others holds the generation of each other member that could stand in, and Needed is how many must still be
	// valid. The ledger counts them, so that two revocations cannot each rely on the member that the other shuts out.
	Others []string `json:"others,omitempty"`
	Needed int      `json:"needed,omitempty"`
}

// A Revocation says who shut a key out, and when.
type Revocation struct {
	Key     string    `json:"key"`
	Member  string    `json:"member"`
	Role    string    `json:"role"`
	Actor   string    `json:"actor"`
	SavedAt time.Time `json:"saved_at"`
	Note    string    `json:"note"`
}

// checkKey refuses a command that a replica took in before its sender was shut out.
func (l *Ledger) checkKey(c Command) error {
	for _, key := range []string{c.Key, c.Issuer, c.Generation} { // Older commands name only the first or two.
		if revocation, revoked := l.revocations[key]; revoked && key != "" {
			return fault.New(fault.Forbidden, "the certificate of %s was revoked", revocation.Member).
				WithFix("get a new one from `rollcall cluster issue`")
		}
	}
	return nil
}

// CheckKeys implements replica.KeyChecker.
func (l *Ledger) CheckKeys(keys ...string) (err error) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	for _, key := range keys {
		err = cmp.Or(err, l.checkKey(Command{Key: key}))
	}
	return err
}

func (l *Ledger) shutOut(c Command) error {
	revoked := func(key string) bool { return l.revocations[key].Key != "" }
	r := c.ShutOut
	fresh := slices.DeleteFunc(slices.Clone(r.Keys), revoked)
	if len(fresh) > 0 && len(slices.DeleteFunc(slices.Clone(r.Others), revoked)) < r.Needed {
		if r.Needed == 1 {
			return fault.Refusedf("%s is the last %s", r.Member, r.Role)
		}
		return fault.Refusedf("without %s, fewer than %d %ss would be left", r.Member, r.Needed, r.Role)
	}
	for _, key := range fresh {
		l.revocations[key] = Revocation{
			Key: key, Member: r.Member, Role: r.Role, Actor: c.Actor, SavedAt: c.At, Note: c.Note,
		}
		l.dirty[revocationPrefix+key] = true
	}
	l.voidApprovalsBy(fresh, c)
	return nil
}

// Revocations lists the keys that are shut out, oldest first.
func (l *Ledger) Revocations() []Revocation {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return slices.SortedFunc(maps.Values(l.revocations), func(a, b Revocation) int {
		return cmp.Or(a.SavedAt.Compare(b.SavedAt), cmp.Compare(a.Key, b.Key))
	})
}

// KeysOf returns the key of each revocation.
func KeysOf(revocations []Revocation) (keys []string) {
	for _, revocation := range revocations {
		keys = append(keys, revocation.Key)
	}
	return keys
}
