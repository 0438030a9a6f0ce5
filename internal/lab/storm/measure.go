package storm

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"
)

// Capacity is what the server can do over one transport alone.
type Capacity struct {
	PerSecond int64 `json:"per_second"`
	// ServerBusy is the share of the time in which the server had work to do.
	ServerBusy float64 `json:"server_busy"`
	// GeneratorLimited is set if the server had time to spare, which makes PerSecond a lower bound.
	GeneratorLimited bool `json:"generator_limited"`
}

const (
	// askers is how many queries are under way at once: enough to keep the
	// server's queues from running dry, and too few to overflow them.
	askers      = 192
	measureFor  = 2 * time.Second
	mostPerLoop = 200_000
	saturated   = 0.9
)

// measure finds each transport's capacity. UDP answers are truncated as often as in the storm.
func (s *server) measure(load []attemptsInSecond) (udp, tcp Capacity, err error) {
	var mix attemptsInSecond
	for _, d := range load {
		mix.udp, mix.tcp = mix.udp+d.udp, mix.tcp+d.truncated()
	}
	clients, err := s.udpClients(askers)
	if err != nil {
		return udp, tcp, err
	}
	defer closeAll(clients)
	udp = s.saturate(func(asker int, n int64) error {
		client := clients[asker]
		if err := errors.Join(client.SetReadDeadline(time.Now().Add(answerTimeout)),
			client.send(0, n, mix)); err != nil {
			return err
		}
		_, _, err := client.receive()
		return err
	})
	tcp = s.saturate(func(int, int64) error {
		_, err := s.askOverTCP(answerTimeout, answerTimeout)
		return err
	})
	if udp.PerSecond == 0 || tcp.PerSecond == 0 {
		err = errors.New("NSD did not answer under load")
	}
	return udp, tcp, cmp.Or(context.Cause(s.alive), err)
}

// saturate has every asker ask again as soon as it has its answer.
func (s *server) saturate(ask func(asker int, n int64) error) Capacity {
	ctx, cancel := context.WithTimeout(s.alive, measureFor)
	defer cancel()
	var answered atomic.Int64
	var loops sync.WaitGroup
	defer loops.Wait()
	began, busy := time.Now(), s.watch()
	for asker := range askers {
		loops.Go(func() {
			for n := int64(0); n < mostPerLoop && ctx.Err() == nil; n++ {
				if ask(asker, n) == nil {
					answered.Add(1)
				}
			}
		})
	}
	<-ctx.Done()
	return newCapacity(float64(answered.Load())/time.Since(began).Seconds(), busy())
}

func newCapacity(perSecond, busy float64) Capacity {
	return Capacity{PerSecond: twoDigits(perSecond), ServerBusy: busy, GeneratorLimited: busy < saturated}
}

// twoDigits rounds a rate down, since a second measurement would not repeat more digits.
func twoDigits(perSecond float64) int64 {
	count, unit := int64(perSecond), int64(1)
	for count/unit >= 100 {
		unit *= 10
	}
	return count / unit * unit
}
