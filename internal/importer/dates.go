package importer

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/importer/host"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/rfc5011"
)

// longestSilence is the longest that a healthy resolver goes without a probe (RFC 5011 section 2.3).
const longestSilence = 15 * 24 * time.Hour

// usualTTL is that of the root's key set, for an import without a plan.
const usualTTL = 2 * input.Day

func latest(times ...time.Time) time.Time { return slices.MaxFunc(times, time.Time.Compare) }

// datedBy returns the import as it holds for one row: an observed_at that the user gives is its date of copying.
func (im *inventoryImport) datedBy(given Cells) (*inventoryImport, error) {
	text := given["observed_at"]
	if text == "" {
		return im, nil
	}
	dated := *im
	switch at, err := input.ParseTime(text); {
	case err != nil:
		return nil, fault.BadInputf("observed_at: %w", err)
	case !at.Absolute && im.Plan == nil:
		return nil, fault.BadInputf("observed_at: %s counts from a plan's start", input.Quote(text)).
			WithFix("write a date, or give --plan")
	default:
		dated.Observed = im.timeOf(at)
	}
	return &dated, nil
}

// date sets when a row's keys were observed. An undated row stands for the plan's start, which
// misleads once the keys have changed.
func (im *inventoryImport) date(row *hostRow, observed time.Time) {
	switch p := im.Plan; {
	case !observed.IsZero():
		row.cells["observed_at"] = input.FormatDate(observed)
	case p != nil && len(p.Steps) > 0 && p.Time(p.Steps[0].At).Before(im.Now):
		row.notes = append(row.notes,
			"its files have no date, so they stand for the plan's start (if they are newer, use --observed)")
	}
}

// undateImage takes the date from a resolver that follows RFC 5011 and came without its state. With the date, its
// image would pass for all that it trusted then, although it may have learned more.
func (im *inventoryImport) undateImage(row *hostRow) {
	r := row.resolver
	tracks := r.Updates == host.Automatic || r.BuiltIn && r.Updates == ""
	if !tracks || r.State != nil || im.Observed.IsZero() || row.given["learned"] != "" {
		return
	}
	anchors := strings.Fields(cmp.Or(row.given["anchors"], row.cells["anchors"]))
	if im.Plan != nil && within(im.publishedAt(im.Observed), anchors) {
		return
	}
	if strings.EqualFold(cmp.Or(row.given["updates"], row.cells["updates"], host.Automatic), host.Automatic) {
		delete(row.cells, "observed_at")
		delete(row.given, "observed_at")
	}
	if i := slices.Index(row.candidates, "{updates: automatic}"); i >= 0 {
		row.candidates = slices.Clone(row.candidates)
		row.candidates[i] = "{updates: automatic, observed_at: null}"
	}
}

// outlastsKeySet reports whether a resolver would keep the key set beyond its TTL in any phase.
func (im *inventoryImport) outlastsKeySet(minTTL int64) bool {
	if im.Plan == nil {
		return minTTL > usualTTL
	}
	return slices.ContainsFunc(im.states, func(s plan.State) bool { return minTTL > s.TTL })
}

// savedAt is about when the program last wrote its state, or zero. BIND gives only its next probe.
func (im *inventoryImport) savedAt(state *host.State) time.Time {
	if state.NextProbe.IsZero() {
		return latest(state.LastProbe, state.LastSuccess)
	}
	probedWith := func(ttl int64) time.Time {
		return state.NextProbe.Add(-time.Duration(rfc5011.QueryInterval(ttl, keyset.Never)) * time.Second)
	}
	if im.Plan == nil {
		return probedWith(usualTTL)
	}
	for i, step := range slices.Backward(im.Plan.Steps) { // The TTL is that of the set which it got then.
		if at := probedWith(im.states[i+1].TTL); !at.Before(im.Plan.Time(step.At)) {
			return at
		}
	}
	return probedWith(im.states[0].TTL)
}

// lastChange is the time from which a state with a running hold-down has been as it is, or zero.
func lastChange(state *host.State) (last time.Time) {
	for _, key := range state.Keys {
		if key.Pending || !state.NextProbe.IsZero() {
			last = latest(last, key.Since)
		}
	}
	return last
}

// copied is when the files were copied. They stand for the present unless the user dates them, or the plan begins
// in the past.
func (im *inventoryImport) copied() time.Time {
	if im.Observed.IsZero() && im.Plan != nil && im.Plan.Start.Before(im.Now) {
		return im.Plan.Start
	}
	return cmp.Or(im.Observed, im.Now)
}

// lastMomentOf returns the latest that an --observed without an hour may mean, and any other date as it is.
func (im *inventoryImport) lastMomentOf(date time.Time) time.Time {
	const day = 24 * time.Hour
	if im.Observed.IsZero() || !date.Equal(date.Truncate(day)) {
		return date
	}
	return date.Add(day - time.Second)
}

// timeOf needs a plan unless the time is a date.
func (im *inventoryImport) timeOf(at input.Time) time.Time {
	if at.Absolute {
		return time.Unix(at.Seconds, 0).UTC()
	}
	return im.Plan.Time(at.Seconds)
}

func (im *inventoryImport) stateAt(date time.Time) plan.State {
	p, phase := im.Plan, 0
	for phase < len(p.Steps) && !p.Time(p.Steps[phase].At).After(date) {
		phase++
	}
	return im.states[phase]
}

func (im *inventoryImport) publishedAt(date time.Time) []string {
	return slices.DeleteFunc(slices.Clone(im.stateAt(date).Published), func(name string) bool {
		return im.firstPublished(name).After(date)
	})
}

// firstPublished returns when a key appears, or the zero time if it has always been there.
func (im *inventoryImport) firstPublished(name string) time.Time {
	since, _ := firstPublished(im.Plan, im.states, name)
	return since
}

// firstPublished also reports whether any of a plan's states has the key.
func firstPublished(p *plan.Plan, states []plan.State, name string) (since time.Time, ever bool) {
	if at, late := p.Initial.PublishedSince[name]; late {
		return p.Time(at), true
	}
	phase := slices.IndexFunc(states, func(s plan.State) bool { return slices.Contains(s.Published, name) })
	if phase <= 0 {
		return time.Time{}, phase == 0
	}
	return p.Time(p.Steps[phase-1].At), true
}
