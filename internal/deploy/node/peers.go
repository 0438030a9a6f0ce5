package node

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/deploy/config"
	"halvard.example/rollcall/internal/journal/replica"
	"halvard.example/rollcall/internal/transport/pki"
	"halvard.example/rollcall/internal/transport/wire"
)

// holdMessages is how long a peer's messages wait for the list. Their sender gives up a little later.
const holdMessages = 1500 * time.Millisecond

// A peerCheck keeps revoked keys from Raft while a replica cannot read the journal: after a start, a pause or a
// partition. It needs Raft to read the journal again, so it asks its peers for the lists that they last had.
type peerCheck struct {
	revocationList
	jury *jury
}

func newPeerCheck(member *config.Member, caughtUp func() bool) *peerCheck {
	j := newJury(member)
	p := &peerCheck{jury: j}
	p.id, p.read = member.Identity, j.hear
	others := func(layout config.Layout) []config.Endpoint {
		return slices.DeleteFunc(layout.Voters(), func(e config.Endpoint) bool { return e.Name == p.id.Name })
	}
	j.listed = func() []string { return config.Addresses(others(j.directory.Layout())) }
	j.relays = j.listed
	j.question = func(ctx context.Context, address string, t *testimony) (wire.Witness, error) {
		var report selfReport
		witness, err := j.client.Question(ctx, address, selfPath, &report)
		if witness.Name == p.id.Name {
			return wire.Witness{}, fault.Unavailablef("%s is no peer of itself", witness.Name)
		}
		t.revoked, t.recovering = report.Revoked, report.Recovering
		return witness, err
	}
	// As in the start-up rule, a quorum is a majority of caught-up replicas, or all replicas.
	j.quorum = func(heard []testimony) bool {
		settled := slices.DeleteFunc(slices.Clone(heard), func(t testimony) bool { return t.recovering })
		sure := len(settled)
		if caughtUp() {
			sure++
		}
		all := len(j.listed())
		if told := newestLayout(heard); told.Newer(j.directory.Layout()) { // This replica may have missed a removal.
			all = min(all, max(len(others(told)), j.majority()-1))
		}
		return sure >= j.majority() || len(heard) >= all || slices.ContainsFunc(heard, func(t testimony) bool {
			return 2*t.successorsAmong(settled) > len(t.successors)
		})
	}
	return p
}

// admit holds a batch of Raft's back until the list is fresh. Its sender says that it listens at the URL.
func (p *peerCheck) admit(r *http.Request, url string) error {
	if !fromReplica(r) {
		return nil // The route's rule refuses it.
	}
	if url != "" {
		p.jury.tell(p.id.HolderOf(r.TLS.PeerCertificates), strings.TrimPrefix(url, "https://"))
	}
	ctx, cancel := context.WithTimeout(r.Context(), holdMessages)
	defer cancel()
	return p.check(ctx)
}

func fromReplica(r *http.Request) bool {
	peer, _ := pki.PeerOf(r.TLS.PeerCertificates[0])
	return peer.Role == pki.Replica
}

// announced looks ahead at the URL in a replica's post.
func announced(r *http.Request) string {
	if !fromReplica(r) {
		return ""
	}
	var read bytes.Buffer
	url := replica.Announced(io.TeeReader(r.Body, &read))
	r.Body = struct {
		io.Reader
		io.Closer
	}{io.MultiReader(&read, r.Body), r.Body}
	return url
}
