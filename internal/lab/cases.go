package lab

import (
	"fmt"
	"slices"
	"strings"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/lab/rig"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/profile"
	"halvard.example/rollcall/verdict"
)

// Case is one resolver to try for real. It is the trial's last link, and the others are the caches above it.
type Case struct {
	Name string
	rig.Trial
	// Model holds the model's records, from the first phase on.
	Model []verdict.Record

	modelFailures []verdict.Failure
	scenario      *Scenario
}

// mostStarts keeps a case to a few minutes.
const mostStarts = 5000

// Rehearsal is a population under a plan, from which cases can be taken.
type Rehearsal struct {
	Timeline *keyset.Timeline
	Roster   *population.Roster
	// Sealed holds a finished run's records: for each phase, a function that returns
	// a shard's. Without them, each resolver is simulated alone, with no overload.
	Sealed []func(*population.Shard) ([]verdict.Record, error)

	model *model
}

// NewRehearsal draws a population under a plan.
func NewRehearsal(p *plan.Plan, people *population.Population, seed uint64) (*Rehearsal, error) {
	if err := people.Check(p); err != nil {
		return nil, err
	}
	if len(p.Layouts()) > 1 {
		return nil, fault.BadInputf("the lab's sites cannot arrive, or change in more than a rate").
			WithFix("try each of their settings in a plan of its own")
	}
	timeline, err := keyset.Build(p)
	if err != nil {
		return nil, err
	}
	roster, err := population.Bind(people.Manifest, people.Chunks, p, timeline, seed)
	return &Rehearsal{Timeline: timeline, Roster: roster}, err
}

// Case rehearses the scenario and returns its subject.
func (s Scenario) Case() (Case, error) {
	p, err := plan.Parse(s.Name+" plan", []byte(s.Plan))
	if err != nil {
		return Case{}, err
	}
	people, err := population.Parse(s.Name+".yaml", []byte(s.Population))
	if err != nil {
		return Case{}, err
	}
	rehearsal, err := NewRehearsal(p, people, 1)
	if err != nil {
		return Case{}, err
	}
	c, err := rehearsal.Case(SubjectID)
	c.Name, c.scenario = s.Name, &s
	c.SilentCaches = s.SilentCaches
	return c, err
}

// Case returns one resolver of the rehearsal.
func (r *Rehearsal) Case(id string) (Case, error) {
	index, found, err := r.Roster.Find(id)
	if err != nil {
		return Case{}, err
	}
	if !found {
		return Case{}, fault.NotFoundf("there is no resolver %s", input.Quote(id)).
			WithFix("use an id from the inventory, or GROUP-N for a generated resolver")
	}
	shard, records, err := r.shard(r.Roster.ShardOf(index))
	if err != nil {
		return Case{}, err
	}
	return r.caseAt(shard, records, index-shard.First)
}

// shard returns a shard and any sealed records, by phase.
func (r *Rehearsal) shard(number int) (*population.Shard, [][]verdict.Record, error) {
	shard, err := r.Roster.Shard(number)
	if err != nil {
		return nil, nil, err
	}
	records := make([][]verdict.Record, len(r.Sealed))
	for phase, read := range r.Sealed {
		records[phase], err = read(shard)
		if err != nil {
			return nil, nil, err
		}
	}
	return shard, records, nil
}

func (r *Rehearsal) caseAt(shard *population.Shard, sealed [][]verdict.Record, i int) (Case, error) {
	c := Case{Name: string(shard.AppendID(nil, i)), Trial: rig.Trial{Timeline: r.Timeline, SilentCaches: true}}
	if r.model == nil {
		r.model = newModel(r.Roster.Timeline())
	}
	subject := new(population.Resolver)
	shard.Draw(i, subject)
	if err := r.addLinks(&c, subject, map[int]int{}); err != nil {
		return Case{}, err
	}
	if err := c.checkStarts(); err != nil {
		return Case{}, err
	}
	c.Model, c.modelFailures = r.model.predict(c.Links)
	if len(sealed) > 0 {
		c.Model = nil
		for _, phase := range sealed {
			c.Model = append(c.Model, phase[i])
		}
	}
	return c, nil
}

