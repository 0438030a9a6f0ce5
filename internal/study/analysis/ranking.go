package analysis

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sort"
	"strings"
	"time"

	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/engine"
	"halvard.example/rollcall/internal/study/export"
	"halvard.example/rollcall/internal/study/observe"
	"halvard.example/rollcall/internal/study/records"
	"halvard.example/rollcall/verdict"
)

// A ranking is the state of one call to FindOwners.
type ranking struct {
	OwnersQuery
	run    *records.Run
	phases []*records.Phase
	lanes  [lanes]*rankingLane
	// hidden is nil unless an excepted cause may hide one that is asked for.
	hidden engine.Hidden
	// lacking has, by index, the day on which a resolver's signals contradicted its forecast.
	lacking map[int]time.Time
	// served has whom each cache serves, if any of those may be one.
	served     map[int]records.Served
	byExposure bool
}

type rankingLane struct {
	*ranking
	byName map[nameHash]*account
	// twice counts those that are also behind a cache, and so in two accounts.
	unknown, twice Tally
	// behind holds the loss of each failing cache's clients, by the cache's index and their trouble.
	behind map[int]*[Broken + 1]loss
}

// A patient is a resolver with an ailment.
type patient struct {
	ailment
	owner    nameHash
	shard    *population.Shard
	position int
	// index is its own, and culprit that of the resolver that answers for its trouble.
	index, culprit int
	// covered holds the causes that the limits count, and that its main one hides.
	covered verdict.CauseSet
	// twice is set if a copy of it counts for its cache.
	twice bool
}

func rank(ctx context.Context, run *records.Run, query OwnersQuery) (*Owners, error) {
	var err error
	query.Cause, err = export.SpellCause(query.Cause)
	if err != nil {
		return nil, err
	}
	phases, err := completePhases(ctx, run, query.Phase)
	if err != nil {
		return nil, err
	}
	r := &ranking{OwnersQuery: query, run: run, phases: phases}
	if !query.Now.IsZero() {
		r.lacking, err = observe.Lacking(ctx, run)
	}
	if err == nil {
		r.served, err = run.CachesIfAny(ctx, slices.Collect(maps.Keys(r.lacking)))
	}
	if err := cmp.Or(err, r.lookBehindExcepted(ctx), r.lookForExposure(ctx)); err != nil {
		return nil, err
	}
	for i := range r.lanes {
		r.lanes[i] = &rankingLane{ranking: r, byName: map[nameHash]*account{}, behind: map[int]*[Broken + 1]loss{}}
	}
	if err := r.eachPatient(ctx, r.findPatients, (*rankingLane).count); err != nil {
		return nil, err
	}
	var caches []int
	for _, l := range r.lanes {
		caches = slices.AppendSeq(caches, maps.Keys(l.behind))
	}
	slices.Sort(caches)
	findCaches := func(room []patient, number int) ([]patient, error) { return r.findCaches(room, number, caches) }
	if err := r.eachPatient(ctx, findCaches, (*rankingLane).countBehind); err != nil {
		return nil, err
	}
	result := r.result()
	if !query.Now.IsZero() {
		result.Owners, err = r.giveStatuses(ctx, result.Owners)
	}
	if err != nil {
		return nil, err
	}
	result.arrange()
	numbers, err := run.SelectWithForecast(query.Phase)
	if err == nil {
		result.PlayedUntil, err = run.PlayedUntil(ctx, numbers)
	}
	return result, err
}

// eachPatient gives those that find appends for each shard to their lanes.
func (r *ranking) eachPatient(
	ctx context.Context, find func(room []patient, number int) ([]patient, error), visit func(*rankingLane, *patient),
) error {
	s := sorter[patient]{laneOf: (*patient).lane, count: func(lane int, p *patient) { visit(r.lanes[lane], p) }}
	return s.inOrder(ctx, r.run.Job.Shards(), func(number int) (parallel.Commit, error) {
		return s.prepare(func(room []patient) ([]patient, error) { return find(room, number) })
	})
}

// lane keeps a cache's clients together.
func (p *patient) lane() int {
	if p.culprit != p.index || p.trouble == Unknown {
		return p.culprit % lanes
	}
	return p.owner.lane()
}

