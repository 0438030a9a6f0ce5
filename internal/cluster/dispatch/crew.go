package dispatch

import (
	"cmp"
	"maps"
	"slices"
)

// Each worker that takes part in a rehearsal learns its automaton and plays its shared caches anew. On eight workers
// that is a tenth to a quarter of all the work. So rehearsals in the background, which come several at a time, do not
// each go to every worker. Each goes to a crew whose size follows its part of all the work in hand, and whoever runs
// out helps: see help.go.
//
// The crews of each operator cover all the workers, and each worker shares its time evenly between the operators.

const (
	// jobsPerWorker lets one job fill the gaps between the rounds of another.
	jobsPerWorker = 2
	// betweenRounds is how many ticks a job counts as in hand without a round, unless it is released.
	betweenRounds = 60
)

// A job is a rehearsal in the background.
type job struct {
	operator string
	shards   int
	// seen is the last tick at which it had a round.
	seen int
	// crew holds the workers of its last round.
	crew []*member
}

// Release notes that a job will have no more rounds.
func (p *Pool[R]) Release(name string) { delete(p.jobs, name) }

func (p *Pool[R]) expireJobs() {
	for _, r := range p.rounds {
		if j := p.jobs[r.Job]; j != nil {
			j.seen = p.now
		}
	}
	maps.DeleteFunc(p.jobs, func(_ string, j *job) bool { return p.now-j.seen > betweenRounds })
}

// shareOut divides a whole round. Relays get their usual part, and choose their own crews for it.
func (p *Pool[R]) shareOut(r *round[R], members []*member) {
	if r.PerThread == 0 || r.Shards.Len() < sumThreads(members) {
		p.divide(r.root, members)
		return
	}
	relays := filter(members, func(m *member) bool { return m.relay })
	workers := filter(members, func(m *member) bool { return !m.relay })
	own := Range{r.Shards.From, r.Shards.From + r.Shards.Len()*sumThreads(workers)/sumThreads(members)}
	j := cmp.Or(p.jobs[r.Job], new(job))
	p.jobs[r.Job], j.operator = j, r.Operator
	j.shards, j.seen = own.Len(), p.now
	j.crew = p.crewFor(j, workers, jobsPerWorker*own.Len()/r.PerThread)
	p.dividePart(r.root, own, j.crew)
	p.dividePart(r.root, Range{own.To, r.Shards.To}, relays)
}

// crewFor picks workers with so many threads: those on whom the operator's other jobs count least.
// A place in the job's last crew is worth a little more.
func (p *Pool[R]) crewFor(own *job, workers []*member, wanted int) []*member {
	booked := map[*member]float64{} // shards for each thread
	for _, m := range workers {
		booked[m] = float64(m.wholes*own.shards) / float64(m.threads)
	}
	for _, name := range slices.Sorted(maps.Keys(p.jobs)) {
		other := p.jobs[name]
		if other == own || other.operator != own.operator {
			continue
		}
		threads := max(sumThreads(other.crew), 1)
		for _, m := range other.crew {
			booked[m] += float64(other.shards) / float64(threads)
		}
	}
	threads := sumThreads(workers)
	for _, m := range own.crew {
		booked[m] -= float64(own.shards) / float64(max(2*threads, 1))
	}
	slices.SortStableFunc(workers, func(a, b *member) int { return cmp.Compare(booked[a], booked[b]) })
	taken := 0
	for i, m := range workers {
		if taken >= max(wanted, 1) {
			return workers[:i]
		}
		taken += m.threads
	}
	return workers
}

// Holders lists the live members that are at work on some round of a job.
func (p *Pool[R]) Holders(job string) (holders []MemberID) {
	for _, r := range p.rounds {
		if r.Job != job {
			continue
		}
		r.root.walk(func(pc *piece[R]) {
			if p.underWay(pc) {
				holders = append(holders, pc.holder.id)
			}
		})
	}
	slices.Sort(holders)
	return slices.Compact(holders)
}
