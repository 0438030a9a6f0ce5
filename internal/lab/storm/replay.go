package storm

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"halvard.example/rollcall/internal/base/parallel"
)

const (
	// senders share each second's queries. Each has a socket, whose buffer must hold the answers that wait for it.
	senders = 64
	// mostConnections keeps the generator within the usual limits on ports and open files.
	mostConnections = 8192
	// A sender that is this far behind at the end of a second gives up the rest of it.
	mostLag = 100 * time.Millisecond
)

// replay sends a storm on schedule, whether or not the server keeps up.
type replay struct {
	*server
	load        []attemptsInSecond
	began       time.Time
	counts      []secondCounts
	connections chan struct{}
	fetches     sync.WaitGroup
}

type secondCounts struct {
	udp, tcp  counts
	truncated atomic.Int64
}

type counts struct{ sent, answered, unsent atomic.Int64 }

func (c *counts) traffic(attempts int64) Traffic {
	return Traffic{Attempts: attempts, Sent: c.sent.Load(), Answered: c.answered.Load(), Unsent: c.unsent.Load()}
}

func (s *server) replay(load []attemptsInSecond) ([]Second, error) {
	clients, err := s.udpClients(senders)
	if err != nil {
		return nil, err
	}
	r := &replay{
		server: s, load: load, began: time.Now(),
		counts: make([]secondCounts, len(load)), connections: make(chan struct{}, mostConnections),
	}
	var loops sync.WaitGroup
	for sender, client := range clients {
		loops.Go(func() { r.sendQueries(sender, client) })
		loops.Go(func() { r.sendRetries(sender) })
		loops.Go(func() { r.receive(client) })
	}
	seconds := make([]Second, len(load))
	for i := range seconds {
		busy := s.watch()
		r.sleepUntil(r.startOf(i + 1))
		seconds[i].ServerBusy = busy()
	}
	r.sleepUntil(r.startOf(len(load)).Add(answerTimeout))
	closeAll(clients)
	loops.Wait()
	r.fetches.Wait()

	for i, d := range load {
		c := &r.counts[i]
		seconds[i].UDP = c.udp.traffic(d.udp)
		seconds[i].TCP = c.tcp.traffic(d.tcp)
		seconds[i].Truncated = c.truncated.Load()
	}
	return seconds, context.Cause(s.alive)
}

func (r *replay) startOf(second int) time.Time {
	return r.began.Add(time.Duration(second) * time.Second)
}

func (r *replay) sleepUntil(moment time.Time) { parallel.Sleep(r.alive, time.Until(moment)) }

// pace calls send for one sender's part of a second's attempts, each at its time, and returns how many it missed.
func (r *replay) pace(second, sender int, attempts int64, send func(n int64)) (missed int64) {
	tooLate := r.startOf(second + 1).Add(mostLag)
	for n := int64(sender); n < attempts; n += senders {
		time.Sleep(time.Until(r.startOf(second).Add(time.Duration(n * int64(time.Second) / attempts))))
		if r.alive.Err() != nil || time.Now().After(tooLate) {
			return (attempts - n + senders - 1) / senders
		}
		send(n)
	}
	return 0
}

// sendQueries puts each query's second in its ID, so that a late answer is still counted there.
func (r *replay) sendQueries(sender int, client *udpClient) {
	for second := 0; second < len(r.load) && r.alive.Err() == nil; second++ {
		c := &r.counts[second].udp
		c.unsent.Add(r.pace(second, sender, r.load[second].udp, func(n int64) {
			if client.send(uint16(second), n, r.load[second]) == nil {
				c.sent.Add(1)
			} else {
				c.unsent.Add(1)
			}
		}))
	}
}

// sendRetries makes the TCP attempts that no truncated answer leads to.
func (r *replay) sendRetries(sender int) {
	for second := 0; second < len(r.load) && r.alive.Err() == nil; second++ {
		d := r.load[second]
		r.counts[second].tcp.unsent.Add(r.pace(second, sender, d.tcp-d.truncated(), func(int64) { r.fetch(second) }))
	}
}

// receive counts answers until the socket is closed, and follows truncated ones to TCP.
func (r *replay) receive(client *udpClient) {
	for {
		id, truncated, err := client.receive()
		second := id &^ hasTCP
		if err != nil || int(second) >= len(r.counts) {
			return
		}
		r.counts[second].udp.answered.Add(1)
		if truncated && id&hasTCP != 0 {
			r.counts[second].truncated.Add(1)
			r.fetch(int(second))
		}
	}
}

func (r *replay) fetch(second int) {
	c := &r.counts[second].tcp
	select {
	case r.connections <- struct{}{}:
	default:
		c.unsent.Add(1)
		return
	}
	r.fetches.Go(func() {
		size, err := r.askOverTCP(connectTimeout, answerTimeout)
		<-r.connections
		if errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.EADDRNOTAVAIL) {
			c.unsent.Add(1)
			return
		}
		c.sent.Add(1)
		if err == nil && size == r.responseBytes {
			c.answered.Add(1)
		}
	})
}
