package simulation

import (
	"fmt"
	"slices"
	"time"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/journal"
)

const firstPlan = "publish@1,switch@2,revoke!@3,remove@4,destroy!@5"

// operator reads the runs, thinks for a moment, and acts on what it read, which may be stale by then.
// All operators work on the newest runs, so they race each other.
type operator struct {
	client
}

func newOperator(c *cluster, name string) *operator {
	o := &operator{client{cluster: c}}
	o.process = c.newProcess(name, o.rest)
	return o
}

func (o *operator) rest() { o.after(o.span(time.Second), o.look) }

func (o *operator) look() {
	o.place = o.random.IntN(len(o.cluster.replicas))
	o.runs(func(runs []journal.Run, err error) {
		if err != nil {
			o.rest()
			return
		}
		o.after(o.span(200*time.Millisecond), func() { o.decide(runs) })
	})
}

func (o *operator) decide(runs []journal.Run) {
	for _, run := range runs {
		if c := pick(o.world, o.cluster.coordinators); run.Pending() && o.chance(50) {
			o.post(c.process, func() {
				c.lead.Await(run.Name)
				c.act()
			})
		}
	}
	open := slices.DeleteFunc(slices.Clone(runs), func(r journal.Run) bool { return r.Saved == len(r.Phases)-1 && r.Halted == "" })
	switch {
	case len(runs) == 0 || len(open) == 0 && !o.cluster.finishing:
		o.register()
	case len(open) == 0:
		o.rest()
	case o.cluster.finishing, open[len(open)-1].Halted != "":
		o.rehearseToEnd(pick(o.world, open))
	default:
		actions := []func(journal.Run){o.step, o.step, o.step, o.step, o.amend, o.amend, o.amend}
		if len(open) < 3 {
			actions = append(actions, o.branch)
		}
		if o.chance(20) {
			actions = append(actions, o.rehearseToEnd)
		}
		if o.chance(30) {
			actions = append(actions, o.cancel, o.delete)
		}
		if run := open[max(0, len(open)-1-o.random.IntN(2))]; run.Saved+1 < len(run.Phases) {
			pick(o.world, actions)(run)
		} else {
			o.rehearseToEnd(run)
		}
	}
}

// submit repeats a command until the journal answers it.
func (o *operator) submit(command journal.Command) {
	command.Actor = o.name
	o.write(command, func(_ journal.Run, err error) {
		if fault.KindOf(err) == fault.Unavailable {
			o.after(o.span(time.Second), func() { o.submit(command) })
		} else {
			o.rest()
		}
	})
}

// upload saves a new population before the command that names it.
func (o *operator) upload(population string, command journal.Command) {
	o.putBlob([]byte(population), func(_ any, err error) {
		if err != nil {
			o.rest()
		} else {
			o.submit(command)
		}
	})
}

func (o *operator) unique(kind string) string {
	o.cluster.serial++
	return fmt.Sprint(kind, "-", o.cluster.serial)
}

func (o *operator) register() {
	in := journal.Inputs{Plan: firstPlan, Population: o.unique("population"), Seed: o.random.Uint64N(3), Model: modelVersion}
	request := journal.Register{Outline: outline(in), Target: o.random.IntN(3), Background: o.chance(20)}
	o.upload(in.Population, journal.Command{Run: o.unique("run"), Register: &request})
}

func (o *operator) rehearseToEnd(run journal.Run) {
	request := journal.Register{Outline: outline(run.Inputs), Target: len(run.Phases) - 1}
	o.submit(journal.Command{Run: run.Name, Register: &request})
}

func (o *operator) cancel(run journal.Run) {
	o.submit(journal.Command{Run: run.Name, RequestID: o.unique("request"), Cancel: true})
}

func (o *operator) delete(run journal.Run) {
	o.submit(journal.Command{Run: run.Name, RequestID: o.unique("request"), Delete: &journal.Delete{Runs: []string{run.Name}}})
}

// step does not wait for a complete report, and now and then asks for a step that is not next.
func (o *operator) step(run journal.Run) {
	phase := run.Phases[run.Saved+1]
	if o.chance(10) {
		phase = pick(o.world, run.Phases)
	}
	o.submit(journal.Command{Run: run.Name, Step: &journal.Step{ID: phase.Step, After: run.Position()}})
}

func (o *operator) amend(run journal.Run) {
	in := run.Inputs
	if o.chance(25) {
		in.Population = o.unique("population")
	} else {
		in.Plan = o.rewrite(planOf(in), run.Saved).String()
	}
	request := journal.Amend{Outline: outline(in), After: run.Position()}
	o.upload(in.Population, journal.Command{Run: run.Name, RequestID: o.unique("request"), Amend: &request})
}

func (o *operator) branch(run journal.Run) {
	in, shared := run.Inputs, o.random.IntN(run.Saved+2) // perhaps one more than is saved
	shared = min(shared, len(planOf(in))-1)
	in.Plan = o.rewrite(planOf(in), shared).String()
	request := journal.Branch{
		Register: journal.Register{Outline: outline(in)}, Parent: run.Name, ParentInputs: run.Inputs, Shared: shared,
	}
	o.submit(journal.Command{Run: o.unique("run"), Branch: &request})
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
