package resolver_test

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"

	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/verdict"
)

// Each case has caches whose past is known, and the same with less known of it: only a later look at their anchors,
// or only that they are one of several things. No resolver may then validate where it is known to fail.
func TestWithholdingEvidenceGivesNoBetterVerdict(t *testing.T) {
	failures, cleared := 0, 0
	for seed := *propertyFrom; seed < *propertyFrom+*propertyCases; seed++ {
		d := dice{Rand: rand.New(rand.NewPCG(seed, 2))}
		second := d.between(11, 14)
		third := second + d.between(9, 14)
		look := d.between(second, third+2)
		// Phases are short, so that no failure hides behind the doubt of another time.
		steps := map[int]string{1: ", publish: [B]", 10: ", sign: [B]", second: ", publish: [C]", third: ", sign: [C]"}
		var stepList []string
		for at := range third + 10 {
			stepList = append(stepList, fmt.Sprintf("{id: s%d, at: %s%s}", at, date(at), steps[at]))
		}
		planText := fmt.Sprintf(propertyPlan, date(0), date(third+10), "{publish: [A], sign: [A]}",
			strings.Join(stepList, ", "))
		known, withheld := d.knownAndWithheld(look)

		ids, truth := verdictsOf(t, planText, known)
		_, got := verdictsOf(t, planText, withheld)
		for step, records := range truth {
			for i, want := range records {
				switch is := got[step][i].Verdict; {
				case want.Verdict == verdict.Validates && is == verdict.Validates:
					cleared++
				case want.Verdict != verdict.Fails && is != verdict.Validates:
				case is == verdict.Validates:
					t.Fatalf("case %d, %s in %s: it validates, but with more evidence %+v\n%s%s%s",
						seed, ids[i], step, want, planText, known, withheld)
				default:
					failures++
				}
			}
		}
	}
	if min(failures, cleared) < 10*int(*propertyCases) {
		t.Errorf("%d failures and %d sound phases are too few to show anything", failures, cleared)
	}
}

func (d dice) knownAndWithheld(look int) (known, withheld string) {
	known, withheld = "groups:\n", "groups:\n"
	const caches = 3
	for i := range 12 {
		group := fmt.Sprintf("  - {name: g%d, count: 1", i)
		if i >= caches {
			group += fmt.Sprintf(", upstream: g%d, software: %s", d.IntN(min(i, 2*caches)),
				d.oneOf("rfc5011", "unbound", "bind", "knot", "knot-5.6")) +
				d.maybe(30, "offline: [{at: %s, for: %dd}]", dayAfter(d.between(1, look+4)), stride*d.between(1, 5)) +
				d.maybe(20, "state: lost, anchors: [A, B], restarts: [{at: %s}]", dayAfter(d.between(1, look+4))) +
				d.maybe(20, "forwarding: strict") + "}\n"
			known, withheld = known+group, withheld+group
			continue
		}
		anchors := d.oneOf("[A, B]", "[A, B, C]", "[A, B, C]")
		program := "software: " + d.oneOf("unbound", "bind", "powerdns") + d.maybe(40, "forwarding: strict")
		life := fmt.Sprintf("%s, updates: manual, installs: [{at: %s, anchors: %s}]",
			program, dayAfter(d.between(0, look-1)), anchors)
		known += group + ", " + life + "}\n"
		withheld += group + ", " + d.oneOf(
			fmt.Sprintf("%s, updates: manual, anchors: %s, observed_at: %s", program, anchors, date(look)),
			fmt.Sprintf("%s, updates: manual, anchors: %s, observed_at: %s", program, anchors, date(look)),
			"updates: opaque, candidates: [{software: bind}, {"+life+"}]") + "}\n"
	}
	return known, withheld
}

// Each case has lives with any fields, under a plan with any faults. Then some are known only by one or two true
// observations, by a list of candidates that has the true one, or not at all.
func TestWithholdingAnyLifeGivesNoBetterVerdict(t *testing.T) {
	failures, cleared := 0, 0
	for seed := *propertyFrom; seed < *propertyFrom+*propertyCases; seed++ {
		if err := withholdLives(t, seed, &failures, &cleared); err != nil {
			t.Error(err)
		}
	}
	if min(failures, cleared) < 10*int(*propertyCases) {
		t.Errorf("%d failures and %d sound phases are too few to show anything", failures, cleared)
	}
}

func TestARepairBehindACacheThatIsYetToBeObservedIsInDoubt(t *testing.T) {
	if err := withholdLives(t, 1254, new(0), new(0)); err != nil {
		t.Error(err)
	}
}

