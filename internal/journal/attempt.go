package journal

import (
	"context"
	"slices"

	"halvard.example/rollcall/internal/base/fault"
)

// An Attempt ties a command to the other copies of the same write.
//
// An operator who gets no answer asks again, perhaps from another process and so under another
// request id, while the first copy is still on its way. Whatever answer the repeat gets must hold
// for that copy too. So each write says what it asks for, and which version of the journal its
// sender had seen. Every answer raises the version, so an attempt that was begun after it has a higher one.
type Attempt struct {
	// Intent is the same for all copies of a write: a hash of what it asks for.
	Intent string `json:"intent"`
	// Since is the journal's version when the attempt began.
	Since uint64 `json:"since"`
	// Wording is a hash of the note and reason, which a repeat may change. It is empty without them.
	Wording string `json:"wording,omitempty"`
}

// An answer is what has become of the attempts with one intent.
type answer struct {
	// Done is the version at which one was last carried out, for Run and with Wording.
	Done    uint64 `json:"done,omitempty"`
	Run     string `json:"run,omitempty"`
	Wording string `json:"wording,omitempty"`
	// Reworded has the Done of each wording of a finding, or a real rollover's write, that another has followed.
	Reworded map[string]uint64 `json:"reworded,omitempty"`
	// Of is the write's subject, and Gone has the last Done for each deleted run that had this name.
	Of   string   `json:"of,omitempty"`
	Gone []uint64 `json:"gone,omitempty"`
	// Refused is the Since of the latest that was withdrawn.
	Refused uint64 `json:"refused,omitempty"`
	// Bystanders has that for each planner who had no right to the run, and so settles only their own copies.
	Bystanders map[string]uint64 `json:"bystanders,omitempty"`
	// Version is that of the journal when this last changed.
	Version uint64 `json:"version"`
}

// ErrWithdrawn says that a request has not taken effect and never will.
var ErrWithdrawn = fault.Refusedf("the request, or a repeat of it, has been refused or withdrawn").
	WithCode("withdrawn").WithFix("ask again, with a new request id")

type attemptKey struct{}

// WithAttempt returns a context whose writes to a Store are part of the attempt.
func WithAttempt(ctx context.Context, attempt Attempt) context.Context {
	return context.WithValue(ctx, attemptKey{}, attempt)
}

func attemptOf(ctx context.Context) Attempt {
	attempt, _ := ctx.Value(attemptKey{}).(Attempt)
	return attempt
}

// formatWordedLooks keeps the note of each of two equal looks that are sent at once.
const formatWordedLooks = 6

// mayAddWords reports whether a write can have a second entry, to keep other words. A step or a correction cannot.
func (c Command) mayAddWords() bool {
	if c.Watched != nil && c.Format >= formatWordedLooks {
		return true
	}
	amends := c.Amend != nil && c.Amend.Corrects == nil
	return c.Format >= formatKeptWords && (c.Register != nil || c.Observe != nil || amends)
}

// overtaken gives a command the answer of any copy that was answered while it was on its way. So no write acts twice,
// none acts after a copy was refused, and no success hides that a real rollover has lost the command's words.
func (l *Ledger) overtaken(c Command) (outcome Outcome, ok bool) {
	a, known := l.answers[c.Attempt.Intent]
	if c.Format >= formatSubjects && a.Of == "" && !c.Withdraw { // The answers of earlier formats name no subject.
		a.Of = c.subject()
	}
	a.Done = l.doneToSameRun(a, c.Attempt.Since)
	done, own := known && a.Done > c.Attempt.Since, c.mayAddWords()
	adds := done && own && l.bringsWords(c, a)
	switch {
	case done && !own && l.losesWording(c, a):
		l.remember(c, withdrawn)
		if c.Withdraw {
			if c.Format >= formatKeptWords && a.Refused < c.Attempt.Since {
				l.answered(c) // Otherwise an earlier copy could still add its words.
			}
			return Outcome{Err: ErrWithdrawn}, true
		}
		return Outcome{Err: fault.Refusedf("the same has just been saved in run %s with another note or reason", a.Run).
			WithFix("see `rollcall journal`")}, true
	case done && !adds:
		l.keepReceipt(c, a.Run, a.Done-1)
		return Outcome{Run: l.stateSince(a.Run, a.Done-1)}, true
	case known && max(a.Refused, a.Bystanders[c.Actor]) >= c.Attempt.Since:
		l.remember(c, withdrawn)
		return Outcome{Err: ErrWithdrawn}, true
	case adds && l.isBystander(c, a.Run):
		return Outcome{Err: refusePlanner("add to run " + a.Run)}, true
	case adds:
		return l.addWords(l.run(a.Run), c), true
	}
	return Outcome{}, false
}

