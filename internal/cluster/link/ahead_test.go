package link

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"

	"halvard.example/rollcall/internal/cluster/dispatch"
)

func TestResultsThatAreSentAheadCountOnlyWithTheirReply(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const cancelled = 1
		relay, goOn := attendant, make(chan struct{})
		relay.Do = func(ctx context.Context, assign *Assign, attempt *Attempt) (*Answer, error) {
			result := func(name string) [][]byte { return [][]byte{fmt.Append(nil, name, assign.Ticket)} }
			attempt.SendAhead(result("a"))
			attempt.SendAhead(nil)
			attempt.SendAhead(result("b"))
			<-goOn
			return &Answer{Results: result("c")}, ctx.Err()
		}
		near, far := overStream()
		defer near.Close()
		go func() { _ = relay.Attend(t.Context(), far) }()
		for ticket := range dispatch.Ticket(3) {
			near.Send(Message{Assign: &Assign{Ticket: 1 + ticket}})
		}
		near.Send(Message{Cancel: cancelled})
		synctest.Wait()
		close(goOn)
		for range 2 {
			reply := nextReply(t, near)
			got, want := fmt.Sprintf("%s", reply.Answer.Results), fmt.Sprintf("[a%d b%[1]d c%[1]d]", reply.Ticket)
			if reply.Ticket == cancelled || got != want {
				t.Errorf("got %s, want %s", got, want)
			}
		}
		for err := error(nil); err == nil; {
			_, err = near.Receive()
		}
		if len(near.ahead) > 0 {
			t.Errorf("the link still holds %s", near.ahead[cancelled])
		}
	})
}
