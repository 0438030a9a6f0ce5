package journal

import (
	"bytes"
	"fmt"
	"slices"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/report"
)

// A run that is judged on several seeds has a twin for each other seed: a background run that takes no step, and
// only forecasts every phase. To coordinators a twin is a run like any other. The ledger opens it, gives it each
// new input in the same command as the run itself, and enters its reports in the run once they are all there.

// MaxSeeds bounds the seeds of one run.
const MaxSeeds = 100

// An OtherSeed is what a run's inputs make of another seed.
type OtherSeed struct {
	Seed uint64 `json:"seed"`
	// Run is the name of its twin. An Outline has none.
	Run   string `json:"run,omitempty"`
	Users int64  `json:"users"`
	// Phases have their reports as forecasts, whether or not the step is saved.
	Phases []Phase `json:"phases"`
}

func (s OtherSeed) awaited() bool {
	return slices.ContainsFunc(s.Phases, func(p Phase) bool { return p.Forecast == nil })
}

// AwaitsSeeds reports whether some report on another seed is missing.
func (r Run) AwaitsSeeds() bool { return slices.ContainsFunc(r.Seeds, OtherSeed.awaited) }

// OtherSeeds returns the numbers of the run's Seeds.
func (r Run) OtherSeeds() []uint64 { return seedNumbers(r.Seeds) }

// AllSeeds returns those on which the run is judged, its own first.
func (r Run) AllSeeds() []uint64 { return append([]uint64{r.Seed}, r.OtherSeeds()...) }

// HasSeed reports whether the run is judged on a seed.
func (r Run) HasSeed(seed uint64) bool { return slices.Contains(r.AllSeeds(), seed) }

// OnSeedsOf returns the run without those of its other seeds on which another run is not judged.
func (r Run) OnSeedsOf(other Run) Run {
	r.Seeds = slices.DeleteFunc(slices.Clone(r.Seeds), func(s OtherSeed) bool { return !other.HasSeed(s.Seed) })
	return r
}

func seedNumbers(seeds []OtherSeed) (numbers []uint64) {
	for _, s := range seeds {
		numbers = append(numbers, s.Seed)
	}
	return numbers
}

// ReportsFor returns a phase's report on each seed, the run's own first. A missing one is nil.
func (r Run) ReportsFor(phase int) []*Sealed {
	reports := []*Sealed{r.Phases[phase].Latest()}
	for _, s := range r.Seeds {
		reports = append(reports, s.Phases[phase].Forecast)
	}
	return reports
}

// DecisionOf returns a phase's worst decision on any seed. It is empty if only a missing report could spoil a go.
func (r Run) DecisionOf(phase int) report.Decision {
	worst, reports := report.Go, r.ReportsFor(phase)
	for _, sealed := range reports {
		if sealed != nil {
			worst = worst.Worse(sealed.Decision)
		}
	}
	if reports[0] == nil || worst == report.Go && slices.Contains(reports, nil) {
		return ""
	}
	return worst
}

// Following returns a twin as its readers should see it: as far along as the run whose seed it computes.
// The ledger saves no step in a twin, and so keeps every later phase as a forecast.
func (r Run) Following(owner Run) Run {
	if owner.Created > r.Created { // See ownerOf.
		return r
	}
	r.Saved = min(owner.Saved, len(r.Phases)-1)
	r.Actual, r.Signals = owner.Actual, owner.Signals
	r.Lacks, r.KeyTags = owner.Lacks, owner.KeyTags
	r.Watch, r.Origin = owner.Watch, owner.Origin
	r.Phases = slices.Clone(r.Phases)
	for i := range r.Phases[:r.Saved+1] {
		r.Phases[i].Seal, r.Phases[i].Forecast = r.Phases[i].Latest(), nil
	}
	return r
}

func twinName(run string, seed uint64) string { return fmt.Sprintf("%s-seed-%d", run, seed) }

// checkTwins refuses a new run whose twins could not have their names.
func (l *Ledger) checkTwins(run string, seeds []OtherSeed) error {
	for _, s := range seeds {
		name := twinName(run, s.Seed)
		if err := CheckName(name); err != nil {
			return err
		}
		if l.runs[name] != nil {
			return fault.Refusedf("run %s already exists, and seed %d needs that name", name, s.Seed).
				WithFix("choose a new name")
		}
	}
	return nil
}

func refuseTwin(name, seedOf string) error {
	return fault.Refusedf("run %s is only a seed of run %s", name, seedOf).WithFix("name that run instead")
}

