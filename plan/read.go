package plan

import (
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
)

// What a plan means when it does not say. The lengths are those of the public root.
const (
	defaultName            = "rollover"
	defaultInceptionOffset = input.Hour
	defaultOverlap         = 10 * input.Day
)

// Read reads and validates a plan file. It inlines the key files that the plan names, which are relative to it.
func Read(path string) (*Plan, error) {
	p, _, err := ReadWithText(path)
	return p, err
}

// ReadWithText also returns what the file held, since a pipe can be read only once.
func ReadWithText(path string) (*Plan, []byte, error) {
	data, err := input.ReadFile(path, input.MaxFileBytes)
	if err != nil {
		return nil, nil, err
	}
	p, err := (&reader{keyFiles: true}).read(path, data)
	return p, data, err
}

// Parse reads and validates a plan in YAML or JSON. It opens no file, so it is
// safe for a plan from the network, whose keys must already be inlined.
func Parse(name string, data []byte) (*Plan, error) { return new(reader).read(name, data) }

// Validated returns a deep copy of a plan that was built or changed in code,
// with its defaults filled in, or the reason why it is not valid.
func (p *Plan) Validated() (*Plan, error) {
	valid, err := Parse("", p.canonical())
	if err != nil {
		return nil, fault.From(err).At("", 0)
	}
	return valid, nil
}

// reader fills in a plan section by section. Each may rely on those before it.
type reader struct {
	Plan
	keyFiles bool
}

func (r *reader) read(name string, data []byte) (*Plan, error) {
	doc := input.Load(name, data)
	checkKind(doc.Root())
	r.unsaid = unsaid{}
	fields := doc.Root().Fields("name", "start", "end", "zone", "keys", "initial", "sites", "steps", "limits", "format")
	for _, section := range []func(input.Fields){r.header, r.sites, r.zone, r.keys, r.initial, r.steps, r.limits} {
		section(fields)
		if doc.Err() != nil {
			return nil, doc.Err()
		}
	}
	return &r.Plan, nil
}

// checkKind comes before the fields are matched, when these two mistakes would show only as unknown fields.
func checkKind(document input.Value) {
	for _, entry := range document.Entries() {
		switch {
		case entry.Name == "groups":
			entry.Key.Failf("this is a population, not a plan").WithFix("give it with --population")
		case entry.Name == "format" && entry.Value.Int() > formatVersion:
			entry.Value.Failf("the plan has format %d and this release reads format %d",
				entry.Value.Int(), formatVersion).
				WithFix("use a newer release of Rollcall")
		}
	}
}

func (r *reader) header(fields input.Fields) {
	r.Name = defaultName
	if name := fields.Get("name"); name.Present() {
		r.Name = label(name)
	}
	start, end := fields.Need("start"), fields.Need("end")
	r.Start = start.Date()
	if r.Start.Before(time.Unix(0, 0)) || r.Start.Year() > 2999 {
		start.Failf("the year %d is not between 1970 and 2999", r.Start.Year())
	}
	r.End = r.time(end)
	switch {
	case r.End <= 0:
		end.Failf("the plan must end after its start, %s", r.Date(0)).WithFix("give a later date")
	case r.End > MaxLength:
		end.Failf("the plan is over the limit of 6 years").WithFix("end it by %s", r.Date(MaxLength))
	}
}

func (r *reader) initial(fields input.Fields) {
	initial := fields.Need("initial").Fields("publish", "sign", "published_since")
	r.Initial.Publish, r.Initial.Sign = r.keyList(initial.Need("publish")), r.signers(initial.Need("sign"))
	for _, name := range without(r.Initial.Sign, r.Initial.Publish) {
		initial.Get("sign").Failf("key %s is not published", name).WithFix("add it to publish")
	}
	since := map[string]int64{}
	for _, entry := range initial.Get("published_since").Entries() {
		if len(without(r.keyList(entry.Key), r.Initial.Publish)) > 0 {
			entry.Key.Failf("key %s is not published at the start", entry.Name).
				WithFix("add it to publish, or leave it out here")
		}
		if entry.Value.Present() {
			since[entry.Name] = r.time(entry.Value)
		}
		if since[entry.Name] > 0 {
			entry.Value.Failf("%s is after the start", r.Date(since[entry.Name])).
				WithFix("give an earlier time, such as -60d, or publish %s in a step", entry.Name)
		}
	}
	r.Initial.PublishedSince = map[string]int64{}
	for _, name := range without(r.Initial.Publish, r.Initial.Sign) {
		at, ok := since[name]
		if !ok {
			initial.Get("publish").Failf("key %s is published but does not sign, and the plan does not say since when",
				name).
				WithFix("add published_since: {%s: -60d} with its real date", name)
		}
		r.Initial.PublishedSince[name] = at
	}
	// The signers that have been there longest are what resolvers start from, so only the others' dates count.
	oldest := Never
	for _, name := range r.Initial.Sign {
		if _, dated := since[name]; !dated {
			since[name] = Always
		}
		oldest = min(oldest, since[name])
	}
	for _, name := range r.Initial.Sign {
		if since[name] > oldest {
			r.Initial.PublishedSince[name] = since[name]
		}
	}
}

