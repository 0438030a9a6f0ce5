package journal

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"time"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/report"
)

// No command of this release follows the rules in this file. They stay so that old logs replay to the same entries.

type setbacks struct {
	// Setbacks holds the phases of a real rollover that were no go on other dates, since its last irreversible step.
	Setbacks []priorDecision `json:"setbacks,omitempty"`
}

type foresight struct {
	// Foreseen is the date of evidence that was entered before that date had come, for steps up to format 3.
	Foreseen time.Time `json:"foreseen,omitzero"`
}

// Formats 4 to 6 have setbacks.
//
// Other dates are exempt, so they could hide a turn: an amendment that comes while the planned dates are a go may be
// what makes other dates one. So a real rollover remembers its setbacks: the phases that have been seen to be no go on
// other dates, in its own plans or in the branches that forecast a step. An amendment that follows a setback is known
// to be needless only on the dates that the run had then. On any others, those phases are at stake. Nothing measures
// how near two calendars are, since moving or renaming some other step would get around that.

func (c Command) notesSetbacks() bool { return c.Format >= formatSetbacks && c.Format < formatRoutine }

// A calendar has the date of each step, in seconds since 1970.
type calendar map[string]int64

func (r Run) calendar() calendar {
	dates := calendar{}
	for _, phase := range r.Phases {
		if !phase.From.IsZero() {
			dates[phase.Step] = phase.From.Unix()
		}
	}
	return dates
}

// datesBefore is the calendar that a run leaves for an outline. Commands up to format 3 gave it none.
func (r Run) datesBefore(outline Outline) calendar {
	if r.Plan == outline.Plan {
		r.Phases = outline.Phases
	}
	return r.calendar()
}

// withPhases adds those phases to a list whose steps it lacks.
func withPhases(list, phases []priorDecision) []priorDecision {
	for _, phase := range phases {
		if !slices.ContainsFunc(list, phase.sameStep) {
			list = append(slices.Clip(list), phase)
		}
	}
	return list
}

// setbacksFrom lists the phases from some one on that are no go. An amended branch may end before that one.
func (b *runRecord) setbacksFrom(from int) (setbacks []priorDecision) {
	decided := b.lastDecided()
	for _, phase := range b.Phases[min(from, len(b.Phases)):] {
		if was := decisionIn(decided, phase.Step); was != "" {
			setbacks = append(setbacks, setback(phase.Step, was, phase.Irreversible))
		}
	}
	return setbacks
}

func setback(step string, was report.Decision, irreversible bool) priorDecision {
	return priorDecision{Step: step, Was: was, Withstood: true, Irreversible: irreversible}
}

func (b *runRecord) noteSetbacks(setbacks ...priorDecision) {
	b.Setbacks = withPhases(b.Setbacks, setbacks)
}

// setbacksFor lists those on which other dates may bring an amendment to bear. That includes the phases which are no go
// now, and which it leaves alone. A later end bears only on the last phase.
func (b *runRecord) setbacksFor(c Command) []priorDecision {
	if c.Format >= formatRoutine {
		return nil
	}
	if c.Format < formatSetbacks || !b.Actual {
		return b.Setbacks
	}
	setbacks, last := withPhases(b.Setbacks, b.setbacksFrom(b.Saved)), b.Phases[len(b.Phases)-1].Step
	if c.Amend.Prolongs {
		return slices.DeleteFunc(slices.Clone(setbacks), func(s priorDecision) bool { return s.Step != last })
	}
	return setbacks
}

// leaveDates comes before a run adopts an outline, which may have other dates.
func (b *runRecord) leaveDates(c Command, outline Outline) {
	moved := !maps.Equal(b.datesBefore(outline), Run{Phases: outline.Phases}.calendar())
	if c.notesSetbacks() && b.Actual && moved {
		b.noteSetbacks(b.setbacksFrom(b.Saved)...)
	}
}

