package folder

import (
	"cmp"
	"os"
	"slices"
	"strings"

	"halvard.example/rollcall/internal/base/atomicfile"
	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/transport/pki"
)

// sentMark, followed by a generation or an authority's key, is in the authority's folder from before that is revoked.
// So a revocation counts as saved, even if the folder never hears of its outcome.
const sentMark = ".revoking-"

// Revoking sends a revocation, and notes that first.
//
// No copy of the folder issues in a later generation than the journal's present one, except to a replica: without a new
// key for it, there may be no quorum to say what became of its revocation. That key may be one generation ahead, so a
// replica is revoked for two. Those take a write each, since the folder would otherwise get two ahead.
func (f *Folder) Revoking(revoke journal.ShutOut, send func(journal.ShutOut) error) error {
	if len(revoke.Others) < revoke.Needed { // It can only be refused, so no repeat would settle its mark.
		return send(revoke)
	}
	writes := []journal.ShutOut{revoke}
	if revoke.Role == string(pki.Replica) {
		first := revoke
		first.Keys = slices.DeleteFunc(slices.Clone(revoke.Keys[:len(revoke.Keys)-1]), func(key string) bool {
			return pki.ParseGeneration(key).Name != revoke.Member // A key on record may be of the second.
		})
		writes = slices.Insert(writes, 0, first)
	}
	for i, write := range writes {
		mark := f.Path("authority", sentMark+write.Keys[len(write.Keys)-1])
		_, fresh := os.Stat(mark)
		if err := atomicfile.Write(mark, []byte(write.Member)); err != nil {
			return err
		}
		err := send(write)
		refused := fault.KindOf(err) == fault.Refused || fault.KindOf(err) == fault.BadInput
		switch {
		case refused && i > 0:
			return fault.Unavailablef("the revocation has begun, but not ended: %v", err).WithFix("repeat the command")
		case refused && fresh != nil:
			return cmp.Or(os.Remove(mark), err)
		case err != nil:
			return err
		}
	}
	return nil
}

// sent returns what the marks name.
func (f *Folder) sent() (keys []string, _ error) {
	entries, err := os.ReadDir(f.Path("authority"))
	for _, entry := range entries {
		if key, marked := strings.CutPrefix(entry.Name(), sentMark); marked {
			keys = append(keys, key)
		}
	}
	return keys, err
}

// afterSent returns the number of a member's first generation that no revocation from this folder can have reached.
func (f *Folder) afterSent(name string) (number int) {
	keys, _ := f.sent() // Nothing is issued from a folder that cannot be read.
	for _, key := range keys {
		if g := pki.ParseGeneration(key); g.Name == name {
			number = max(number, g.Number+1)
		}
	}
	return number
}

// Unheard reports whether the folder has not heard what became of a member's last revocation.
func (f *Folder) Unheard(name string) bool {
	revoked, err := f.revokedKeys()
	last := pki.Generation{Cluster: f.Cluster(), Name: name, Number: f.afterSent(name) - 1}
	return err == nil && last.Number >= 0 && !slices.Contains(revoked, last.ID())
}

// checkIssuable refuses a key that would be ahead of the journal's generation, unless it is a replica's.
func (f *Folder) checkIssuable(peer pki.Peer) error {
	if peer.Role != pki.Replica && f.Unheard(peer.Name) {
		return cutShort(peer.Name)
	}
	return nil
}

// checkHeard refuses to go by the folder's list while the journal may have a revocation that it lacks.
func (f *Folder) checkHeard(revoked []string) error {
	keys, err := f.sent()
	for _, key := range keys {
		if !slices.Contains(revoked, key) {
			member, _ := os.ReadFile(f.Path("authority", sentMark+key)) // It is only for the message.
			return cutShort(string(member))
		}
	}
	return err
}

func cutShort(member string) error {
	return fault.Refusedf("the revocation of %s was cut short, and may have been saved", member).
		WithFix("first repeat that `cluster revoke`, `remove` or `rotate --finish`")
}