func (r *reader) steps(fields input.Fields) {
	state := r.States()[0]
	for _, value := range limited(fields.Get("steps"), MaxSteps) {
		actions := value.Fields("id", "at", "publish", "sign", "revoke", "remove", "destroy", "compromise",
			"dnskey_ttl")
		step := Step{
			ID:         r.stepID(actions.Need("id")),
			At:         r.stepTime(actions.Need("at")),
			Publish:    r.keyList(actions.Get("publish")),
			Sign:       r.signers(actions.Get("sign")),
			Revoke:     r.keyList(actions.Get("revoke")),
			Remove:     r.keyList(actions.Get("remove")),
			Destroy:    r.keyList(actions.Get("destroy")),
			Compromise: r.keyList(actions.Get("compromise")),
			DNSKEYTTL:  length(actions.Get("dnskey_ttl"), 1, 0),
		}
		if action, reason := state.impossible(step); reason != nil {
			actions.Get(action).Check(reason)
		}
		state = state.after(step)
		r.Steps = append(r.Steps, step)
	}
}

func (r *reader) stepID(value input.Value) string {
	id := label(value)
	if id == Baseline {
		value.Failf("%q names the phase before the first step", Baseline).WithFix("choose another id")
	}
	if r.StepIndex(id) >= 0 {
		value.Failf("two steps are called %q", id).WithFix("give each its own id")
	}
	return id
}

func (r *reader) stepTime(value input.Value) int64 {
	at := r.time(value)
	if at < 0 || at >= r.End {
		value.Failf("%s is outside the plan, which runs from %s up to %s", r.Date(at), r.Date(0), r.Date(r.End)).
			WithFix("move the step, the start or the end")
	}
	if n := len(r.Steps); n > 0 && at <= r.Steps[n-1].At {
		value.Failf("%s is not after step %q, at %s", r.Date(at), r.Steps[n-1].ID, r.Date(r.Steps[n-1].At)).
			WithFix("list the steps in order of time, and merge those that happen together")
	}
	return at
}

func (r *reader) time(value input.Value) int64 {
	at := value.Time().After(r.Start)
	if max(at, -at) > input.MaxDuration {
		value.Failf("%s is more than %d years from the start", value.Text(), input.MaxDuration/input.Year).
			WithFix("check the year")
	}
	return at
}

// length reads a duration of at least the given length and at most that of a plan.
func length(value input.Value, least, otherwise int64) int64 {
	if !value.Present() {
		return otherwise
	}
	seconds := value.Duration()
	if seconds < least || seconds > MaxLength {
		value.Failf("%s is out of range", input.FormatDuration(seconds)).
			WithFix("give a duration from %s to 6 years", input.FormatDuration(least))
	}
	return seconds
}

func flag(value input.Value, otherwise bool) bool {
	if !value.Present() {
		return otherwise
	}
	return input.Read(value, input.ParseBool)
}

// limited returns the items of a list that may hold no more than most.
func limited(value input.Value, most int) []input.Value {
	items := value.List()
	if len(items) > most {
		items[most].Failf("%d entries are over the limit of %d", len(items), most).WithFix("shorten the list")
		return nil
	}
	return items
}

// label reads a name that reports and terminals will show.
func label(value input.Value) string {
	const longest = 100
	text := value.Text()
	unprintable := strings.ContainsFunc(text, func(r rune) bool {
		return !unicode.IsGraphic(r) && !unicode.Is(unicode.Join_Control, r)
	})
	if text == "" || unprintable || utf8.RuneCountInString(text) > longest {
		value.Failf("%s will not do as a name", input.Quote(text)).WithFix("use 1 to %d printable characters", longest)
	}
	return text
}
