package parallel

import (
	"os"
	"runtime"
	"sync"
	"time"
)

// Go looks at the network when it has nothing to run, and otherwise every 10 to 20 ms. So a process that computes on
// its only processor hears of a message that late. A sleep would make it look, but lasts a millisecond. Waiting for a
// byte to come through a pipe does too, and takes a few microseconds.

// Listener returns a function for long computations to call often, so that messages are taken within about two
// milliseconds. It is the process's own, and does nothing if that has several processors or can have no pipe.
var Listener = sync.OnceValue(newListener)

func newListener() func() {
	const every = 2 * time.Millisecond
	if runtime.GOMAXPROCS(0) > 1 {
		return func() {}
	}
	out, in, err := os.Pipe()
	if err != nil {
		return func() {}
	}
	heard := make(chan struct{})
	go func() {
		defer close(heard)
		for one := make([]byte, 1); ; heard <- struct{}{} {
			if _, err := out.Read(one); err != nil {
				return
			}
		}
	}()
	var mu sync.Mutex
	var last time.Time
	return func() {
		mu.Lock()
		defer mu.Unlock()
		if time.Since(last) < every {
			return
		}
		if _, err := in.Write([]byte{0}); err == nil {
			<-heard
			runtime.Gosched() // Whoever else has been woken goes first, and the reader back to its pipe.
		}
		last = time.Now()
	}
}
