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
	uptime, boot, nextAlarm atomic.Int64
	moves                   atomic.Uint32
	refuseTCP, slowDisk     atomic.Bool
}

const (
	// uptimeAtStart keeps every uptime positive, warm-up included.
	uptimeAtStart = time.Duration(1000*day) * time.Second
	// lead is added at each move, so that a timer set a whole number of
	// steps ago is due now and not a few clock readings after this step.
	lead = 50 * time.Microsecond

	futexWake = 1
)

// clock is one resolver's clock.
type clock struct {
	page  *clockPage
	start time.Time
	link  *life
}

func newClock(path string, start time.Time, link *life) (*clock, error) {
	if err := os.WriteFile(path, make([]byte, unsafe.Sizeof(clockPage{})), 0o600); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	memory, err := unix.Mmap(int(file.Fd()), 0, int(unsafe.Sizeof(clockPage{})),
		unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, err
	}
	//nolint:gosec // The mapping has the page's size and is never unmapped.
	page := (*clockPage)(unsafe.Pointer(&memory[0]))
	return &clock{page, start, link}, nil
}

// reads returns the date that the resolver believes it to be at a moment of the plan.
func (c *clock) reads(at time.Duration) time.Time {
	drift := at / time.Second * time.Duration(c.link.ClockDriftPPB)
	return c.start.Add(at + drift).Add(seconds(c.link.clockOffset(int64(at / time.Second))))
}

func seconds(n int64) time.Duration { return time.Duration(n) * time.Second }

// date returns exactly what the resolver would read now.
func (c *clock) date() time.Time { return time.Unix(0, c.page.boot.Load()+c.page.uptime.Load()) }

// until returns how much true time passes before the clock shows a date.
func (c *clock) until(date time.Time) time.Duration {
	return time.Duration(float64(date.Sub(c.date())) / (1 + float64(c.link.ClockDriftPPB)/1e9))
}

// untilAlarm returns the time left until the resolver's next timeout.
func (c *clock) untilAlarm() time.Duration {
	return time.Duration(c.page.nextAlarm.Load() - c.page.uptime.Load())
}

// move sets the clock to a moment of the plan and wakes the thread that rings its alarms.
func (c *clock) move(to time.Duration) {
	uptime := uptimeAtStart + to
	c.page.boot.Store(c.reads(to).Add(-uptime).UnixNano())
	uptime += time.Duration(c.page.moves.Load()) * lead
	c.page.uptime.Store(max(int64(uptime), c.page.uptime.Load()))
	c.page.refuseTCP.Store(!c.link.TCP && to >= seconds(c.link.begins))
	c.ring()
}

// tick lets some time pass, whatever the clock was last set to.
func (c *clock) tick(by time.Duration) {
	c.page.uptime.Add(int64(by))
	c.ring()
}

func (c *clock) ring() {
	c.page.moves.Add(1)
	//nolint:gosec // A futex is named by its address.
	_, _, _ = unix.RawSyscall(unix.SYS_FUTEX, uintptr(unsafe.Pointer(&c.page.moves)), futexWake, math.MaxInt32)
}
