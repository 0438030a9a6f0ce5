package gate

import (
	"cmp"
	"context"
	"slices"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/journal/jobs"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/report"
)

// Other counts of users, limits and ends turn no phase while it is a go, but they make room for bad news that comes
// later. So the gate has one margin, which takes the least favourable of them all at once: each resolver at its most
// users, the total at its fewest, the strictest limits, the latest end, and for a stolen key every end.

// Terms are all that a run has been held to, since a step's reason last answered for easing them.
type Terms struct {
	// Plans begins with the present one.
	Plans []*plan.Plan
	// Stakes has the counts of users. Only a replica knows them, so a command's own margin may be wider.
	Stakes journal.Stakes
	// isCut is set if the run has had a later end, and has changed since. No report then covers the time up to that.
	isCut bool
}

// TermsOf returns a run's, without its Stakes. A rehearsal is held only to its present plan.
func TermsOf(ctx context.Context, s Histories, run journal.Run) (terms Terms, err error) {
	var history journal.History
	if run.Actual {
		history, err = s.Journal(ctx, run.Name)
	}
	hashes := history.PlansSinceReason(run)
	if err == nil {
		terms.Plans, err = jobs.Plans(ctx, s, hashes)
	}
	if err != nil {
		return terms, err
	}
	longest := slices.MaxFunc(terms.Plans, func(a, b *plan.Plan) int { return cmp.Compare(a.End, b.End) })
	if uncut := *terms.Plans[0]; uncut.End < longest.End {
		uncut.End = longest.End
		hash := hashes[slices.Index(terms.Plans, longest)]
		isReport := func(e journal.Entry) bool {
			return e.Plan == hash && e.Population == run.Population && e.Seal != nil
		}
		terms.isCut = uncut.Hash() != longest.Hash() || !slices.ContainsFunc(history.Entries, isReport)
	}
	return terms, nil
}

// Allowed returns how many of some users the strictest limits let fail for good. Without any, that is all.
func (t Terms) Allowed(users int64) int64 {
	return t.strictest(users, func(l *plan.Limits) int64 { return l.UsersFailingPPB })
}

func (t Terms) strictest(users int64, ppb func(*plan.Limits) int64) int64 {
	allowed := users
	for _, p := range t.Plans {
		if p.Limits != nil {
			allowed = min(allowed, (&plan.Limits{UsersFailingPPB: ppb(p.Limits)}).UsersAllowed(users))
		}
	}
	return allowed
}

// A Margin is what a run's forecast leaves on its Terms.
type Margin struct {
	// Allowed is how many users may fail for good. Spare is how many more could, in every go from the current phase on.
	Allowed, Spare int64
	// Stranger is the users of a source that is not registered: those of a mean resolver, at their most.
	Stranger int64
	// Eased is set if the terms are stricter than the run's present inputs.
	Eased bool
	// Thin is set if some go does not stand on them.
	Thin *journal.Thin
	// Narrowed has the seeds on which the terms may bring more resolvers' luck to be at stake than the reports had.
	Narrowed []Narrowing
}

// A Narrowing is that of the seed with some Index.
type Narrowing struct {
	Index int      `json:"index"`
	Falls []string `json:"falls,omitempty"`
	Added bool     `json:"added,omitempty"`
	Rooms []Room   `json:"rooms"`
}

// A Room is the margin of a go, on the terms and as it is Reported.
type Room struct {
	Phase    int   `json:"phase"`
	Spare    int64 `json:"spare"`
	Reported int64 `json:"reported"`
}

// Reports reads those that a run has sealed.
type Reports func(ctx context.Context, hash string) (report.Phase, error)

// Margin weighs a real rollover on all of its Terms. Judged is the run itself, or its forecast for another date.
func (g Gate) Margin(ctx context.Context, run, judged journal.Run, stakes journal.Stakes) (Margin, error) {
	terms, err := TermsOf(ctx, g, run)
	if err != nil {
		return Margin{}, err
	}
	terms.Stakes = stakes
	return terms.weigh(ctx, g.SealedReport, g.Record, judged, run.Saved)
}

