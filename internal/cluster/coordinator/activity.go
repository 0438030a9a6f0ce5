package coordinator

import (
	"fmt"
	"slices"

	"halvard.example/rollcall/internal/cluster/lead"
	"halvard.example/rollcall/internal/cluster/link"
	"halvard.example/rollcall/internal/journal/jobs"
)

// An Activity is what a coordinator is doing about a pending run.
type Activity struct {
	lead.Charge
	link.Crew
	jobs.Headway
	// Round names the round that is under way, if one is.
	Round string
	// Unstaffed is set if the coordinator reaches no worker, and Stranded if it does not reach the journal.
	Unstaffed, Stranded bool
}

// Activities describes the runs that this coordinator leads, or is the one to claim.
func (c *Coordinator) Activities() (activities []Activity) {
	c.mu.Lock()
	defer c.mu.Unlock()
	unstaffed, stranded := c.pool.Threads(false) == 0, !c.machine.InTouch()
	for _, charge := range c.machine.Charges() {
		a := Activity{Charge: charge, Unstaffed: unstaffed, Stranded: stranded}
		if led := c.leading[charge.Name]; led != nil {
			a.Headway, a.Crew = led.headway(), c.crew(fmt.Sprint(led.inputs), true)
			c.describeWork(&a, led)
		}
		activities = append(activities, a)
	}
	return activities
}

// crew counts this coordinator's workers that are at work on a job, and perhaps its peers'. The lock is held.
func (c *Coordinator) crew(job string, withPeers bool) (crew link.Crew) {
	for _, id := range c.pool.Holders(job) {
		switch m := c.members[id]; {
		case !m.peer:
			crew.Workers++
			crew.Threads += m.status.Threads
		case withPeers:
			crew.Workers += m.status.Crews[job].Workers
			crew.Threads += m.status.Crews[job].Threads
		}
	}
	return crew
}

// relayedCrews tells leaders who is at work on the ranges that they gave this coordinator. The lock is held.
func (c *Coordinator) relayedCrews() map[string]link.Crew {
	crews := map[string]link.Crew{}
	for _, round := range c.rounds {
		if round.local {
			job := fmt.Sprint(round.order.Inputs)
			crews[job] = c.crew(job, false)
		}
	}
	return crews
}

// describeWork names the round or play that is under way, and counts a play's crews. The lock is held.
func (c *Coordinator) describeWork(a *Activity, led *ledRun) {
	var crews link.Crew
	for _, worker := range c.liveWorkers {
		if slices.ContainsFunc(c.plays, func(p *ledPlay) bool {
			return p.led == led && slices.Contains(p.crew, worker.Instance)
		}) {
			a.Round, crews = "overload", link.Crew{Workers: crews.Workers + 1, Threads: crews.Threads + worker.Threads}
		}
	}
	if crews.Threads > a.Threads {
		a.Crew = crews
	}
	for _, round := range c.rounds {
		switch {
		case round.order.Inputs != led.inputs:
		case round.order.Task != nil:
			a.Round = round.order.Task.String()
		case round.order.Whole != nil:
			a.Round = "whole run"
		}
	}
}
