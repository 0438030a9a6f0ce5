//go:build linux

package rig

import "slices"

// faultKinds are equally likely, so the everyday ones are listed twice.
var faultKinds = []func(*episode){
	(*episode).crash, (*episode).crash,
	(*episode).freeze, (*episode).freeze,
	(*episode).isolate, (*episode).isolate,
	(*episode).partition, (*episode).partition,
	(*episode).splitWithoutMajority,
	(*episode).wipeDisks,
	(*episode).rollBackDisks,
	(*episode).forgetSavedSteps,
	(*episode).damageBlocks,
	(*episode).loseWorkers,
	(*episode).cutPower,
}

func (e *episode) kill(nodes []*node) {
	e.note("kill", names(nodes))
	kill(nodes...)
}

func (e *episode) start(nodes []*node) {
	start(nodes...)
	e.note("start", names(nodes))
}

func (e *episode) crash() {
	victims := e.take(e.victims())
	e.kill(victims)
	e.hold()
	e.start(victims)
}

func (e *episode) freeze() {
	victims := e.take(e.victims())
	e.note("pause", names(victims))
	for _, n := range victims {
		n.pause()
	}
	e.hold()
	for _, n := range victims {
		n.resume()
	}
	e.note("resume", names(victims))
}

// cutOff separates a side from everybody else, in one direction or both.
func (e *episode) cutOff(side []string, sending, hearing bool) (heal func()) {
	others := slices.DeleteFunc(slices.Concat(names(e.nodes()), operatorNames), func(name string) bool {
		return slices.Contains(side, name)
	})
	resets := e.random.IntN(4) == 0
	var heals []func()
	if sending {
		e.note("cut what is sent by", side)
		heals = append(heals, e.network.sever(cut{from: side, to: others, resets: resets}))
	}
	if hearing {
		e.note("cut what is sent to", side)
		heals = append(heals, e.network.sever(cut{from: others, to: side, resets: resets}))
	}
	return func() {
		for _, heal := range heals {
			heal()
		}
		e.note("heal", side)
	}
}

// cutAnyWay holds a cut that is one-way half the time.
func (e *episode) cutAnyWay(side []string) {
	way := e.random.IntN(4)
	defer e.cutOff(side, way != 0, way != 1)()
	e.hold()
}

func (e *episode) isolate() { e.cutAnyWay(names(e.victims())) }

// partition leaves the leader in a minority, with operators, a coordinator and a worker to keep it busy.
func (e *episode) partition() {
	nodes := slices.Concat(e.leaderFirst(e.replicas)[:e.tolerated()], e.shuffled(e.coordinators)[:1],
		e.shuffled(e.workers)[:1])
	e.cutAnyWay(append(names(nodes), operatorNames[2:]...))
}

func (e *episode) splitWithoutMajority() {
	replicas, f := names(e.shuffled(e.replicas)), e.tolerated()
	defer e.cutOff(slices.Concat(replicas[:f], operatorNames[:1]), true, true)()
	defer e.cutOff(slices.Concat(replicas[f:2*f], operatorNames[1:2]), true, true)()
	e.hold()
}

// These are more bytes than a heartbeat or a read needs, and fewer than most writes.
const smallFromReplica, smallFromOperator = 950, 100

// delayWrites now and then holds back the large messages that a replica or an operator sends to
// replicas. Heartbeats and reads pass, so the write arrives after its client has given up and asked again.
func (e *episode) delayWrites() {
	if e.coin() {
		return
	}
	sender, small := names(e.shuffled(e.replicas)[:1]), smallFromReplica
	if e.coin() {
		sender, small = []string{operatorNames[e.random.IntN(len(operatorNames))]}, smallFromOperator
	}
	e.note("hold back large messages from", sender)
	heal := e.network.sever(cut{from: sender, to: names(e.replicas), over: small})
	e.hold()
	heal()
	e.note("deliver those from", sender)
}

func (e *episode) wipeDisks() {
	victims := e.take(e.minority())
	e.kill(victims)
	e.note("wipe", names(e.spoil(e.ctx, victims, (*node).wipe)))
	e.start(victims)
}

// ageDisks copies the victims' disks and lets the cluster go on. Then it kills some nodes, the victims
// among them, and gives the victims their copies back.
func (e *episode) ageDisks(victims, killed []*node) {
	for _, n := range victims {
		n.copyDisk()
	}
	e.note("copy the disk of", names(victims))
	e.hold()
	e.kill(killed)
	e.note("roll back", names(e.spoil(e.ctx, victims, (*node).rollBack)))
}

func (e *episode) rollBackDisks() {
	victims := e.take(e.minority())
	e.ageDisks(victims, victims)
	e.start(victims)
}

// forgetSavedSteps is the case that plain Raft loses. A bare majority saves some steps. Then its leader
// dies, and the rest of it returns with old disks, to meet the replicas that never had those steps.
func (e *episode) forgetSavedSteps() {
	e.take(e.replicas)
	replicas, f := e.leaderFirst(e.replicas), e.tolerated()
	leader := replicas[:1]
	forgetful := replicas[1 : 1+f]
	lagging := replicas[1+f:]
	// Resets, since messages that were only held back would bring the lagging replicas up to date.
	heal := e.network.sever(cut{from: names(replicas), to: names(lagging), resets: true})
	e.note("cut what replicas send to", names(lagging))
	e.ageDisks(forgetful, replicas[:1+f])
	heal()
	e.note("heal", names(lagging))
	e.start(forgetful)
	e.hold()
	e.start(leader)
}

// damageBlocks spoils all that workers and coordinators store, and may restart them so that they must read it.
func (e *episode) damageBlocks() {
	victims := e.take(slices.Concat(e.coordinators, e.workers))
	e.note("damage the files of", names(victims))
	for _, n := range victims {
		n.damageFiles(e.random)
	}
	if e.coin() {
		e.kill(victims)
		e.start(victims)
	}
}

func (e *episode) loseWorkers() {
	e.kill(e.take(e.workers))
	for _, n := range e.workers {
		n.wipe()
	}
	e.note("wipe", names(e.workers))
	e.hold()
	e.start(e.workers)
}

// cutPower kills every node at once. Half the time, some replicas come back with old disks.
func (e *episode) cutPower() {
	all := e.take(e.nodes())
	if e.coin() {
		e.ageDisks(e.minority(), all)
	} else {
		e.kill(all)
	}
	e.start(e.shuffled(all))
}
