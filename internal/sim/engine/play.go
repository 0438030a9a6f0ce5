package engine

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"slices"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/varint"
	"halvard.example/rollcall/internal/sim/census"
	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/internal/sim/play"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/report"
)

// A Play is one lottery of a job: all that determines it, and how far it has come. Any process can take it on from
// there, and comes to the same end. Nobody changes one.
type Play struct {
	Lottery load.Lottery
	// ShortFrom holds from when a site may be short, in the past and in each phase that is to be played.
	ShortFrom []int64
	// Unsure is the census's, or nil. A closer look at it costs less than a cast.
	Unsure []census.View
	Terms  load.Terms
	// Hopeless is the first phase that is known to be no go. From there on, the budget ends the play.
	Hopeless int
	// Cramped has it do without all the memory that only makes it quicker.
	Cramped bool
	// Presumes has it tell at once when it has Settled.
	Presumes bool
	// Accompanied is set for the records' play if further lotteries begin together with it.
	Accompanied bool
	// Legs holds the phases so far. Only the last can be unfinished.
	Legs []leg
	// Settled is set, while it goes on, if it has dropped queries and seems to be done with that.
	Settled bool
	// Trail, unless nil, spares the next phase some work. Stretches holds what a Conduct has played, once that is over.
	Trail     *trail
	Stretches []stretch
}

// A leg is how a lottery went in one phase. The first takes in the past.
type leg struct {
	Shares Shares
	// Played is nil if the play did not reach the phase, or had no need to.
	Played *playedPhase
	// Until is where the play stands or has ended within the phase, or else keyset.Never.
	Until int64
	// Next is how it goes on. It is nil if the budget has ended it.
	Next *midway
	// Hopeless is set if the phase was so.
	Hopeless bool
}

type playedPhase struct {
	Sites []report.Site
	// Events is the play's so far, and Dropped is set once any query has been.
	Events  int64
	Dropped bool
}

func (p *playedPhase) dropped() bool { return p != nil && p.Dropped }

func (p *playedPhase) events() int64 {
	if p == nil {
		return 0
	}
	return p.Events
}

// midway is how a lottery stands in a phase, or the past. Play is nil if none is going on.
type midway struct {
	Phase  int
	Budget int64
	Play   *play.Saved
	// Resting is set if the play has no troupes, and should first look for a calm. It looks for none before NextLook.
	Resting  bool
	NextLook int64
}

func (p *Play) phases() int { return len(p.ShortFrom) - 1 }

// finished counts the phases whose outcome is known.
func (p *Play) finished() int {
	if len(p.Legs) == 0 {
		return 0
	}
	if next := p.Legs[len(p.Legs)-1].Next; next != nil {
		return max(next.Phase, 0)
	}
	return p.phases()
}

// Key returns the hash of what determines the play of a job, however far it has come.
func (p *Play) Key() Key {
	return sha256.Sum256(must.Have(json.Marshal([]any{p.Lottery, p.ShortFrom, p.Unsure, p.Terms, p.Hopeless})))
}

// String names the play, for logs.
func (p *Play) String() string { return fmt.Sprint("lottery ", p.Lottery.Number) }

// MarshalBinary encodes the play for a process of the same Version. Nearly all of it is the legs' shares, which follow
// the rest as they are.
func (p *Play) MarshalBinary() ([]byte, error) {
	rest, shares := *p, make([][]byte, len(p.Legs))
	rest.Legs = slices.Clone(p.Legs)
	for i, leg := range p.Legs {
		shares[i], rest.Legs[i].Shares = leg.Shares, nil
	}
	text, err := json.Marshal(&rest)
	return withFields(appendField(nil, text), shares), err
}

// UnmarshalBinary reads what MarshalBinary wrote.
func (p *Play) UnmarshalBinary(data []byte) error {
	in := varint.Reader[[]byte]{Rest: data}
	if err := json.Unmarshal(in.Take(int64(in.Uint())), p); err != nil {
		return err
	}
	for i := range p.Legs {
		p.Legs[i].Shares = slices.Clone(in.Take(int64(in.Uint())))
	}
	if !in.Done() {
		return errDamaged
	}
	return nil
}

// An Audience follows a play. Either function may be nil.
type Audience struct {
	// Tell is given the play as it stands, now and then.
	Tell func(*Play)
	// Progress is often told the share of it that is done.
	Progress func(share float64)
}

// Conduct takes a play on in this process, and returns it as it stands at its end. It adds up the load, and corrects
// the shares. Any process may do that for another's rehearsal, so it uses only the fields that it copies.
func (r *Rehearsal) Conduct(ctx context.Context, p *Play, audience Audience) (*Play, error) {
	h := holding{
		Rehearsal: &Rehearsal{
			Job: r.Job, Round: r.Round, Cast: r.Cast, Threads: r.Threads, Beside: r.Beside, Due: r.Due,
		},
		order: p, audience: audience, legs: slices.Clone(p.Legs[:min(p.finished(), len(p.Legs))]),
	}
	if p.finished() == p.phases() {
		return p, nil
	}
	return h.run(ctx)
}

// held is the outcome of a play, as if it ended where it stands. Its lists are indexed by phase.
type held struct {
	Shares []Shares
	// Until is when it ended short of its last phase's end, or keyset.Never.
	Until  int64
	Played []*playedPhase
}

// upTo leaves out all but so many phases.
func (h held) upTo(phases int) held { return held{h.Shares[:phases], h.Until, h.Played[:phases]} }

func (j *Job) outcome(p *Play) held {
	h := held{Until: keyset.Never, Played: make([]*playedPhase, p.phases())}
	for phase, leg := range p.Legs {
		h.Shares = append(h.Shares, leg.Shares)
		h.Until, h.Played[phase] = leg.Until, leg.Played
	}
	unplayed := load.NewShares(j.schedule)
	unplayed.Crowds = p.Terms.Crowds
	for phase := len(p.Legs); phase < p.phases(); phase++ {
		h.Shares = append(h.Shares, unplayed.Encode(phase, h.Until))
	}
	return h
}
