package rig

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"time"

	"golang.org/x/sys/unix"

	"halvard.example/rollcall/internal/population"
)

// serveBox runs the order's Box.
func (b *bench) serveBox() error {
	r := b.resolvers[0]
	b.moveClocks(0)
	r.clock.page.slowDisk.Store(b.Box.SlowDisk)
	orders, ordersErr := openFIFO(boxOrders)
	done, doneErr := openFIFO(boxDone)
	if err := errors.Join(ordersErr, doneErr); err != nil {
		return err
	}
	command := exec.Command(b.Box.Command[0], b.Box.Command[1:]...)
	command.Env, command.SysProcAttr = b.Box.Environment, &unix.SysProcAttr{Pdeathsig: unix.SIGKILL}
	command.Stdout, command.Stderr = os.Stderr, os.Stderr
	if err := command.Start(); err != nil {
		return err
	}
	ended := make(chan error, 1)
	go func() { ended <- errors.Join(command.Wait(), orders.Close()) }()
	for line := make([]byte, 64); ; {
		// Left alone, a device goes on, and its timeouts end.
		const idle = 200 * time.Millisecond
		_ = orders.SetReadDeadline(time.Now().Add(idle)) // If it is closed, the read says so.
		size, err := orders.Read(line)
		switch {
		case errors.Is(err, os.ErrDeadlineExceeded):
			if b.allAsleep() { // Else it is waiting for a busy machine, and would time out for that.
				r.clock.tick(idle)
			}
		case err != nil:
			return <-ended
		default:
			if err := b.obey(r, string(line[:size])); err != nil {
				return err
			}
			fmt.Fprintln(done)
		}
	}
}

// openFIFO opens both ends, so that it outlasts those who come and go at the other.
func openFIFO(path string) (*os.File, error) {
	if err := unix.Mkfifo(path, 0o600); err != nil {
		return nil, err
	}
	return os.OpenFile(path, os.O_RDWR, 0)
}

func (b *bench) obey(r *resolver, order string) error {
	var verb string
	var to int64
	_, _ = fmt.Sscan(order, &verb, &to) // A restart has no time.
	switch date := time.Unix(to, 0); verb {
	case "clock":
		b.moveClocks(date.Sub(b.Timeline.Start))
	case "date":
		r.clock.page.boot.Add(int64(date.Sub(r.clock.date())))
	case "restart":
		r.stop()
		r.forgets = r.State == population.Lost
		if err := r.start(int64(r.clock.date().Sub(b.Timeline.Start) / time.Second)); err != nil {
			return err
		}
	default:
		return fmt.Errorf("a box cannot %q", order)
	}
	return b.settle()
}