// followForecast tells a real rollover at once what a forecast of its next step shows, as that branch may be deleted.
// No reader can see the difference, so the rollover keeps its version.
func (l *Ledger) followForecast(c Command) {
	s := l.runs[c.Run]
	if s != nil && s.SeedOf != "" {
		s = l.runs[s.SeedOf]
	}
	if !c.notesSetbacks() || s == nil || !s.forecasts() || l.runs[s.Parent] == nil || !l.runs[s.Parent].actual {
		return
	}
	if b, forecast := l.run(s.Parent), l.run(s.Name); b != nil && forecast != nil && forecast.Shared == b.Saved {
		b.noteSetbacks(forecast.setbacksFrom(b.Saved)...)
		l.dirty[runPrefix+b.Name] = true
	}
}

// recallSetbacks comes before a real rollover moves to another model. Commands up to format 3 noted none, so they are
// taken from its reports on other plans since the last irreversible step, and from the forecasts that are left.
func (l *Ledger) recallSetbacks(b *runRecord, c Command) {
	if !c.notesSetbacks() || !b.Actual || c.Amend.Model == b.Model {
		return
	}
	for _, entry := range slices.Backward(b.Entries) {
		phase, kept := b.Find(entry.Step)
		irreversible := kept && b.Phases[phase].Irreversible
		if entry.Kind == KindStep && irreversible {
			break
		}
		noGo := entry.Seal != nil && entry.Seal.Decision != report.Go
		if noGo && entry.Plan != b.Plan && (!kept || phase >= b.Saved) {
			b.noteSetbacks(setback(entry.Step, entry.Seal.Decision, irreversible))
		}
	}
	for _, name := range slices.Sorted(maps.Keys(l.runs)) {
		if s := l.runs[name]; s.Parent == b.Name && s.forecasts() {
			if forecast := l.run(name); forecast != nil && forecast.Shared >= b.LastIrreversible() {
				b.noteSetbacks(forecast.setbacksFrom(forecast.Shared)...)
			}
		}
	}
}

// on returns the amendment as it stands if the run has these dates. A rehearsal has none.
func (u unsettled) on(dates calendar) unsettled {
	if len(dates) > 0 && !maps.Equal(dates, u.Dates) {
		u.AtStake, u.Setbacks = withPhases(u.AtStake, u.Setbacks), nil
	}
	return u
}

// turnedOn lists the phases that a forecast for other dates brings to be at stake, and shows to be a go.
func (u unsettled) turnedOn(forecast Run) []priorDecision {
	added := u.on(forecast.calendar()).AtStake[len(u.AtStake):]
	return slices.DeleteFunc(slices.Clone(added), func(s priorDecision) bool {
		phase, kept := forecast.Find(s.Step)
		return kept && forecast.DecisionOf(phase) != report.Go
	})
}

// forgetRetired follows an irreversible step. An amendment keeps the setbacks that are no go even now.
func (b *runRecord) forgetRetired() {
	still := b.setbacksFrom(b.Saved + 1)
	isOver := func(s priorDecision) bool { return !slices.ContainsFunc(still, s.sameStep) }
	b.reviseUnsettled(func(u *unsettled) { u.Setbacks = slices.DeleteFunc(slices.Clone(u.Setbacks), isOver) })
	b.Setbacks, b.Foreseen = nil, time.Time{}
}

// noteForeseen is the rule up to format 3, which remembered one date for all evidence.
func (b *runRecord) noteForeseen(now time.Time) {
	switch {
	case IsAhead(b.LastObserved, now):
		b.Foreseen = b.LastObserved
	case b.LastObserved.Before(b.Foreseen):
		b.Foreseen = time.Time{}
	}
}

// standingOfFormat3 is the rule of the commands up to that format, which kept one finding for all keys.
func standingOfFormat3(so *report.Signals, next report.Signals) *report.Signals {
	switch {
	case so == nil:
		return &next
	case !so.Lags():
		if next.Day.Before(so.Day) && (!next.Lags() || 2*so.Sources >= next.Sources) {
			return so
		}
		return &next
	}
	unseen := func(key string) bool { return !slices.Contains(next.Keys, key) }
	if next.Day.Before(so.Day) || 2*next.Sources < so.Sources || slices.ContainsFunc(so.Lagging, unseen) {
		return so
	}
	return &next
}

// turnedWith adds to the run's turns those that a step of format 6 has brought along.
func (b *runRecord) turnedWith(helped []string) []string {
	isTurned := func(step string) bool { return slices.Contains(b.Turned, step) }
	return slices.Concat(b.Turned, slices.DeleteFunc(slices.Clone(helped), isTurned))
}

