package wire

import (
	"context"
	"net/http"
	"strconv"
	"sync"
	"time"

	"halvard.example/rollcall/internal/base/parallel"
)

const (
	// onwardHeader gives, in milliseconds, the server's round trip to the peers that it needs for an answer.
	onwardHeader = "Rollcall-Onward"
	// A round trip stands for tripMemory, unless a shorter one is seen.
	tripMemory = time.Minute
	// mostTrip bounds what is allowed for.
	mostTrip = 2 * time.Second
)

// A Distance is what this process has measured of an address. It sets waits and preferences, and nothing else.
type Distance struct {
	// Trip is the least time that a recent answer took, or half a handshake. Onward is what the server has said.
	Trip, Onward time.Duration
	// Heard is when the server last shook hands or gave an answer other than "unavailable". It is zero if it never has.
	Heard time.Time

	measured time.Time
	dialed   bool // an attempt to connect has ended, in whatever way
}

// distances is shared, since every client of a process has the same ways.
var distances = struct {
	sync.Mutex
	to map[string]Distance
}{to: map[string]Distance{}}

// DistanceTo returns what is known of an address.
func DistanceTo(address string) Distance {
	distances.Lock()
	defer distances.Unlock()
	return distances.to[address]
}

// noteDistance takes the time of an answer with its header, or that of a handshake with none.
func noteDistance(address string, took time.Duration, header http.Header) {
	distances.Lock()
	defer distances.Unlock()
	d := distances.to[address]
	d.Heard = time.Now()
	if took <= d.Trip || d.Heard.Sub(d.measured) > tripMemory {
		d.Trip, d.measured = min(took, mostTrip), d.Heard
	}
	if header != nil {
		ms, _ := strconv.ParseUint(header.Get(onwardHeader), 10, 16) // A near or older server says nothing.
		d.Onward = min(time.Duration(ms)*time.Millisecond, mostTrip)
	}
	distances.to[address] = d
}

func noteDialed(address string) {
	distances.Lock()
	defer distances.Unlock()
	d := distances.to[address]
	d.dialed = true
	distances.to[address] = d
}

// TellOnward has an answer say how far the server's peers are.
func TellOnward(w http.ResponseWriter, trip time.Duration) {
	if trip > 0 {
		w.Header().Set(onwardHeader, strconv.FormatInt(trip.Milliseconds(), 10))
	}
}

// Onward is the longest round trip between replicas that any of them has told of.
func Onward(replicas []string) (trip time.Duration) {
	for _, address := range replicas {
		trip = max(trip, DistanceTo(address).Onward)
	}
	return trip
}

// Slack is what their distance adds to a first call, which takes two round trips to connect.
func Slack(replicas []string) time.Duration { return 3 * Onward(replicas) }

// Reach is Slack with the caller's own distance. An address that it has yet to try may be as far as any.
func Reach(addresses ...string) (wait time.Duration) {
	for _, address := range addresses {
		d := DistanceTo(address)
		wait = max(wait, 3*d.Trip, 3*d.Onward)
		if !d.dialed && d.Heard.IsZero() {
			wait = max(wait, connectTimeout)
		}
	}
	return wait
}

// Afar is what distance adds to a first call that any of these passes on to others: it is met, and then meets them.
func Afar(addresses ...string) (wait time.Duration) {
	for _, address := range addresses {
		d := DistanceTo(address)
		wait = max(wait, 4*(d.Trip+max(d.Trip, d.Onward)))
	}
	return wait
}

// Within is context.WithTimeout for a wait that is set for a near network. Once that is over, it adds what more
// returns, by when the first answers may have shown the distance. The context's cause then says that time ran out.
func Within(ctx context.Context, near time.Duration, more func() time.Duration) (context.Context, context.CancelFunc) {
	ctx, end := context.WithCancelCause(ctx)
	timer := time.AfterFunc(near, func() {
		parallel.Sleep(ctx, more())
		end(context.DeadlineExceeded)
	})
	return ctx, func() {
		timer.Stop()
		end(nil)
	}
}
