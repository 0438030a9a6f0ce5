// Package steal tells how much of its processor time a virtual machine is losing to the others on its host.
package steal

import (
	"math"
	"sync"
	"time"

	"github.com/prometheus/procfs"
)

const (
	readEvery = time.Second / 2
	// A meter remembers so many seconds of work for each core, however long ago that was. It doubts less than doubted.
	remembered, doubted = 3, 0.1
	// steps keeps the share from changing all the time.
	steps = 20
)

// A Meter is safe for concurrent use. Its zero value is ready.
type Meter struct {
	mu           sync.Mutex
	read         time.Time
	last, lately seconds
}

// seconds are those for which the machine has wanted a processor, and those of them in which it got none.
type seconds struct{ wanted, stolen float64 }

// Share returns the part of the time that has lately been stolen, or zero where the system does not tell.
func (m *Meter) Share() float64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	if time.Since(m.read) >= readEvery {
		m.read = time.Now()
		if stat, err := readStat(); err == nil {
			all := stat.CPUTotal
			busy := all.User + all.Nice + all.System + all.IRQ + all.SoftIRQ
			m.take(seconds{busy + all.Steal, all.Steal}, len(stat.CPU))
		}
	}
	return math.Round(steps*m.lately.stolen/(m.lately.wanted+doubted)) / steps
}

func readStat() (procfs.Stat, error) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return procfs.Stat{}, err
	}
	return proc.Stat()
}

// take is given the totals since the machine started. Some hosts let those go back.
func (m *Meter) take(total seconds, cores int) {
	wanted, stolen := total.wanted-m.last.wanted, total.stolen-m.last.stolen
	m.last = total
	if stolen < 0 || wanted < stolen {
		return
	}
	m.lately = seconds{m.lately.wanted + wanted, m.lately.stolen + stolen}
	if most := remembered * float64(max(cores, 1)); m.lately.wanted > most {
		m.lately = seconds{most, m.lately.stolen * most / m.lately.wanted}
	}
}