// Margin weighs a run for a command, which has no Stakes.
func (t Terms) Margin(ctx context.Context, reports Reports, run journal.Run) (Margin, error) {
	return t.weigh(ctx, reports, nil, run, run.Saved)
}

// weigh needs the record only for the Stakes.
func (t Terms) weigh(
	ctx context.Context, reports Reports, record Record, judged journal.Run, current int,
) (Margin, error) {
	m := Margin{Allowed: t.Allowed(judged.Users), Eased: len(t.Stakes.Falls)+len(t.Stakes.Added) > 0}
	m.Spare, m.Stranger = m.Allowed, max(t.Stakes.MeanUsers, judged.MeanUsers())
	for index, seed := range judged.AllSeeds() {
		w := weighing{Terms: t, reports: reports, run: judged, index: index, users: judged.Users}
		if index > 0 {
			w.users = judged.Seeds[index-1].Users
		}
		w.fewest = max(w.users-t.Stakes.Added[seed], 0)
		m.Allowed = min(m.Allowed, t.Allowed(w.fewest))
		w.losses = losses{record: record, run: judged, index: index, falls: t.Stakes.FallsOn(seed)}
		for phase := current; phase < len(judged.Phases); phase++ {
			if err := w.narrow(ctx, &m, phase); err != nil {
				return m, err
			}
		}
		if w.rooms != nil {
			m.Narrowed = append(m.Narrowed, Narrowing{index, w.losses.falls, w.fewest < w.users, w.rooms})
		}
	}
	m.Spare = max(min(m.Spare, m.Allowed), 0)
	return m, nil
}

// A weighing is that of one seed.
type weighing struct {
	Terms
	reports       Reports
	run           journal.Run
	index         int
	users, fewest int64
	losses        losses
	rooms         []Room
	// lostExposed is the lost users that count as exposed.
	lostExposed int64
}

// narrow takes one phase into a margin, if it is a go.
func (w *weighing) narrow(ctx context.Context, m *Margin, phase int) error {
	sealed := w.run.ReportsFor(phase)[w.index]
	if sealed == nil || sealed.Decision != report.Go {
		return nil
	}
	shown, err := w.reports(ctx, sealed.Report)
	if err != nil || shown.Limit == nil {
		return err
	}
	lost, err := w.losses.of(ctx, phase, shown)
	if err != nil {
		return err
	}
	spare := min(w.left(shown, shown.Limit), w.left(shown, cmp.Or(shown.Stressed, shown.Limit))) - lost.users
	withChance := cmp.Or(shown.WithChance, shown.Limit)
	sure := min(spare, w.left(shown, withChance)-lost.users)
	m.Spare = min(m.Spare, sure)
	if shown.Limit.Exposed != nil {
		exposed, err := w.mostExposed(ctx, shown)
		if err != nil {
			return err
		}
		left := w.strictest(w.fewest, (*plan.Limits).UsersExposed) - exposed
		spare, sure = min(spare, left), min(sure, left-(withChance.Exposed.Users-shown.Limit.Exposed.Users))
	}
	// As in a report, one resolver's luck is not put on top of everybody's, which has a draw of it already.
	reported := min(shown.Limit.LeastMargin(), cmp.Or(shown.Stressed, shown.Limit).Margin)
	if spare >= 0 && (spare < reported || len(w.losses.falls) > 0) {
		w.rooms = append(w.rooms, Room{phase, spare, shown.Limit.LeastMargin()})
	}
	isUnseen := w.isCut && phase == len(w.run.Phases)-1
	if (sure < 0 || isUnseen) && m.Thin == nil && w.run.DecisionOf(phase) == report.Go {
		m.Thin = w.thin(shown, lost)
	}
	return nil
}