// watchedInFormat5 is the rule up to that format, which kept one look at each subject.
func (b *runRecord) watchedInFormat5(c Command) {
	standing := slices.Clone(b.Watch)
	sameKind := func(x, y report.Departure) bool { return x.Kind == y.Kind }
	for _, look := range c.Watched.Looks {
		i := standing.Of(look.Site)
		if i < 0 {
			i, standing = len(standing), append(standing, report.Look{})
		}
		alike := slices.EqualFunc(look.Departures, standing[i].Departures, sameKind)
		if b.Actual && len(look.Departures) > 0 && !alike {
			b.LastLag = b.Head
		}
		isDrill := IsAhead(look.At, c.At) && !IsAhead(standing[i].At, c.At)
		if look.Replaces(standing[i]) && (!isDrill || len(standing[i].Departures) == 0) {
			standing[i] = look
		}
	}
	b.Watch = standing
}

// dateReceipts takes over the receipts of formats 1 and 2, as if they were all given now.
func (l *Ledger) dateReceipts() {
	for id, r := range l.receipts {
		r.Version = l.version
		l.receipts[id] = r
		l.dirty[requestPrefix+id], l.dirty[receiptPrefix+id] = true, true
	}
}

// These shape the Bloom filter in which format 3 kept forgotten request ids.
const filterBytes, filterProbes = 1 << 20, 7

func filterBits(requestID string) []uint32 {
	sum, bits := sha256.Sum256([]byte(requestID)), make([]uint32, filterProbes)
	for i := range bits {
		bits[i] = binary.BigEndian.Uint32(sum[4*i:]) % (8 * filterBytes)
	}
	return bits
}

func (f *forgotten) add(requestIDs []string) {
	ids := make([]byte, filterBytes)
	copy(ids, f.ids)
	for _, id := range requestIDs {
		for _, bit := range filterBits(id) {
			ids[bit/8] |= 1 << (bit % 8)
		}
	}
	f.ids = ids
}

// filterHolds reports whether that filter has an id, or one like it.
func (f *forgotten) filterHolds(requestID string) bool {
	unset := func(bit uint32) bool { return f.ids[bit/8]&(1<<(bit%8)) == 0 }
	return f.ids != nil && !slices.ContainsFunc(filterBits(requestID), unset)
}

// A Resetting is, in format 6, an amendment that changed how some resolvers behave.
type Resetting struct {
	// From and To are the populations on either side of it.
	From string `json:"from"`
	To   string `json:"to"`
	// List names a blob with the largest of those resolvers, and Users ranks the update among others.
	List  string `json:"list"`
	Users int64  `json:"users"`
}

// Up to format 7, added users and lost ones were each judged alone.

// padded lists the phases of a run, from one on, whose go needs the users that the amendment added.
func (u unsettled) padded(r Run, from int) (phases []priorDecision) {
	needsThem := func(s *Sealed) bool { return s.FewestUsers > *u.UsersBefore }
	for i := from; u.UsersBefore != nil && i < len(r.Phases); i++ {
		if r.DecisionOf(i) == report.Go && slices.ContainsFunc(r.ReportsFor(i), needsThem) {
			phases = append(phases, priorDecision{Step: r.Phases[i].Step, Was: report.Go})
		}
	}
	return phases
}

// LostUsers is a go whose failing and unknown resolvers have lost more Users than its margin.
type LostUsers struct {
	Step  string `json:"step"`
	Users int64  `json:"users"`
	// Largest is the id of the one that has lost the most.
	Largest string `json:"largest"`
}

// obstacle is empty for nil.
func (l *LostUsers) obstacle() string {
	if l == nil {
		return ""
	}
	return fmt.Sprintf("%s may be a go only because amendments took %s from resolvers that fail or are unknown "+
		"(the most from %s)", l.Step, display.Plural(l.Users, "user"), l.Largest)
}

// recallAdded gives some stakes the users that such amendments have added.
func (b *runRecord) recallAdded(stakes *Stakes) {
	for _, u := range b.Unsettled {
		for _, seed := range b.AllSeeds() {
			if u.UsersBefore != nil {
				stakes.Add(seed, max(b.Users-*u.UsersBefore-stakes.Added[seed], 0))
			}
		}
	}
}
