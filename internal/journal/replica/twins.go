package replica

// Two processes under one name.
//
// A replica that was replaced may only have been cut off. It and its replacement could then each make up a majority.
//
//  15. A process counts as caught up only while its marker is the last for its name, in the log of whoever counts.
//  16. A replica ignores a process for as long as it hears a namesake that has caught up later.
//
// By point 15 a marker is committed without either process, unless by all replicas. So every later leader holds it,
// and counts only the newer one. The older may catch up again by a marker of its own, which in turn ends the
// newer's vote. Point 16 only keeps them from taking turns for ever. model/twins.pml checks point 15.

// superseded applies point 15 to the process that caught up at an index. One that has not yet names none.
func (c *Core) superseded(name string, marked uint64) bool {
	return marked != 0 && marked < c.store.lastMarker(name)
}

// outdone applies point 16.
func (c *Core) outdone(m Message) bool {
	p := c.meet(m.From)
	marked := m.tag().marked
	return marked != 0 && marked < p.marked && m.FromBoot != p.boot && c.ticks-p.heard < patienceTicks
}

func (c *Core) reportTwin(p *peer, boot uint64) {
	if p.twin != boot {
		p.twin = boot
		c.cfg.Log.Warn("ignoring a replica that has been replaced", "peer", p.name, "fix", "stop the earlier process")
	}
}
