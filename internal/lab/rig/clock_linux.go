package rig

import (
	"math"
	"os"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// clockPage matches struct page in shim/clock.c. Times are nanoseconds.
type clockPage struct {
	uptime, boot atomic.Int64
	moves        atomic.Uint32
	refuseTCP    bool
}

const (
	// uptimeAtStart keeps every uptime positive, warm-up included.
	uptimeAtStart = 1000 * day
	// lead is added at each move, so that a timer set a whole number of
	// steps ago is due now and not a few nanoseconds after this step.
	lead = 5 * time.Microsecond

	futexWake = 1
)

// clock is one resolver's clock.
type clock struct {
	page  *clockPage
	start time.Time
	link  *Link
}

func newClock(path string, start time.Time, link *Link) (*clock, error) {
	if err := os.WriteFile(path, make([]byte, unsafe.Sizeof(clockPage{})), 0o600); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	memory, err := unix.Mmap(int(file.Fd()), 0, int(unsafe.Sizeof(clockPage{})), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, err
	}
	page := (*clockPage)(unsafe.Pointer(&memory[0]))
	page.refuseTCP = !link.TCP
	return &clock{page, start, link}, nil
}

// reads returns the date that the resolver believes it to be at a moment of the plan.
func (c *clock) reads(at int64) time.Time {
	drift := time.Duration(at * c.link.ClockDriftPPB)
	return c.start.Add(time.Duration(at+c.link.ClockOffset)*time.Second + drift)
}

// move sets the clock to a moment of the plan and wakes the thread that rings its alarms.
func (c *clock) move(to int64) {
	uptime := time.Duration(uptimeAtStart+to) * time.Second
	c.page.boot.Store(c.reads(to).Add(-uptime).UnixNano())
	uptime += time.Duration(c.page.moves.Load()) * lead
	c.page.uptime.Store(max(int64(uptime), c.page.uptime.Load()))
	c.page.moves.Add(1)
	_, _, _ = unix.RawSyscall(unix.SYS_FUTEX, uintptr(unsafe.Pointer(&c.page.moves)), futexWake, math.MaxInt32)
}
