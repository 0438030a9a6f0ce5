package clients

import (
	"context"
	"time"

	"halvard.example/rollcall/test/faults/record"
)

// BackUp takes one backup after another until ctx ends, and returns those calls. The command verifies each.
func (c Client) BackUp(ctx context.Context, file string) (calls []*record.Call) {
	for Sleep(ctx, 100*time.Millisecond) {
		call := &record.Call{Client: c.name, Kind: record.Backup, Sent: time.Since(c.Start)}
		runCommand(context.WithoutCancel(ctx), c.Binary, "", call,
			"backup", file, "--force", "--json", "--timeout", "30s", "--cluster", c.member.File)
		call.Answered = time.Since(c.Start)
		calls = append(calls, call)
	}
	return calls
}
