package play

import (
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/sim/troupe"
)

// Each thread plays a part of its own, which costs something in every round, and for every page at every site, however
// few its actors are. So a play has only as many threads as its work keeps busy beyond that upkeep. It begins with as
// many as its resolvers usually do, and its troupes are cast again if it finds work for several times as many.
// See journal/threads-follow-work.md.

// staff counts a play's threads, and its work.
type staff struct {
	// threads is zero if there is work for all.
	threads int
	// done is all the work so far. The rest add up the latest rounds that had work for many more threads.
	done, work, upkeep int
}

// thrift returns how many times the usual work a thread must have.
func (s *Stage) thrift() int {
	if s.Abreast {
		return 6
	}
	return 2
}

// Threads returns how many of a process the play has work for, or zero for all. Once that changes, the Cast should
// replace its troupes.
func (p *Play) Threads() int { return p.staff.threads }

// FirstThreads returns how many a play begins with, if there are as many.
func (s *Stage) FirstThreads() int {
	const resolversEach = 1 << 13
	return s.Resolvers/(resolversEach*s.thrift()) + 1
}

func (p *Play) employ(threads int) {
	if threads >= p.MostThreads {
		threads = 0
	}
	p.staff, p.team = staff{threads: threads, done: p.staff.done}, &parallel.Team{Threads: threads}
}

// reviewThreads takes in a round that has corrected so many blocks, and moved the frontier by so many pages.
func (p *Play) reviewThreads(found *troupe.Findings, blocks, pages int) {
	const workOfBlock, forRound, forPage, several = 32, 256, 20, 4
	const fewest = 1 << 13 // A cast costs as much as that of so many resolvers.
	s, work := &p.staff, found.Work+workOfBlock*blocks
	s.done, s.work = s.done+work, s.work+work
	s.upkeep += p.thrift() * (forRound + forPage*pages*len(p.sites))
	switch cast := max(p.Resolvers, fewest)*troupe.WorkOfPlay + s.done/4; {
	case s.threads == 0 || s.work < several*s.threads*s.upkeep:
		s.work, s.upkeep = 0, 0
	case s.work > cast:
		p.employ(s.work / s.upkeep)
	}
}
