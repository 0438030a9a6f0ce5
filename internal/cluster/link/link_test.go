package link

import (
	"context"
	"errors"
	"net"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"halvard.example/rollcall/internal/cluster/dispatch"
	"halvard.example/rollcall/internal/journal/jobs"
)

func overStream() (*Link, *Link) {
	a, b := net.Pipe()
	return Over(a), Over(b)
}

func nextReply(t *testing.T, l *Link) *Reply {
	t.Helper()
	for {
		m, err := l.Receive()
		if err != nil {
			t.Fatal(err)
		}
		if m.Reply != nil {
			return m.Reply
		}
	}
}

// attendant answers ticket 1 with a block, fails ticket 2, and works on any other until it is cancelled.
var attendant = Attendant{
	Other:    func(Message) {},
	Patience: dispatch.Silence,
	Do: func(ctx context.Context, assign *Assign, _ *Attempt) (*Answer, error) {
		switch assign.Ticket {
		case 1:
			return &Answer{Blocks: map[int][]byte{assign.Shards.From: []byte("block")}}, nil
		case 2:
			return nil, dispatch.ErrConflict
		default:
			<-ctx.Done()
			return nil, ctx.Err()
		}
	},
}

func TestAttendantAnswersUntilTheCoordinatorFallsSilent(t *testing.T) {
	for name, connect := range map[string]func() (*Link, *Link){"pipe": Pipe, "stream": overStream} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				coordinator, worker := connect()
				defer coordinator.Close()
				ended := make(chan error)
				go func() { ended <- attendant.Attend(t.Context(), worker) }()

				coordinator.Send(Message{Assign: &Assign{Ticket: 3}})
				coordinator.Send(Message{Cancel: 3})
				coordinator.Send(Message{Assign: &Assign{Ticket: 1, Shards: dispatch.Range{From: 7, To: 8}}})
				if reply := nextReply(t, coordinator); reply.Ticket != 1 || string(reply.Answer.Blocks[7]) != "block" {
					t.Errorf("got %+v, want the block", reply)
				}
				coordinator.Send(Message{Assign: &Assign{Ticket: 2}})
				if reply := nextReply(t, coordinator); reply.Ticket != 2 || !reply.Conflict {
					t.Errorf("got %+v, want the conflict", reply)
				}

				for range 100 {
					coordinator.Send(Message{Rest: true})
					time.Sleep(RestFactor * beatEvery)
				}
				coordinator.Send(Message{})
				silentFrom := time.Now()
				err := <-ended
				took := time.Since(silentFrom)
				if !errors.Is(err, ErrSilent) || took < 800*time.Millisecond || took > time.Second {
					t.Errorf("ended with %v after %v of silence", err, took)
				}
			})
		})
	}
}

func TestAFarCoordinatorsFirstWordIsWaitedFor(t *testing.T) {
	for after, want := range map[time.Duration]error{1500 * time.Millisecond: ErrClosed, 2 * time.Second: ErrSilent} {
		synctest.Test(t, func(t *testing.T) {
			coordinator, worker := Pipe()
			defer time.AfterFunc(after, coordinator.Close).Stop()
			if err := attendant.Attend(t.Context(), worker); !errors.Is(err, want) {
				t.Errorf("a link without a word for %v ended with %v", after, err)
			}
		})
	}
}

func TestAttendantGivesBackOnlyShardsThatItHasNotBegun(t *testing.T) {
	const eachShard = 30 * time.Millisecond
	for askedAt, want := range map[int]int{2: 9, 15: 3, 18: 1, 19: 0} {
		synctest.Test(t, func(t *testing.T) {
			worker := attendant
			worker.Do = func(_ context.Context, assign *Assign, attempt *Attempt) (*Answer, error) {
				answer := &Answer{Blocks: map[int][]byte{}}
				for shard := assign.Shards.From; attempt.Progress().Begin(shard); shard++ {
					answer.Blocks[shard] = nil
					time.Sleep(eachShard)
				}
				return answer, nil
			}
			near, far := Pipe()
			defer near.Close()
			go func() { _ = worker.Attend(t.Context(), far) }()
			near.Send(Message{Assign: &Assign{Ticket: 1, Shards: dispatch.Range{From: 100, To: 120}}})
			time.Sleep(time.Duration(askedAt)*eachShard - eachShard/2)
			near.Send(Message{AskBack: 1})
			var m Message
			for m.GivenBack == nil && m.Reply == nil {
				var err error
				m, err = near.Receive()
				if err != nil {
					t.Fatal(err)
				}
			}
			if m.GivenBack == nil || m.GivenBack.Shards != want {
				t.Fatalf("asked during shard %d of 20, it answered %+v; want %d given back", askedAt, m.GivenBack, want)
			}
			if done := len(nextReply(t, near).Answer.Blocks); done != 20-want {
				t.Errorf("it gave back %d of 20 shards, and did %d", want, done)
			}
		})
	}
}

func TestALongAttemptIsHandedInByInstalments(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		worker := attendant
		worker.Patience = DeadTicks
		worker.Do = func(_ context.Context, _ *Assign, attempt *Attempt) (*Answer, error) {
			answer := &Answer{Blocks: map[int][]byte{}}
			for shard := 0; attempt.Progress().Begin(shard); shard++ {
				answer.Blocks[shard] = nil
				time.Sleep(instalment / 15)
			}
			return answer, nil
		}
		near, far := Pipe()
		defer near.Close()
		go func() { _ = worker.Attend(t.Context(), far) }()
		near.Send(Message{Assign: &Assign{Ticket: 1, Shards: dispatch.Range{To: 1000}}})
		if done := len(nextReply(t, near).Answer.Blocks); done != 16 {
			t.Errorf("the first instalment has %d shards", done)
		}
	})
}

func TestAWorkerNamesACoordinatorOfAnotherRelease(t *testing.T) {
	for want, hello := range map[string]*Node{
		"another release": nil, "protocol 2": {Model: jobs.Model, Protocol: 2}, "model 0": {Model: "0", Protocol: Protocol},
	} {
		worker := attendant
		worker.Choosy = true
		near, far := Pipe()
		near.Send(Message{Hello: hello})
		err := worker.Attend(t.Context(), far)
		if !errors.Is(err, ErrMismatch) || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %s named", err, want)
		}
	}
}
