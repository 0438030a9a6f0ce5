package clients

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"halvard.example/rollcall/test/faults/record"
)

// Session records the calls that some clients make to one cluster.
type Session struct {
	Binary  string
	Files   *Files
	Members []*Member     // operators' cluster files, which the clients share out
	Site    string        // the folder of the cluster's authority, or empty if no certificate is to be revoked
	Prefix  string        // begins the name of each run
	Timeout time.Duration // for one call under load
	Start   time.Time     // the calls' times count from here

	notes atomic.Int64
	mu    sync.Mutex
	calls []*record.Call
	runs  []string // every name that a client tried to create
	// creations holds those calls as they were begun.
	creations []*record.Call
}

// Calls returns the calls that have ended.
func (s *Session) Calls() []*record.Call {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(s.calls)
}

func (s *Session) runNames() []string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(s.runs)
}

// Client is one user of a session.
type Client struct {
	*Session
	name   string
	member *Member
}

// Client returns the nth client with a job, such as reader.
func (s *Session) Client(job string, n int) Client {
	return Client{s, fmt.Sprintf("%s-%d", job, n), s.Members[n%len(s.Members)]}
}

// Command makes a call with the rollcall binary. Ending ctx kills the command.
func (c Client) Command(ctx context.Context, call record.Call, flags ...string) *record.Call {
	if call.Kind.Writes() {
		call.Note = c.newNote()
	}
	return c.record(&call, func() {
		c.Files.run(ctx, c.Binary, &call, append(slices.Clip(flags), "--cluster", c.member.File)...)
	})
}

// Repeat is Command until the outcome is known, or ctx ends.
func (c Client) Repeat(ctx context.Context, call record.Call) *record.Call {
	for {
		if answer := c.Command(ctx, call); answer.Outcome != record.Unknown || ctx.Err() != nil {
			return answer
		}
	}
}

func (s *Session) newNote() string { return fmt.Sprintf("call %d", s.notes.Add(1)) }

// Ask makes a read over HTTP, at one replica.
func (c Client) Ask(ctx context.Context, replica string, call record.Call) *record.Call {
	return c.record(&call, func() { c.member.ask(ctx, replica, &call, c.Files.Script.Phases[call.Phase]) })
}

// As returns the same client with another cluster file.
func (c Client) As(member *Member) Client {
	c.member = member
	return c
}

func (c Client) record(call *record.Call, perform func()) *record.Call {
	c.mu.Lock()
	if call.Run != "" && !slices.Contains(c.runs, call.Run) {
		c.runs = append(c.runs, call.Run)
	}
	if creates(call) {
		c.creations = append(c.creations, new(*call))
	}
	c.mu.Unlock()

	call.Client, call.Actor = c.name, c.member.Name
	call.Sent = time.Since(c.Start)
	perform()
	call.Answered = time.Since(c.Start)

	c.mu.Lock()
	defer c.mu.Unlock()
	c.calls = append(c.calls, call)
	return call
}

// Sleep waits, and reports whether ctx is still going.
func Sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