// addWords keeps the words of an overtaken copy. It does nothing else, since that could undo a later write.
func (l *Ledger) addWords(b *runRecord, c Command) Outcome {
	switch {
	case b.Alarm != "":
		return Outcome{Err: b.Stopped()}
	case c.Observe != nil:
		b.append(c.At, c.wordedFinding())
		b.noteEcho(len(b.Entries))
	case c.Register != nil:
		b.append(c.At, b.wordedTarget(c))
	case c.Watched != nil:
		b.append(c.At, Entry{Kind: KindWatch, Actor: c.Actor, Note: c.Note, Watch: c.Watched.Looks})
	default:
		b.append(c.At, c.wordedAmendment())
	}
	l.changed(b, c)
	l.answered(c)
	return Outcome{Run: b.state()}
}

// losesWording reports whether the record of a real rollover holds the same write in other words.
// In a rehearsal, a note is only a remark.
func (l *Ledger) losesWording(c Command, a answer) bool {
	b := l.run(a.Run)
	return b != nil && b.Actual && a.lacksWords(c)
}

// lacksWords reports whether an overtaken command has words with which no copy was carried out since it began.
func (a answer) lacksWords(c Command) bool {
	saved := c.Attempt.Wording == a.Wording ||
		c.Format >= formatKeptWords && a.Reworded[c.Attempt.Wording] > c.Attempt.Since
	return c.Attempt.Wording != "" && !saved
}

// bringsWords reports whether a finding, or another write to a real rollover, has words that its run does not hold yet.
func (l *Ledger) bringsWords(c Command, a answer) bool {
	b := l.run(a.Run)
	if b == nil || b.Created >= a.Done || !a.lacksWords(c) {
		return false
	}
	switch {
	case c.Observe != nil:
		return !slices.ContainsFunc(b.Entries, c.wordedFinding().sameWordedFinding) && !b.hasLog(c)
	case c.Register != nil, c.Watched != nil:
		return b.Actual && !b.hasWords(c.Note, "")
	}
	return b.Actual && !b.hasWords(c.Note, c.Amend.Reason)
}

// answered notes that an attempt was carried out or withdrawn.
func (l *Ledger) answered(c Command) {
	if c.Attempt.Intent == "" {
		return
	}
	a := l.answers[c.Attempt.Intent]
	switch since := min(c.Attempt.Since, l.version); {
	case c.Withdraw && l.isBystander(c, c.Run):
		a.Bystanders = with(a.Bystanders, c.Actor, max(since, a.Bystanders[c.Actor]))
	case c.Withdraw:
		a.Refused = since
	default:
		a.Reworded = l.reworded(c, a)
		if c.Format >= formatSubjects {
			a.Gone, a.Of = l.gone(a), c.subject()
		}
		a.Done, a.Run = l.version+1, c.Run
		a.Wording = c.Attempt.Wording
	}
	l.version++
	a.Version = l.version
	l.answers[c.Attempt.Intent], l.dirty[answerPrefix+c.Attempt.Intent] = a, true
}

// reworded returns an answer's Reworded for when the command has been carried out.
func (l *Ledger) reworded(c Command, a answer) map[string]uint64 {
	if c.Format < formatKeptWords || a.Wording == "" || a.Wording == c.Attempt.Wording {
		return a.Reworded
	}
	if b := l.run(a.Run); b == nil || !b.Actual && c.Observe == nil {
		return a.Reworded
	}
	return with(a.Reworded, a.Wording, a.Done)
}

// Version returns a number that rises whenever a run changes or a request is answered.
func (l *Ledger) Version() uint64 {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.version
}