// withholdLives plays one case, and counts the phases that it compares.
func withholdLives(t *testing.T, seed uint64, failures, cleared *int, corrections ...string) error {
	t.Helper()
	d := dice{Rand: rand.New(rand.NewPCG(seed, 3))}
	const strides = 30
	planText := d.faultyPlan(strides)
	lives, known := make([]life, 12), "groups:\n"
	for i := range lives {
		lives[i] = d.life(i, strides)
		known += lives[i].group(i, lives[i].whole())
	}
	correct := strings.NewReplacer(corrections...).Replace
	known = correct(known)
	ids, truth := verdictsOf(t, planText, known)
	withheld := "groups:\n"
	for i, l := range lives {
		trusts := func(at int) keyset.Keys {
			return truth[fmt.Sprint("s", at-1)][slices.Index(ids, fmt.Sprintf("g%d-1", i))].Trusts
		}
		withheld += l.group(i, d.lessOf(l, i, strides, trusts))
	}
	withheld = correct(withheld)

	_, got := verdictsOf(t, planText, withheld)
	for step, records := range truth {
		for i, want := range records {
			switch is := got[step][i]; {
			case want.Verdict == verdict.Validates && is.Verdict == verdict.Validates:
				*cleared++
			case want.Verdict != verdict.Fails && is.Verdict != verdict.Validates:
			case is.Verdict != verdict.Validates:
				*failures++
			default:
				return fmt.Errorf("case %d, %s in %s: it validates, but with more evidence\n%+v%s%s%s",
					seed, ids[i], step, want, planText,
					partAbout(ids[i], known), partAbout(ids[i], withheld))
			}
		}
	}
	return nil
}

// faultyPlan has two rollovers, and a phase for each stride.
func (d dice) faultyPlan(strides int) string {
	first := d.between(8, 11)
	second := first + d.between(1, 3)
	changes := map[int]string{
		1: ", publish: [B]", first: ", sign: [B]", second: ", publish: [C]" + d.maybe(50, "revoke: [A]"),
		second + d.between(7, 11): ", sign: [C]",
	}
	var steps []string
	for at := range strides {
		steps = append(steps, fmt.Sprintf("{id: s%d, at: %s%s}", at, date(at), changes[at]))
	}
	text := fmt.Sprintf(propertyPlan, date(0), date(strides), "{publish: [A], sign: [A]}", strings.Join(steps, ", "))
	return withZone(text, d.signerFaults(0, strides)) + d.sites(strides)
}

// A life is all that is known of a resolver.
type life struct {
	settings string
	restarts []string
	// tracks is set if it keeps a state by RFC 5011.
	tracks bool
	// installs holds the image from each stride on in which it changes, and image is the one before.
	installs map[int]string
	image    string
	// born is the stride in which it is, or zero.
	born int
}

func (life) group(i int, fields string) string {
	return fmt.Sprintf("  - {name: g%d, count: 1, %s}\n", i, fields)
}

// installsFrom returns the fields with those from a stride on. Of the earlier ones, only the restart is known.
func (l life) installsFrom(from int) string {
	var later []string
	restarts := slices.Clone(l.restarts)
	for _, at := range slices.Sorted(maps.Keys(l.installs)) {
		if at >= from {
			later = append(later, fmt.Sprintf("{at: %s, anchors: %s}", dayAfter(at), l.installs[at]))
		} else {
			restarts = append(restarts, "{at: "+dayAfter(at)+"}")
		}
	}
	return fmt.Sprintf(", installs: [%s], restarts: [%s]", strings.Join(later, ", "), strings.Join(restarts, ", "))
}

func (l life) whole() string { return l.settings + l.installsFrom(0) + ", anchors: " + l.image }

// showsState reports whether the keys that it trusts will do for an observation of its state. They show neither
// what is pending, nor what is not on its disk. Without the first it may be helped, or cease to validate, sooner.
func (l life) showsState(trusts keyset.Keys) bool {
	helped := strings.Contains(l.settings, "repair_after") || strings.Contains(l.settings, "anchor_refresh")
	readOnly := regexp.MustCompile("read.only").MatchString(l.settings)
	const lastKey = 1 << 2
	if l.tracks && !readOnly && trusts&lastKey != 0 { // Nothing is left to be pending.
		return true
	}
	if helped && (readOnly || strings.Contains(l.settings, "offline")) {
		return false
	}
	if strings.Contains(l.settings, "software: bind") && (l.image != "[A]" || len(l.installs) > 0 || trusts <= 1) {
		return !l.tracks
	}
	return !l.tracks || !helped && !readOnly
}

// seen returns the fields of an observation at a stride, in which it trusts some keys.
func (l life) seen(stride int, trusts keyset.Keys) string {
	keys := []string{"[other]", "[A]", "[B]", "[A, B]", "[C]", "[A, C]", "[B, C]", "[A, B, C]"}[trusts]
	if !l.tracks {
		return ", anchors: " + keys
	}
	for at := range stride {
		l.image = cmp.Or(l.installs[at], l.image)
	}
	return ", anchors: " + l.image + ", learned: " + keys
}

