package clients

import (
	"context"
	"fmt"
	"os/exec"
	"path/filepath"
	"sync"
	"time"

	"halvard.example/rollcall/test/faults/record"
)

// host issues a certificate to a guest, and revokes it while that guest and an earlier one keep calling.
func (p *player) host(ctx context.Context) {
	name := fmt.Sprintf("%s-guest-%d", p.Prefix, len(p.load.guests))
	guest := p.Issue(name, "viewer")
	p.load.guests = append(p.load.guests, guest)

	stay, leave := context.WithCancel(ctx)
	var visits sync.WaitGroup
	for _, visitor := range []*Member{guest, p.load.guests[p.random.IntN(len(p.load.guests))]} {
		for _, replica := range visitor.Replicas {
			visits.Go(func() {
				for Sleep(stay, 200*time.Millisecond) {
					p.visit(stay, visitor, replica)
					p.Ask(stay, replica, record.Call{Kind: record.ReadRevocations})
				}
			})
		}
	}
	Sleep(ctx, p.Timeout/6)
	for p.Revoke(ctx, name, "--timeout", (3*time.Second+p.upTo(p.Timeout)).String()).Outcome == record.Unknown &&
		ctx.Err() == nil {
		continue
	}
	Sleep(ctx, p.Timeout/6)
	leave()
	visits.Wait()
}

// Issue gives a guest a certificate.
func (s *Session) Issue(name, role string) *Member {
	output, issueErr := exec.Command(s.Binary, "cluster", "issue", s.Site, name, "--role", role).CombinedOutput()
	guest, err := LoadMember(filepath.Join(s.Site, "members", name, "cluster.json"))
	if err != nil {
		panic(fmt.Sprintf("no certificate for %s: %v, %v: %s", name, err, issueErr, output))
	}
	return guest
}

// Revoke shuts a guest out.
func (c Client) Revoke(ctx context.Context, guest string, flags ...string) *record.Call {
	call := &record.Call{Kind: record.Revoke, Guest: guest}
	return c.record(call, func() {
		runCommand(ctx, c.Binary, "", call, append([]string{"cluster", "revoke", c.Site, guest}, flags...)...)
	})
}

// visit keeps to a connection that is open, if there is one.
func (c Client) visit(ctx context.Context, guest *Member, replica string) {
	ctx, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	c.As(guest).Ask(ctx, replica, record.Call{Kind: record.Visit, Guest: guest.Name})
}

// auditGuests tries each guest at each replica, whatever has happened to its disk.
func (l *Load) auditGuests(ctx context.Context) error {
	auditor := l.Client("auditor", 0)
	for _, replica := range auditor.member.Replicas {
		if err := auditor.until(ctx, replica, record.Call{Kind: record.ReadRevocations}, anyAnswer); err != nil {
			return err
		}
		for _, guest := range l.guests {
			auditor.visit(ctx, guest, replica)
		}
	}
	return nil
}