// left returns how many more users could fail throughout a phase under the strictest limits. The report gives only
// bounds on those who fail for good and in the worst minute, and they are tight for the rule that it was decided on.
func (w *weighing) left(shown report.Phase, l *report.Limit) int64 {
	lasting, peak := l.UsersAllowed-l.Margin, min(l.MostUsers(), l.PeakAllowed-l.Margin)
	if l.Rule == report.RulePeak {
		lasting = min(lasting, peak)
	}
	is := w.Plans[0].Limits
	for _, was := range w.Plans {
		switch counted := func(cause string) bool { return !slices.Contains(was.Limits.Except, cause) }; {
		case was.Limits == nil:
		case slices.ContainsFunc(is.Except, counted):
			peak = max(peak, shown.UsersFailing+shown.UsersUnknown)
			fallthrough
		case is.After > was.Limits.After, is.For > was.Limits.For:
			lasting = max(lasting, peak)
		}
	}
	return min(l.Margin, w.Allowed(w.fewest)-lasting, w.strictest(w.fewest, (*plan.Limits).Peak)-peak)
}

// deadlines returns the earlier ends of the plans that had a stolen key.
func (t Terms) deadlines() (ends []int64) {
	for _, was := range t.Plans {
		if was.End < t.Plans[0].End && len(was.States()[len(was.Steps)].Stolen) > 0 {
			ends = append(ends, was.End)
		}
	}
	return ends
}

// mostExposed bounds the users who trust a stolen key at any end, given the last phase.
// Reports count them only where a phase ends, so those on both sides of an earlier end stand for it.
func (w *weighing) mostExposed(ctx context.Context, last report.Phase) (most int64, _ error) {
	is, ends := w.Plans[0], []report.Phase{last}
	for _, end := range w.deadlines() {
		phase := len(is.Steps)
		for phase > 0 && !w.beginsBefore(phase, end) {
			phase--
		}
		for _, around := range []int{max(phase-1, 0), phase} {
			sealed := w.run.ReportsFor(around)[w.index]
			if sealed == nil {
				continue
			}
			shown, err := w.reports(ctx, sealed.Report)
			if err != nil {
				return 0, err
			}
			ends = append(ends, shown)
		}
	}
	for _, shown := range ends {
		e := cmp.Or(shown.Exposed, &report.Exposure{Users: w.users})
		if e.Resolvers+e.Unknown > 0 { // No record says who may be exposed, so all who have lost users may be.
			if err := w.losses.read(ctx); err != nil {
				return 0, err
			}
			w.lostExposed = w.losses.total
		}
		most = max(most, e.Users+e.UsersUnknown+w.lostExposed)
	}
	return most, nil
}

func (w *weighing) beginsBefore(phase int, second int64) bool {
	return w.run.Phases[phase].From.Before(w.Plans[0].Time(second))
}

// thin words the ways in which the present inputs are kinder to a phase than the terms.
func (w *weighing) thin(shown report.Phase, lost harm) *journal.Thin {
	thin := &journal.Thin{
		Step: shown.Step, Added: w.fewest < w.users, Prolonged: shown.Limit.Exposed != nil && len(w.deadlines()) > 0,
	}
	add := func(applies bool, words string) {
		if applies {
			thin.Eased = append(thin.Eased, words)
		}
	}
	add(lost.users > 0, "took "+display.Plural(lost.users, "user")+
		" from resolvers that fail or are unknown (the most from "+lost.largest+")")
	add(lost.users == 0 && w.lostExposed > 0,
		"took "+display.Plural(w.lostExposed, "user")+" from resolvers that may trust a stolen key")
	add(thin.Added, "added "+display.Plural(w.users-w.fewest, "user"))
	add(slices.ContainsFunc(w.Plans, func(was *plan.Plan) bool {
		return len(Loosenings(was.Limits, w.Plans[0].Limits)) > 0
	}), "loosened the plan's limits")
	add(w.isCut, "brought its end forward")
	add(thin.Prolonged, "put off the end by which a stolen key was to be dropped")
	return thin
}
