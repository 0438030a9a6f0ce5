package node

import (
	"context"
	"slices"
	"sync"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/deploy/config"
	"halvard.example/rollcall/internal/transport/pki"
)

// CheckOtherCoordinator refuses to do without the named node, if it is a coordinator and no other one answers.
// One of another release does not count, since this release's workers cannot use it.
func (c *Client) CheckOtherCoordinator(ctx context.Context, name string) error {
	if !slices.Contains(config.Names(c.directory.Layout().Coordinators), name) {
		return nil
	}
	layout, reports := inquire(ctx, c.surveys, c.directory)
	stands := func(r selfReport) bool { return r.Up && r.Name != name && r.Release == release }
	if len(layout.Coordinators) == 1 || slices.ContainsFunc(reports[len(layout.Replicas):], stands) {
		return nil
	}
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return fault.Refusedf("no run would be computed without %s, since no other coordinator answers", name).
		WithFix("first start another of this release")
}

// CheckReleases refuses a change while a node is known to run another release.
func (c *Client) CheckReleases(ctx context.Context) error {
	_, reports := inquire(ctx, c.surveys, c.directory)
	for _, r := range reports {
		if r.Up && r.Release != release {
			return fault.Refusedf("%s runs another release", r.Name).WithFix("first finish the upgrade")
		}
	}
	return nil
}

// Removed reports whether any replica says that a node has been removed.
func (c *Client) Removed(ctx context.Context, name string) bool {
	layout, _ := inquire(ctx, c.surveys, c.directory)
	return slices.Contains(layout.Removed, name)
}

// ShutOut returns the keys that most voters know to be revoked, and the nodes that they know to be removed.
func (c *Client) ShutOut(ctx context.Context) (revoked, removed []string) {
	layout, reports := inquire(ctx, c.surveys, c.directory)
	voters := slices.DeleteFunc(reports[:len(layout.Replicas)], func(r selfReport) bool { return r.learner })
	return mostList(voters, selfReport.revoked), mostList(voters, selfReport.removed)
}

// Holders returns what each voter's certificate rests on, or nothing for one that does not answer.
func (c *Client) Holders(ctx context.Context) []pki.Holder {
	ctx, cancel := whileAnswering(ctx, config.Layout{Replicas: c.directory.Layout().Voters()})
	defer cancel()
	voters := c.directory.Voters()
	holders := make([]pki.Holder, len(voters))
	var greeting sync.WaitGroup
	for i, address := range voters {
		greeting.Go(func() {
			holders[i], _ = c.surveys.Greet(ctx, address) // A rotation may be made while the replicas are down.
		})
	}
	greeting.Wait()
	return holders
}