// findPatients appends each of a shard's resolvers that has any trouble, or is unknown.
func (r *ranking) findPatients(patients []patient, number int) ([]patient, error) {
	lives, err := readLives(r.run, r.phases, number)
	if err != nil {
		return nil, err
	}
	defer lives.release()
	load := r.run.Job.Roster().Listing
	for i := range lives.length {
		var lackedOn time.Time
		if r.Cause == "" { // Signals show no cause, and must hide none.
			lackedOn = r.lacking[lives.first+i]
		}
		if a := lives.withLack(i, lackedOn); a.trouble != noTrouble {
			patients = append(patients, patient{ailment: a, position: i, index: lives.first + i})
			if a.failsUpstream() {
				load = r.run.Job.Roster().Routing
			}
		}
	}
	if len(patients) == 0 {
		return patients, nil
	}
	if r.Examples == All {
		load = r.run.Job.Roster().Shard
	}
	shard, err := load(number)
	var copies []patient
	for i := 0; i < len(patients) && err == nil; i++ {
		p := &patients[i]
		r.identify(p, shard)
		if p.failsUpstream() {
			p.culprit, err = r.phases[p.phase].Culprit(shard, p.position, p.cause)
		}
		if p.exposed && (r.byExposure || r.Cause == verdict.StolenKey.String()) {
			copies = r.expose(p, copies)
		}
		if p.onlyLacks() {
			p.clients = max(r.served[p.index].Users-p.users, 0)
		}
	}
	if err != nil {
		return nil, err
	}
	patients = append(patients, copies...)
	return patients, r.uncover(patients, number)
}

func (a *ailment) failsUpstream() bool { return a.cause == verdict.UpstreamFailing && a.fails() }

// findCaches appends those of some sorted indexes that lie in a shard, each as its own culprit.
func (r *ranking) findCaches(patients []patient, number int, caches []int) ([]patient, error) {
	first, end := r.run.Span(number)
	caches = caches[sort.SearchInts(caches, first):sort.SearchInts(caches, end)]
	if len(caches) == 0 {
		return patients, nil
	}
	lives, err := readLives(r.run, r.phases, number)
	if err != nil {
		return nil, err
	}
	defer lives.release()
	for _, index := range caches {
		shard, position, err := r.run.Job.Roster().ShardWith(index)
		if err != nil {
			return nil, err
		}
		p := patient{ailment: lives.ailment(index - first), position: position, index: index}
		r.identify(&p, shard)
		patients = append(patients, p)
	}
	return patients, r.uncover(patients, number)
}

// identify says whose a patient is.
func (r *ranking) identify(p *patient, shard *population.Shard) {
	p.shard, p.culprit = shard, p.index
	p.users = shard.Users(p.position)
	if p.trouble != Unknown { // Such a one is only counted.
		p.owner = hashName(r.nameOf(p))
	}
	if r.Examples == All && p.fails() { // A list of them all, as for letters, is worth the drawing.
		var drawn population.Resolver
		shard.Draw(p.position, &drawn)
		p.doubtful = drawn.HasCandidates()
	}
}

func (r *ranking) nameOf(p *patient) string {
	if r.ByGroup {
		return p.shard.Contact(p.position)
	}
	return p.shard.Owner(p.position)
}

func (l *rankingLane) count(p *patient) {
	switch {
	case p.trouble == Unknown:
		l.unknown.add(p.users)
	case p.trouble == Interrupted && l.Lasting:
	case p.culprit != p.index:
		sums := l.behind[p.culprit]
		if sums == nil {
			sums = new([Broken + 1]loss)
			l.behind[p.culprit] = sums
		}
		sums[p.trouble].merge(p.loss())
	case l.Cause == "" || l.Cause == p.cause.String():
		a := l.accountOf(p)
		a.add(p, p.trouble, p.loss())
		a.list(p, l.Examples)
		if p.twice {
			l.twice.add(p.users)
		}
	}
}

// countBehind puts the loss of a cache's clients on its owner.
func (l *rankingLane) countBehind(cache *patient) {
	if !slices.Contains([]string{"", cache.cause.String(), verdict.UpstreamFailing.String()}, l.Cause) {
		return
	}
	a := l.accountOf(cache)
	for trouble, lost := range l.lanes[cache.index%lanes].behind[cache.index] {
		if lost.Resolvers > 0 {
			a.add(cache, Trouble(trouble), lost)
			a.behind.merge(lost.Tally)
		}
	}
}

func (l *rankingLane) accountOf(p *patient) *account {
	a := l.byName[p.owner]
	if a == nil {
		a = &account{name: strings.Clone(l.nameOf(p))}
		l.byName[p.owner] = a
	}
	return a
}

func (r *ranking) result() *Owners {
	result := &Owners{Run: r.run.Whole.Name, Seed: r.run.Seed, ByExposure: r.byExposure, Owners: []*Owner{}}
	for _, phase := range r.phases {
		result.Phases = append(result.Phases, phase.Step)
		if phase.Forecast {
			result.Forecast = append(result.Forecast, phase.Step)
		}
	}
	var owners [lanes][]*Owner
	parallel.For(lanes, func(lane int) {
		for _, a := range r.lanes[lane].byName {
			owners[lane] = append(owners[lane], r.owner(a))
		}
		r.lanes[lane].byName = nil
	})
	for lane, l := range r.lanes {
		result.Owners = append(result.Owners, owners[lane]...)
		result.Unknown.merge(l.unknown)
		result.merge(Tally{-l.twice.Resolvers, -l.twice.Users}) // Adding up the owners will count them twice.
	}
	return result
}
