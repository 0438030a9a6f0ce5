package simulation

import (
	"fmt"
	"slices"
	"time"

	"halvard.example/rollcall/internal/journal"
)

const (
	firstPlan = "publish@1,switch@2,revoke!@3,remove@4,destroy!@5"
	// realPlan is for records of real rollovers, whose steps the operators race with different notes.
	realPlan = "publish@1,review@2,switch@3,revoke!@4"
)

// operator reads the runs, thinks for a moment, and acts on what it read, which may be stale by then.
// All operators work on the newest runs, so they race each other.
type operator struct {
	client
	key string
	// seen is the version of the journal that it last read.
	seen uint64
}

func newOperator(c *cluster, name string) *operator {
	o := &operator{client: client{cluster: c}, key: name}
	o.process = c.newProcess(name, o.rest)
	return o
}

func (o *operator) rest() { o.after(o.span(time.Second), o.look) }

func (o *operator) look() {
	o.place = o.random.IntN(len(o.cluster.replicas))
	o.runs(func(all journal.Changes, err error) {
		if err != nil {
			o.rest()
			return
		}
		o.seen = all.Version
		o.after(o.span(200*time.Millisecond), func() { o.decide(all.Runs) })
	})
}

func (o *operator) decide(runs []journal.Run) {
	for _, run := range runs {
		if c := pick(o.world, o.cluster.coordinators); run.Pending() && o.chance(50) {
			o.post(c.process, 0, func() {
				c.lead.Await(run.Name)
				c.act()
			})
		}
	}
	open := slices.DeleteFunc(slices.Clone(runs), func(r journal.Run) bool {
		return r.SeedOf != "" || r.Saved == len(r.Phases)-1 && r.Halted == ""
	})
	switch {
	case !o.cluster.finishing && o.chance(3):
		o.revoke(pick(o.world, o.cluster.operators))
	case !o.cluster.finishing && len(o.cluster.deleted) > 0:
		o.reuseName()
	case len(runs) == 0 || len(open) == 0 && !o.cluster.finishing:
		o.register()
	case len(open) == 0:
		o.rest()
	case open[len(open)-1].Actual && !o.cluster.finishing && o.chance(50):
		pick(o.world, []func(journal.Run){o.correct, o.observe, o.update})(open[len(open)-1])
	case open[len(open)-1].Actual:
		o.perform(open[len(open)-1])
	case o.cluster.finishing, open[len(open)-1].Halted != "":
		o.rehearseToEnd(pick(o.world, open))
	default:
		actions := []func(journal.Run){o.step, o.step, o.step, o.step, o.amend, o.amend, o.amend, o.update}
		if len(open) < 3 {
			actions = append(actions, o.branch)
		}
		if o.chance(20) {
			actions = append(actions, o.rehearseToEnd)
		}
		if o.chance(30) {
			actions = append(actions, o.cancel, o.delete)
		}
		if run := open[max(0, len(open)-1-o.random.IntN(2))]; run.Saved+1 < len(run.Phases) && !run.Actual {
			pick(o.world, actions)(run)
		} else {
			o.rehearseToEnd(run)
		}
	}
}

// upload saves a new population before the write that names it.
func (o *operator) upload(population string, then func()) {
	o.putBlob([]byte(population), func(_ any, err error) {
		if err != nil {
			o.rest()
		} else {
			then()
		}
	})
}

func (o *operator) unique(kind string) string {
	o.cluster.serial++
	return fmt.Sprint(kind, "-", o.cluster.serial)
}

func (o *operator) register() {
	in := journal.Inputs{
		Plan: firstPlan, Population: o.unique("population"), Seed: o.random.Uint64N(3), Model: modelVersion,
	}
	seeds := pick(o.world, [][]uint64{nil, nil, nil, {3}, {3, 4}})
	request := journal.Register{Outline: outline(in, seeds...), Target: o.random.IntN(3), Background: o.chance(20)}
	if o.chance(25) {
		in.Plan = realPlan
		request = journal.Register{Outline: outline(in, seeds...), Actual: true}
	}
	command := journal.Command{Run: o.unique("run"), Register: &request}
	o.upload(in.Population, func() { o.ask(journal.Run{}, "register", command) })
}