// addLinks adds the caches above a resolver to a case, and then the resolver.
// Positions maps each cache that is already there from its index in the roster.
func (r *Rehearsal) addLinks(c *Case, resolver *population.Resolver, positions map[int]int) error {
	if err := checkRunnable(c.Name, resolver); err != nil {
		return err
	}
	link := rig.Link{Key: resolver.Key, Behaviour: resolver.Behaviours[0]}
	link.Program = profile.Program(link.Profile.Name)
	link.Upstreams = slices.Clone(link.Upstreams)
	for i, index := range link.Upstreams {
		if _, added := positions[index]; !added {
			cache, err := r.Roster.Cache(index)
			if err != nil {
				return err
			}
			if err := r.addLinks(c, cache, positions); err != nil {
				return err
			}
			positions[index] = len(c.Links) - 1
		}
		link.Upstreams[i] = positions[index]
	}
	c.Links = append(c.Links, link)
	if len(c.Links) > rig.MostLinks {
		return fault.BadInputf("%s depends on more than the %d caches that the lab takes",
			input.Quote(c.Name), rig.MostLinks-1).
			WithFix("choose one of its caches instead")
	}
	return nil
}

// checkRunnable says why the lab cannot run a resolver on which the one with this id depends, if it cannot.
func checkRunnable(id string, resolver *population.Resolver) error {
	if resolver.Opaque {
		return fault.BadInputf("%s is opaque, so the lab has no program to run", input.Quote(id)).
			WithFix("try the device itself with `rollcall lab device`")
	}
	b := &resolver.Behaviours[0]
	if !slices.Contains(rig.Programs(), profile.Program(b.Profile.Name)) {
		return fault.BadInputf("%s depends on the profile %s, which has no real program",
			input.Quote(id), b.Profile.Name).
			WithFix("choose a resolver that runs one of %s", strings.Join(rig.Programs(), ", "))
	}
	return nil
}

// checkStarts refuses a case that would take too long. Starts before the plan's count, as far as the trial goes back.
func (c *Case) checkStarts() error {
	played := keyset.Span{From: c.Begins(), To: c.Timeline.End}
	for _, link := range c.Links {
		if starts := len(link.Restarts.During(played)) + len(link.Outages); starts > mostStarts {
			return fault.BadInputf("%s depends on a resolver that starts %d times, and the lab takes %d",
				input.Quote(c.Name), starts, mostStarts).
				WithFix("shorten the plan, or restart it less often")
		}
	}
	return nil
}

// Sample returns up to count resolvers that the lab can run. If there are more, it
// prefers those that differ in their group, their programs or their fate.
func (r *Rehearsal) Sample(count int) ([]Case, error) {
	const mostShards = 24
	var cases []Case
	seen := map[string]bool{}
	takeAll := r.Roster.Len() <= count
	for _, number := range spread(r.Roster.Shards(), mostShards) {
		shard, records, err := r.shard(number)
		if err != nil {
			return nil, err
		}
		for i := range shard.Len() {
			c, err := r.caseAt(shard, records, i)
			if err != nil && fault.KindOf(err) != fault.BadInput {
				return nil, err
			}
			if kind := fmt.Sprint(shard.Group(i), c.kind()); err == nil && (takeAll || !seen[kind]) {
				cases, seen[kind] = append(cases, c), true
			}
		}
	}
	if len(cases) == 0 {
		return nil, fault.BadInputf("the lab found no resolver that it has a real program for").
			WithFix("set software to one of %s", strings.Join(rig.Programs(), ", "))
	}
	var sample []Case
	for _, i := range spread(len(cases), count) {
		sample = append(sample, cases[i])
	}
	return sample, nil
}

// kind is equal for cases with the same programs and the same first cause of failure.
func (c *Case) kind() string {
	cause := verdict.NoCause
	if i := slices.IndexFunc(c.Model, func(r verdict.Record) bool { return r.Verdict == verdict.Fails }); i >= 0 {
		cause = c.Model[i].Cause
	}
	return fmt.Sprint(c.programs(), cause)
}

func (c *Case) programs() (names []string) {
	for _, link := range c.Links {
		names = append(names, link.Program)
	}
	return names
}

// spread returns up to count evenly spaced numbers below total.
func spread(total, count int) []int {
	numbers := make([]int, min(total, count))
	for i := range numbers {
		numbers[i] = i * total / len(numbers)
	}
	return numbers
}