func (d dice) life(i, strides int) life {
	when := func() string { return dayAfter(d.between(0, strides-1)) }
	software := d.oneOf("rfc5011", "unbound", "bind", "knot", "knot-5.6", "powerdns", "dnsmasq", "resolved")
	updates := d.oneOf("automatic", "automatic", "automatic", "package", "manual")
	l := life{image: d.oneOf("[A]", "[A]", "[A, B]"), installs: map[int]string{}}
	l.tracks = updates == "automatic" && !slices.Contains([]string{"powerdns", "dnsmasq", "resolved"}, software)
	// A key that two observations show is taken to have been there in between, so no install takes one away.
	at := 0
	for _, image := range []string{"[A, B]", "[A, B, C]"} {
		at += d.between(1, strides/2-1)
		if d.IntN(2) == 0 {
			l.installs[at] = image
		}
	}
	if d.IntN(5) < 2 {
		l.restarts = []string{d.oneOf("{at: "+when()+"}", "{every: 9d, offset: 5h}", "{mean_gap: 40d}")}
	}
	born := ""
	if d.IntN(7) == 0 {
		l.born = d.between(1, strides/2)
		born = ", born: " + dayAfter(l.born)
	}
	l.settings = "software: " + software + ", updates: " + updates +
		d.maybe(15, "anchor_form: ds") + born +
		d.maybe(25, "%s", d.oneOf("state: lost", "state: read-only", "read_only_from: "+when())) +
		d.maybe(30, "offline: [{at: %s, for: %dd}]", when(), stride*d.between(1, 9)) +
		d.maybe(15, "clock_offset: %s%s", d.oneOf("-400d", "-156h", "-30m", "156h", "400d"),
			d.maybe(80, "clock_set_after: 10m")) + d.maybe(5, "clock_drift_ppm: %s", d.oneOf("-20000", "20000")) +
		d.maybe(20, "%s", d.oneOf("edns: 512", "tcp: false", "edns: 4096, fragments: false", "loss: 100%", "loss: 5%")) +
		d.maybe(15, "anchor_refresh: {%s}", d.oneOf("every: 1d", "at_start: true")) + d.maybe(15, "repair_after: 7d7h") +
		d.maybe(8, "validation: %s", d.oneOf("permissive", "'off'")) + d.maybe(10, "max_ttl: 2h") +
		d.maybe(15, "site: a") + d.maybe(20, "forwarding: %s", d.oneOf("strict", "pass"))
	if i > 2 && d.IntN(2) == 0 {
		cache := d.IntN(min(i, 6))
		l.settings += fmt.Sprintf(", upstream: [g%d%s]", cache, d.maybe(25, "g%d", (cache+1)%3)) +
			d.maybe(20, "forward_first: true")
	}
	return l
}

// lessOf returns fields that are true of a life, given the keys that it trusts as each stride begins.
func (d dice) lessOf(l life, i, strides int, trusts func(at int) keyset.Keys) string {
	switch look := d.between(2, strides-1); d.IntN(8) {
	case 0:
		return "updates: opaque"
	case 1:
		other := d.life(i, strides)
		candidates := []string{l.whole(), other.whole()}
		first := d.IntN(2)
		return fmt.Sprintf("updates: opaque, candidates: [{%s}, {%s}]", candidates[first], candidates[1-first])
	case 2, 3, 4:
		earlier := d.between(1, look-1)
		if earlier <= l.born || !l.showsState(trusts(look)) {
			break
		}
		return l.settings + l.installsFrom(look) + ", observed_at: " + date(look) + l.seen(look, trusts(look)) +
			d.maybe(40, "seen_before: [{at: %s%s}]", date(earlier), l.seen(earlier, trusts(earlier)))
	}
	return l.whole()
}

func TestOneThatIsYetToBeObservedMayRejectAFrozenSite(t *testing.T) {
	text := fmt.Sprintf(propertyPlan, date(0), date(14), "{publish: [A], sign: [A]}",
		fmt.Sprintf("{id: publish, at: %s, publish: [B]}, {id: switch, at: %s, sign: [B]}, "+
			"{id: revoke, at: %s, revoke: [A]}, {id: look, at: %s}", date(1), date(10), date(11), date(12))) +
		"sites: [{name: a}, {name: b, frozen: [{from: " + dayAfter(9) + ", for: 30d}]}]"
	for _, evidence := range []string{"", ", learned: [B], observed_at: " + date(13)} {
		_, records := verdictsOf(t, text, "groups: [{name: g, count: 10"+evidence+"}]")
		for _, got := range records["revoke"] {
			if got.Verdict == verdict.Validates {
				t.Fatalf("with %q it has %+v", evidence, got)
			}
		}
	}
}

// The Knot is refused by a BIND that lacks the key, but relays its set to a client that disables checking.
func TestDoubtPassesThroughACacheThatOnlyRelays(t *testing.T) {
	text := fmt.Sprintf(propertyPlan, date(0), date(3), "{publish: [A], sign: [A]}", "{id: look, at: "+date(1)+"}")
	_, records := verdictsOf(t, text, `groups:
  - {name: g0, count: 1, updates: opaque}
  - {name: g1, count: 1, software: bind, updates: manual, anchors: [other], upstream: g0}
  - {name: g2, count: 1, software: knot, upstream: g1}
  - {name: g3, count: 1, software: unbound, upstream: g2}`)
	if got := records["look"][3]; got.Verdict != verdict.Unknown {
		t.Errorf("got %+v", got)
	}
}