// adoptSeeds is adopt for the other seeds. Readers share the list, so it is replaced and not changed.
func (b *runRecord) adoptSeeds(seeds []OtherSeed) {
	seeds = slices.Clone(seeds)
	for i := range seeds {
		var earlier []Phase
		if i < len(b.Seeds) {
			earlier = b.Seeds[i].Phases
		}
		seeds[i].Run, seeds[i].Phases = twinName(b.Name, seeds[i].Seed), keepReports(seeds[i].Phases, earlier)
	}
	b.Seeds = seeds
}

// followSeeds brings a run and its twins into step, after a command for any of them.
func (l *Ledger) followSeeds(c Command) {
	b := l.run(c.Run)
	if b != nil && b.SeedOf != "" {
		b = l.run(b.SeedOf)
	}
	if b == nil {
		return
	}
	for i := range b.Seeds {
		twin := l.twin(b, b.Seeds[i], c)
		if c.asksForReports() {
			l.wakeRun(twin, c)
		}
		switch {
		case b.Alarm != "":
		case twin.Alarm != "":
			l.stop(b, c, fmt.Sprintf("on seed %d, %s", twin.Seed, twin.Alarm))
		case !b.Seeds[i].awaited():
		case twin.Complete():
			b.enterSeed(c, i, twin.Phases)
			b.advance(c.At, twin.Coordinator)
			l.changed(b, c)
		case twin.Halted != "" && b.Halted == "":
			b.Halted, b.Outgrown = twin.Halted, twin.Outgrown
			halt := twin.Entries[len(twin.Entries)-1]
			b.append(c.At, Entry{Kind: halt.Kind, Actor: halt.Actor, Note: halt.Note, Reason: halt.Reason})
			l.changed(b, c)
		}
	}
	if c.Format >= formatFollowingTwins {
		l.showAmendments(b, c)
	}
}

// showAmendments gives each twin the amendments that its run shows.
func (l *Ledger) showAmendments(b *runRecord, c Command) {
	for _, s := range b.Seeds {
		if twin := l.run(s.Run); !bytes.Equal(mustEncode(twin.Amendments), mustEncode(b.Amendments)) {
			twin.Amendments = b.Amendments
			l.changed(twin, c)
		}
	}
}

// ownerOf returns the run for which a twin computes a seed, or nil. Format 3 could delete that and leave the twin.
func (l *Ledger) ownerOf(twin *runRecord) *runRecord {
	if owner := l.peek(twin.SeedOf); owner != nil && owner.Created <= twin.Created {
		return owner
	}
	return nil
}

// twin returns the run that computes one of a run's other seeds, opened or amended to have its inputs.
func (l *Ledger) twin(b *runRecord, s OtherSeed, c Command) *runRecord {
	outline := Outline{Inputs: b.Inputs, Resolvers: b.Resolvers, Users: s.Users, Basis: b.Basis, Phases: s.Phases}
	outline.Seed = s.Seed
	twin := l.run(s.Run)
	switch {
	case twin == nil:
		c.Run = s.Run
		twin = l.open(c, Register{Outline: outline, Background: true})
		twin.SeedOf, twin.Parent = b.Name, b.Name
		twin.Forecasts = true
		twin.append(c.At, Entry{Kind: KindRegister, Actor: c.Actor, Parent: b.Name, ParentHead: b.Head})
	case twin.Inputs != outline.Inputs:
		twin.changeInputs(c, outline, Entry{Kind: KindAmend, Actor: c.Actor, Parent: b.Name, ParentHead: b.Head})
	default:
		return twin
	}
	l.changed(twin, c)
	return twin
}

// enterSeed takes the reports of one of the other seeds. Its entry has the worst of those that the gate looks at.
func (b *runRecord) enterSeed(c Command, index int, reported []Phase) {
	b.Seeds = slices.Clone(b.Seeds)
	s := &b.Seeds[index]
	s.Phases = slices.Clone(s.Phases)
	for i, phase := range reported {
		s.Phases[i].Forecast = phase.Latest()
	}
	ahead := s.Phases
	if b.Actual {
		ahead = ahead[b.Saved:]
	}
	worst := ahead[0]
	for _, phase := range ahead {
		if so := worst.Forecast.Decision; so.Worse(phase.Forecast.Decision) != so {
			worst = phase
		}
	}
	b.append(c.At, Entry{Kind: KindSeed, Step: worst.Step, OtherSeed: new(s.Seed), Seal: worst.Forecast})
}
