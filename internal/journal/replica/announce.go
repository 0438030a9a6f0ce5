package replica

import (
	"encoding/gob"
	"io"
	"strings"
)

// Announced returns the URL at which the sender of a post to Path says that it listens, if it says so.
func Announced(body io.Reader) string {
	const most = 1 << 20           // The sender is not trusted yet, and a sound one also sends small posts.
	var b struct{ Address string } // The rest of the batch is skipped.
	if gob.NewDecoder(io.LimitReader(body, most)).Decode(&b) != nil {
		return ""
	}
	return b.Address
}

// Peers returns the host:port at which each other replica was last said to listen.
func (n *Node) Peers() (addresses []string) {
	for _, name := range n.Roster().Names(Voter, Learner) {
		if name == n.identity.Name {
			continue
		}
		r := n.routes.to(name)
		r.control.mu.Lock()
		addresses = append(addresses, strings.TrimPrefix(r.control.address, "https://"))
		r.control.mu.Unlock()
	}
	return addresses
}
