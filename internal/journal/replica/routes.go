package replica

import (
	"context"
	"slices"
	"sync"
)

// routes holds the way to each replica that has been listed, or has called. It is safe for concurrent use.
type routes struct {
	open    func(peer string) route
	ctx     context.Context // ends the senders
	senders sync.WaitGroup

	mu     sync.Mutex
	byName map[string]route
	// listed holds the addresses in the newest roster, whose version that is.
	listed  map[string]string
	version uint64
}

func (rs *routes) to(peer string) route {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	r, known := rs.byName[peer]
	if known {
		return r
	}
	r = rs.open(peer)
	rs.byName[peer] = r
	for _, lane := range r.lanes() {
		lane.address = rs.listed[peer]
		if rs.ctx.Err() == nil {
			rs.senders.Go(func() { lane.run(rs.ctx) })
		}
	}
	return r
}

// follow takes the addresses that a newer roster changes. The others may have been announced since.
func (rs *routes) follow(roster Roster) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	for _, seat := range slices.Concat(roster.Seats, roster.Outgrown) {
		if seat.Since > rs.version || rs.listed[seat.Name] == "" && seat.Address != "" {
			rs.listed[seat.Name] = "https://" + seat.Address
			if r, known := rs.byName[seat.Name]; known {
				r.moveTo(rs.listed[seat.Name])
			}
		}
	}
	rs.version = max(rs.version, roster.Version)
}

// wait returns once the senders have ended, which they do with their context.
func (rs *routes) wait() {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	rs.senders.Wait()
}
