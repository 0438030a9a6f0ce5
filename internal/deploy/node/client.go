package node

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"halvard.example/rollcall/internal/api"
	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/deploy/config"
	"halvard.example/rollcall/internal/journal/replica"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/transport/pki"
	"halvard.example/rollcall/internal/transport/wire"
)

// shutOutWithin is as long as any call waits for a cluster that makes no progress.
const shutOutWithin = 30 * time.Second

// A Client is a person's connection to a cluster. It implements service.Service.
type Client struct {
	*api.Client
	directory *config.Directory
	// Requests go to replicas only; a survey also reaches coordinators.
	requests, surveys *wire.Client
	jury              *jury
	revoked           revocationList
	stop              context.CancelFunc
	called            atomic.Pointer[time.Time] // when the last call began
}

// Connect returns a client that acts as member. It dials the addresses in
// member's layout or, unless locate is nil, what locate makes of them.
func Connect(member *config.Member, locate wire.Locator) *Client {
	member.KeepMemory()
	c := &Client{
		directory: member.Directory(),
		requests:  wire.NewClient(member.Identity, pki.Replica),
		surveys:   wire.NewClient(member.Identity, pki.Replica, pki.Coordinator),
		jury:      majorityJury(member),
	}
	c.revoked.id, c.revoked.read = member.Identity, c.jury.hear
	c.revoked.distance = c.jury.distance
	if len(member.Replicas) > 1 { // A lone replica cannot be revoked.
		c.requests.After(c.checkReplicas)
	}
	if locate != nil {
		c.jury.client.Via(locate)
		c.requests.Via(locate)
		c.surveys.Via(locate)
	}
	c.Client = api.NewClient(c.requests, c.directory.Voters())
	c.Follow(c.directory.Voters)
	var open context.Context
	open, c.stop = context.WithCancel(context.Background())
	go followRotations(open, member, slog.New(slog.DiscardHandler))
	go c.readAhead(open)
	return c
}

// Identity is the one that the client presents.
func (c *Client) Identity() *pki.Identity { return c.revoked.id }

// checkReplicas holds a call back until it is known which replicas are revoked.
func (c *Client) checkReplicas(ctx context.Context) error {
	c.called.Store(new(time.Now()))
	err := c.revoked.awaitFresh(ctx)
	if id := c.revoked.id; id.Revoked.Bars(id.Holder()) && c.revoked.readAt.Load() != nil {
		return nil // The call may repeat a write that was saved in time, which only the journal can tell.
	}
	return err
}

// readAhead keeps the list young between the calls of a busy client, where the replicas are far apart.
func (c *Client) readAhead(ctx context.Context) {
	for parallel.Sleep(ctx, leastGap/2) {
		if at := c.called.Load(); at != nil && time.Since(*at) < RevokedWithin && c.jury.distance() > 0 {
			c.revoked.refresh()
		}
	}
}

// AwaitShutOut returns once a majority of the replicas, not counting any with these keys, knows all that is saved.
// A replica may have helped to save its own revocation, and its thief could then mislead those that missed it.
func (c *Client) AwaitShutOut(ctx context.Context, keys []string) error {
	c.revoked.id.Revoked.Add(keys...)
	ctx, cancel := context.WithTimeout(ctx, shutOutWithin)
	defer cancel()
	for saved := time.Now(); ; {
		err := c.revoked.awaitRead(ctx, saved)
		if err == nil || !parallel.Sleep(ctx, askAgainAfter) {
			return err
		}
	}
}

// Status asks the nodes themselves, so it works even with every replica down.
func (c *Client) Status(ctx context.Context) (service.Status, error) {
	return survey(ctx, c.surveys, c.directory), nil
}

// CheckLost refuses a recovery that would begin a second history beside one that goes on, or can.
func (c *Client) CheckLost(ctx context.Context) error {
	layout, reports := inquire(ctx, c.surveys, c.directory)
	stalled := []service.Condition{service.CatchingUp, service.NoLeader, service.MajorityLost}
	var holders []string
	for _, r := range reports[:len(layout.Replicas)] {
		if r.Up && !slices.Contains(stalled, r.Condition) {
			return fault.Refusedf("%s is at work, so no majority is lost", r.Name).
				WithFix("start the lost replicas with empty data folders, or use `rollcall cluster remove`")
		}
		if r.Up && r.Release != release {
			return fault.Refusedf("%s runs another release, which may not say whether it has a journal", r.Name).
				WithFix("stop every replica first")
		}
		if r.Up && !r.Empty && !r.learner {
			holders = append(holders, r.Name)
		}
	}
	if 2*len(holders) >= len(layout.Voters()) {
		return fault.Refusedf("journals are left on %s, so no majority is lost", strings.Join(holders, " and ")).
			WithFix("start all the other replicas, the lost ones with empty data folders")
	}
	return nil
}

// AwaitReady waits until the named nodes are up or removed and the journal takes writes, and then briefly
// for the coordinators to agree on the workers. It returns the last status that it saw, even with an error.
func (c *Client) AwaitReady(ctx context.Context, names []string) (service.Status, error) {
	const agreeWithin = time.Second // On a crowded machine, some worker may always seem silent to somebody.
	var firstReady time.Time
	for pause := 2 * time.Millisecond; ; pause = min(pause+pause/4, 200*time.Millisecond) {
		layout, reports := inquire(ctx, c.surveys, c.directory)
		replicas := len(layout.Replicas)
		removed := func(name string) bool { return slices.Contains(layout.Removed, name) }
		status := service.Status{Nodes: combine(reports, replicas)}
		if slices.ContainsFunc(status.Nodes, func(n service.Node) bool { return n.Condition == service.MajorityLost }) {
			return status, replica.ErrMajorityLost
		}
		if ready(status, slices.DeleteFunc(slices.Clone(names), removed)) {
			firstReady = cmp.Or(firstReady, time.Now())
			if agreeOnWorkers(reports[replicas:]) || time.Since(firstReady) > agreeWithin {
				return status, nil
			}
		}
		if !parallel.Sleep(ctx, pause) {
			return status, context.Cause(ctx)
		}
	}
}

func ready(status service.Status, names []string) bool {
	sound, led := map[string]bool{}, false
	for _, n := range status.Nodes {
		sound[n.Name] = n.Up && n.Condition != service.CatchingUp
		led = led || n.Leader && n.Role == Kind(pki.Replica)
	}
	return led && !slices.ContainsFunc(names, func(name string) bool { return !sound[name] })
}

// agreeOnWorkers reports whether the coordinators that are up have the same workers up. They learn of each other's
// by heartbeat. A round that began sooner would be cut for a part of the cluster, and soon be begun again.
func agreeOnWorkers(coordinators []selfReport) bool {
	var views [][]service.Node
	for _, report := range coordinators {
		if report.Up {
			views = append(views,
				slices.DeleteFunc(slices.Clone(report.Workers), func(w service.Node) bool { return !w.Up }))
		}
	}
	return len(slices.CompactFunc(views, slices.Equal)) <= 1
}

// Close hangs up.
func (c *Client) Close() {
	c.stop()
	c.requests.Close()
	c.surveys.Close()
	c.jury.dismiss()
}
