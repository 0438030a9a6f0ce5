//go:build linux

package rig

import (
	"time"

	"halvard.example/rollcall/test/faults/clients"
)

// The taps in this file tie a fault to a point in the work, however fast the machine is.

// smallFromWorker is more bytes than a heartbeat needs, and fewer than any result but an empty census.
const smallFromWorker = 110

// BeforeResults holds back each large message of a worker until pass returns, which may be called concurrently.
// So a round cannot end behind the test's back.
func (c *Cluster) BeforeResults(pass func()) (remove func()) {
	return c.network.listen(tap{from: names(c.workers), to: names(c.coordinators), see: func(data []byte) {
		if len(data) > smallFromWorker {
			pass()
		}
	}})
}

// BeforeRequests holds back each request of an operator until pass returns, which may be called concurrently.
func (c *Cluster) BeforeRequests(operator *clients.Member, pass func()) (remove func()) {
	const typeAt, headers = 3, 1 // in a frame of HTTP/2, which begins a record of TLS
	return c.network.listen(tap{from: []string{operator.Name}, to: names(c.replicas), see: func(data []byte) {
		if len(data) > typeAt && data[typeAt] == headers {
			pass()
		}
	}})
}

// SlowLinks limits each connection between two nodes to so many bytes a second in each direction.
func (c *Cluster) SlowLinks(rate int) {
	all := names(c.nodes())
	c.network.listen(tap{from: all, to: all, see: func(data []byte) {
		time.Sleep(time.Duration(len(data)) * time.Second / time.Duration(rate))
	}})
}
