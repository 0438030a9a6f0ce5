package cli

import (
	"context"
	"os"
	"os/signal"
	"syscall"
	"time"
)

// interruptGrace is how long a command may take to tidy up after Ctrl-C.
const interruptGrace = 700 * time.Millisecond

// interruptible returns a context that ends at Ctrl-C, a hang-up or SIGTERM. A command that has not called done
// soon after Ctrl-C is ended by giveUp, since all that is saved survives a crash too. The other two come
// from a program with a patience of its own. A second signal of any kind ends the process.
func interruptible(giveUp func()) (ctx context.Context, done func()) {
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, os.Interrupt, syscall.SIGTERM)
	if !signal.Ignored(syscall.SIGHUP) { // Under nohup it stays ignored.
		signal.Notify(signals, syscall.SIGHUP)
	}
	ctx, cancel := context.WithCancel(context.Background())
	finished := make(chan struct{})
	go func() {
		var late <-chan time.Time
		for {
			select {
			case received := <-signals:
				signal.Stop(signals)
				cancel()
				if received == os.Interrupt {
					late = time.After(interruptGrace)
				}
			case <-late:
				giveUp()
			case <-finished:
				return
			}
		}
	}()
	return ctx, func() {
		signal.Stop(signals)
		close(finished)
		cancel()
	}
}
