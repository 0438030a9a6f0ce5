package simulation

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/journal"
)

// A write is one thing that an operator asks for, however many copies of it travel.
type write struct {
	command journal.Command
	// about is the run as the operator read it, unless the write registers one.
	about journal.Run
	// earlier is the same write as a process sent it that has given up.
	earlier *write

	// The audit keeps these.
	tookEffect, answered bool
}

// ask sends a write until the journal answers it. Most say which version their operator had seen.
func (o *operator) ask(about journal.Run, intent string, command journal.Command) {
	command.Actor, command.Key = o.name, o.key
	command.RequestID = o.unique("request")
	command.Attempt = journal.Attempt{Intent: command.Run + " " + intent, Wording: command.Note}
	if o.chance(70) {
		command.Attempt.Since = o.seen
	}
	o.send(&write{command: command, about: about})
}

func (o *operator) send(w *write) {
	serve := func(r *replicaNode, answer func(journal.Run, error)) { r.attempt(w, answer) }
	call(&o.client, serve, func(_ journal.Run, err error) {
		kind := fault.KindOf(err)
		if kind == fault.Unavailable {
			o.after(o.span(time.Second), func() { o.repeat(w) })
			return
		}
		o.cluster.audit.answered(w, err)
		o.holdUp(w)
		if kind == fault.Forbidden {
			o.key = o.unique("key")
		}
		o.rest()
	})
}

// holdUp keeps copies of an answered write on their way, and lets some of those from before arrive.
// They all do once their run has been cancelled or deleted, since a write that changed nothing then would.
func (o *operator) holdUp(w *write) {
	ends := w.command.Cancel || w.command.Delete != nil
	o.cluster.heldUp = slices.DeleteFunc(o.cluster.heldUp, func(late *write) bool {
		arrives := ends && late.command.Run == w.command.Run || o.chance(10)
		if arrives {
			r := pick(o.world, o.cluster.replicas)
			o.post(r.process, 0, func() { r.use(func() { r.attempt(late, func(journal.Run, error) {}) }) })
		}
		return arrives
	})
	if w.earlier != nil {
		o.cluster.heldUp = append(o.cluster.heldUp, w.earlier)
	} else if w.command.Attempt.Since == 0 || o.chance(10) {
		o.cluster.heldUp = append(o.cluster.heldUp, w)
	}
}

// repeat sends a write again, now and then as a new process would: under another id.
func (o *operator) repeat(w *write) {
	if w.command.Attempt.Since != 0 && o.chance(30) {
		w = &write{command: w.command, about: w.about, earlier: w}
		w.command.RequestID = o.unique("request")
	}
	o.send(w)
}

// attempt does as the service does: it passes a refusal on only once the ledger has withdrawn the write.
func (r *replicaNode) attempt(w *write, answer func(journal.Run, error)) {
	read(r, (*journal.Ledger).Version, func(version uint64, err error) {
		if err != nil {
			answer(journal.Run{}, err)
			return
		}
		c := w.command
		if c.Attempt.Since == 0 {
			c.Attempt.Since = version
		}
		// A step or an update is decided on the run as it stands when the copy arrives.
		switch run, err := r.machine.ledger.Run(c.Run); {
		case err == nil && c.Step != nil:
			step := *c.Step
			step.After, c.Step = run.Position(), &step
		case err == nil && isUpdate(c):
			c.Amend = updated(run, c.Note)
		}
		withdrawal := journal.Command{
			Run: c.Run, Key: c.Key, RequestID: c.RequestID, Attempt: c.Attempt, Withdraw: true,
		}
		r.soon(func() {
			r.propose(c, w, func(run journal.Run, refusal error) {
				if refusal == nil || fault.KindOf(refusal) == fault.Unavailable {
					answer(run, refusal)
					return
				}
				r.soon(func() { r.propose(withdrawal, w, answer) })
			})
		})
	})
}

// soon uses the core from one of its own callbacks, which may not call it.
func (r *replicaNode) soon(call func()) { r.after(r.latency(), func() { r.use(call) }) }

// reviewWrite holds a command that has just been applied to what its operator has been told so far.
func (a *audit) reviewWrite(p *proposal, before []journal.Run) {
	c, w := p.command, p.write
	if c.ShutOut != nil && p.outcome.Err == nil {
		a.revoked[c.ShutOut.Keys[0]] = true
		a.note("revoke", "%s", c.ShutOut.Keys[0])
	}
	if errors.Is(p.outcome.Err, journal.ErrForgotten) {
		a.violate("the journal has forgotten %s already", c.RequestID)
	}
	if w == nil {
		return
	}
	if a.revoked[c.Key] {
		a.counts["revoked write"]++
	}
	if w.answered {
		a.counts["late copy"]++
	}
	if heads(before) == heads(must.Have(a.ledger.Runs())) {
		return
	}
	switch {
	case a.revoked[c.Key]:
		a.violate("revocation: %s changed %s with a revoked key", c.Actor, c.Run)
	case w.answered:
		a.violate("final answer: %s changed %s after it was answered", c.RequestID, c.Run)
	case w.tookEffect:
		a.violate("final answer: %s changed %s twice", c.RequestID, c.Run)
	case w.command.Attempt.Since != 0 && w.about.Name != "" && !holds(before, w.about):
		a.violate("identity: %s was meant for an earlier run named %s", c.RequestID, w.about.Name)
	}
	w.tookEffect = true
}

// heads tells the states of a journal apart by their runs' histories.
func heads(runs []journal.Run) (text string) {
	for _, run := range runs {
		text += fmt.Sprintln(run.Name, run.Head)
	}
	return text
}

// holds goes by the time of registration, so as not to rely on the ledger's own way of telling runs apart.
func holds(runs []journal.Run, wanted journal.Run) bool {
	for _, run := range runs {
		if run.Name == wanted.Name && run.CreatedAt.Equal(wanted.CreatedAt) {
			return true
		}
	}
	return false
}

// answered takes the answer that an operator has got. It is final for the copies of earlier processes too.
func (a *audit) answered(w *write, err error) {
	if err != nil && w.tookEffect {
		a.violate("final answer: %s was saved, and refused with: %v", w.command.RequestID, err)
	}
	if w.about.Actual && w.command.Step != nil {
		a.reviewNote(w.command, err)
	}
	if w.about.Actual && err == nil {
		a.reviewAcknowledged(w.command)
	}
	for ; w != nil; w = w.earlier {
		w.answered = true
	}
}

// reviewNote demands that a real step, once acknowledged, is in the record in its operator's words.
func (a *audit) reviewNote(c journal.Command, err error) {
	history, _ := a.ledger.History(c.Run) // Such a record is never deleted.
	for _, e := range history.Entries {
		switch {
		case e.Kind != journal.KindStep || e.Step != c.Step.ID || e.Note == c.Note:
		case err == nil:
			a.violate("lost note: %s of %s was acknowledged with %q, and has %q", e.Step, c.Run, c.Note, e.Note)
		default:
			a.counts["other note"]++
		}
	}
}
