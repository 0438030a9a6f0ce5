package remedy

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/study/analysis"
	"halvard.example/rollcall/report"
)

// An Option is a change, what it costs and how its rehearsal came out.
type Option struct {
	Lever Lever `json:"lever,omitempty"`
	// Folder is where its Files belong, within the output.
	Folder string `json:"folder,omitempty"`
	Files  []File `json:"files,omitempty"`
	// Summary gives the cost in one sentence.
	Summary string `json:"summary"`

	// Owners must do the Asks that name them. Each comes with its resolvers that are in trouble in the run.
	Owners []Owner `json:"owners"`
	Asks   []Ask   `json:"asks"`
	Moves  []Move  `json:"moves"`
	// SpreadSeconds is the time over which the Owners are asked to spread their restarts, if they are.
	SpreadSeconds int64 `json:"spread_seconds,omitempty"`
	// Checkpoint is a step to add, which ends a phase that can no longer be a go.
	Checkpoint *Checkpoint `json:"checkpoint,omitempty"`
	// End is the plan's new end, if that moves farther than any step.
	End time.Time `json:"end,omitzero"`
	// Days is the farthest that any step moves.
	Days     int64      `json:"days"`
	Capacity []Addition `json:"capacity"`
	// CapacityFrom is when that must be in place, unless from the plan's start.
	CapacityFrom time.Time `json:"capacity_from,omitzero"`

	// Decision, Reason and Margin are those of its rehearsal. The margin is in users.
	Decision report.Decision `json:"decision"`
	Reason   string          `json:"reason"`
	Margin   int64           `json:"margin"`
	// Promised is set if it rests on mends: its own Asks, or those that the population had.
	Promised bool `json:"promised,omitempty"`
	// Goes counts the OtherSeeds with which it is a go too.
	Goes       int `json:"seeds_go"`
	OtherSeeds int `json:"other_seeds"`
	// SeedsWithRoom stands in for both where those seeds were too dear to play. It counts the ones, of ten, whose
	// margins against a root that drops nothing cover what overload takes on the run's own.
	SeedsWithRoom int `json:"seeds_with_room,omitempty"`
	// Rough is set if the search ran out of rehearsals, so that a little less may do.
	Rough bool `json:"rough"`
	// Overdue is for whoever shows the option to fill in from [Result.Overdue], since it depends on the day.
	Overdue string `json:"overdue,omitempty"`

	trial   *trial
	letters *analysis.Letters
}

// An Owner is somebody to write to. Resolvers without an owner go by the name of their group.
type Owner struct {
	Name string `json:"owner"`
	analysis.Tally
}

// An Ask is one thing that some owners must do.
type Ask struct {
	What string `json:"what"`
	// By is the start of the last day on which they may, in UTC.
	By time.Time `json:"by"`
	// Owners is sorted.
	Owners []string `json:"owners"`
}

// AsksOf returns what an option asks of one owner. In a study kept by an earlier release, every ask is for all.
func (o *Option) AsksOf(owner string) []Ask {
	return slices.DeleteFunc(slices.Clone(o.Asks), func(a Ask) bool {
		_, asked := slices.BinarySearch(a.Owners, owner)
		return !asked && a.Owners != nil
	})
}

// A Checkpoint is a step that changes nothing.
type Checkpoint struct {
	Step string    `json:"step"`
	At   time.Time `json:"at"`
}

// A Move is a step's new date.
type Move struct {
	Step string    `json:"step"`
	From time.Time `json:"from"`
	To   time.Time `json:"to"`
	Days int64     `json:"days"`
}

// An Addition is a site's new capacity for one transport, in queries a second.
type Addition struct {
	Site      string `json:"site"`
	Transport string `json:"transport"`
	From      int64  `json:"from"`
	To        int64  `json:"to"`
}

// describe says how a trial differs from the run.
func (s *search) describe(ctx context.Context, t *trial) (*Option, error) {
	o := &Option{Owners: []Owner{}, Asks: []Ask{}, Moves: []Move{}, Capacity: []Addition{}, trial: t}
	o.Decision = t.own.Decision
	o.Reason = t.own.Reason
	o.Promised = t.own.Promised
	o.Margin = s.margin(t.own)
	owners, err := s.listOwners(ctx, s.base, t.owners, func(t *trial) (map[string]analysis.Tally, error) {
		return s.ownersInTrouble(ctx, t)
	})
	if len(owners) > 0 {
		o.Owners, o.Asks = owners, s.asks(t.change)
		o.SpreadSeconds = t.assignments()[0].over
	}
	for _, step := range t.plan.Steps {
		if i := s.planned.StepIndex(step.ID); i < 0 {
			o.Checkpoint = &Checkpoint{step.ID, s.plan.Time(step.At)}
		} else if was := s.planned.Steps[i].At; step.At != was {
			days := (step.At - was) / input.Day
			o.Moves = append(o.Moves, Move{step.ID, s.plan.Time(was), s.plan.Time(step.At), days})
			o.Days = max(o.Days, days, -days)
		}
	}
	if t.plan.End > s.planned.End+o.Days*input.Day {
		o.End = s.plan.Time(t.plan.End)
	}
	for _, l := range lanesOf(s.plan) {
		was := s.lowest(s.plan, l)
		if is := s.lowest(t.plan, l); is > was {
			o.Capacity = append(o.Capacity, Addition{s.plan.Sites[l.site].Name, pick(l, "UDP", "TCP"), was, is})
		}
	}
	if len(o.Capacity) > 0 && s.capacityFrom() > 0 {
		o.CapacityFrom = s.plan.Time(s.capacityFrom())
	}
	o.Summary = o.summarise()
	return o, err
}

func (o *Option) summarise() string {
	var parts []string
	if o.SpreadSeconds > 0 {
		parts = append(parts, fmt.Sprintf("spread the restarts of %s over %s",
			display.Plural(len(o.Owners), "owner"), display.Duration(o.SpreadSeconds)))
	} else if len(o.Asks) > 0 {
		parts = append(parts, fmt.Sprintf("fix the resolvers of %s by %s",
			display.Plural(len(o.Owners), "owner"), display.Time(o.Asks[0].By)))
	}
	if c := o.Checkpoint; c != nil {
		parts = append(parts, fmt.Sprintf("take a checkpoint, %s, on %s", c.Step, display.Time(c.At)))
	}
	for i, m := range o.Moves {
		if i > 0 && o.Moves[i-1].Days == m.Days {
			continue
		}
		steps, way := m.Step, "later"
		if i+1 < len(o.Moves) && o.Moves[i+1].Days == m.Days {
			steps += " and what follows"
		}
		if m.Days < 0 {
			way = "earlier"
		}
		parts = append(parts, fmt.Sprintf("take %s %s %s", steps, display.Plural(max(m.Days, -m.Days), "day"), way))
	}
	if !o.End.IsZero() {
		parts = append(parts, "let the plan run until "+display.Time(o.End))
	}
	var added int64
	sites := map[string]bool{}
	for _, a := range o.Capacity {
		added, sites[a.Site] = added+a.To-a.From, true
	}
	if added > 0 {
		parts = append(parts, fmt.Sprintf("add %s a second to the capacity of %s",
			display.Count(added), display.Plural(len(sites), "site")))
		if !o.CapacityFrom.IsZero() {
			parts[len(parts)-1] += " from " + display.Time(o.CapacityFrom)
		}
	}
	sentence := strings.Join(parts, ", and ")
	if sentence == "" {
		return "Change nothing."
	}
	return strings.ToUpper(sentence[:1]) + sentence[1:] + "."
}
