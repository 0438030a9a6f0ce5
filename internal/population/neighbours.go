package population

import "net/netip"

// SpeaksForAll reports whether a resolver's observations from some second on are of all its addresses.
// A prefix's are not if they are only signals, since any one address may have sent those.
func (r *Roster) SpeaksForAll(id string, from int64) (bool, error) {
	if prefix, _ := netip.ParsePrefix(id); !prefix.IsValid() {
		return true, nil
	}
	record, err := (&excerpt{roster: r}).record(id)
	return r.world.SeenUnsignalled(record, from), err
}