// reuseName registers the twin of a deleted run, to which that run's late writes would apply.
func (o *operator) reuseName() {
	run := o.cluster.deleted[0]
	o.cluster.deleted = o.cluster.deleted[1:]
	target := max(0, run.Saved-o.random.IntN(2))
	request := journal.Register{Outline: outline(run.Inputs, run.OtherSeeds()...), Target: target}
	o.ask(journal.Run{}, "register anew", journal.Command{Run: run.Name, Register: &request})
}

func (o *operator) rehearseToEnd(run journal.Run) {
	if run.Actual {
		o.perform(run)
		return
	}
	request := journal.Register{Outline: outline(run.Inputs, run.OtherSeeds()...), Target: len(run.Phases) - 1}
	o.ask(journal.Run{}, fmt.Sprint("rehearse ", run.Inputs), journal.Command{Run: run.Name, Register: &request})
}

func (o *operator) cancel(run journal.Run) {
	o.ask(run, "cancel", journal.Command{Run: run.Name, Cancel: true, CancelAlso: twinsOf(run)})
}

func (o *operator) delete(run journal.Run) {
	if o.chance(70) {
		o.cluster.deleted = append(o.cluster.deleted, run)
	}
	request := journal.Delete{Runs: append(twinsOf(run), run.Name)}
	// Each population stands for an inventory of one chunk.
	theirs, others := o.cluster.audit.ledger.Populations(request.Runs)
	for _, population := range theirs {
		if !slices.Contains(others, population) {
			request.Chunks, request.Kept = append(request.Chunks, journal.Hash([]byte(population))), others
		}
	}
	o.ask(run, "delete", journal.Command{Run: run.Name, Delete: &request})
}

func twinsOf(run journal.Run) (names []string) {
	for _, s := range run.Seeds {
		names = append(names, s.Run)
	}
	return names
}

// revoke shuts out an operator, who gets a new key on hearing of it.
func (o *operator) revoke(member *operator) {
	revoke := journal.ShutOut{Member: member.name, Keys: []string{member.key}}
	o.write(journal.Command{ShutOut: &revoke}, func(journal.Run, error) { o.rest() })
}

// step does not wait for a complete report, and now and then asks for a step that is not next.
func (o *operator) step(run journal.Run) {
	phase := run.Phases[run.Saved+1]
	if o.chance(10) {
		phase = pick(o.world, run.Phases)
	}
	step := journal.Step{ID: phase.Step, After: run.Position()}
	o.ask(run, "step "+step.ID, journal.Command{Run: run.Name, Step: &step})
}

func (o *operator) amend(run journal.Run) {
	in := run.Inputs
	if o.chance(25) {
		in.Population = o.unique("population")
	} else {
		in.Plan = o.rewrite(planOf(in), run.Saved).String()
	}
	request := journal.Amend{Outline: outline(in, run.OtherSeeds()...), After: run.Position()}
	command := journal.Command{Run: run.Name, Amend: &request}
	o.upload(in.Population, func() { o.ask(run, fmt.Sprint("amend ", in), command) })
}

func (o *operator) branch(run journal.Run) {
	in, shared := run.Inputs, o.random.IntN(run.Saved+2) // perhaps one more than is saved
	shared = min(shared, len(planOf(in))-1)
	in.Plan = o.rewrite(planOf(in), shared).String()
	request := journal.Branch{
		Register: journal.Register{Outline: outline(in)}, Parent: run.Name, ParentInputs: run.Inputs, Shared: shared,
	}
	o.ask(run, "branch", journal.Command{Run: o.unique("run"), Branch: &request})
}

// rewrite moves, adds or drops one step after the first few, most often the very next.
func (o *operator) rewrite(p plan, kept int) plan {
	place := kept
	if o.chance(40) {
		place += o.random.IntN(len(p) - kept)
	}
	id, _ := p.step(place + 1)
	timing := pick(o.world, []string{"@", "!@"}) + fmt.Sprint(o.random.IntN(3))
	switch {
	case o.chance(15) && len(p) < 8:
		return slices.Insert(p, place, o.unique("extra")+timing)
	case o.chance(15) && len(p) > kept+1:
		return slices.Delete(p, place, place+1)
	default:
		p[place] = id + timing
		return p
	}
}
