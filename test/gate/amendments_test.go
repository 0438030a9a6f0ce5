package gate_test

import (
	"fmt"
	"maps"
	"reflect"
	"regexp"
	"slices"
	"strings"

	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/schema"
)

// A class is what docs/concepts/gate.md says of an amendment. It follows from how the amendment was made, and
// owes nothing to the product's comparisons.
type class int

const (
	// unclear is a write that may only repeat what is in effect. It is drawn again.
	unclear class = iota
	routine
	needsReason
)

func routineIf(is bool) class {
	if is {
		return routine
	}
	return needsReason
}

// A maker draws one kind of amendment for a record.
type maker struct {
	name string
	draw func(r *record) (write, class)
}

var plans, populations = grammarOf(schema.Plan), grammarOf(schema.Population)

// makers has one for each field of the schemas, in each way that it can reach a record.
func makers() []maker {
	all := slices.Clone(otherMakers)
	for _, f := range plans.fields(field{}, plans.root) {
		isLoneSeries := len(f.path) > 2 && f.path[1] == "zsk" && f.path[2] != "[]" // It has the fields of one in a list.
		if plans.isLeaf(f) && !isLoneSeries {
			all = append(all, maker{"plan " + f.String(), func(r *record) (write, class) { return r.changePlan(f) }})
		}
	}
	for _, f := range populations.fields(field{}, populations.root) {
		if f.path[0] != "groups" || len(f.path) < 3 || f.path[2] == "name" || f.path[2] == "count" {
			if len(f.path) > 1 || populations.isLeaf(f) {
				all = append(all, maker{"population " + f.String(), func(r *record) (write, class) { return r.changeFile(f) }})
			}
			continue
		}
		for _, way := range []string{"group", "registered", "undated", "dated", "files", "stated", "signal", "traffic", "unsaid"} {
			isMark := f.path[2] == "assumed" && (way == "signal" || way == "traffic") // There it only qualifies other cells.
			if way == "group" || way == "dated" || len(f.path) == 3 && !isMark {
				all = append(all, maker{way + " " + f.String(), func(r *record) (write, class) { return r.changeField(f, way) }})
			}
		}
	}
	return all
}

func (r *record) changePlan(f field) (write, class) {
	next := r.clone()
	plans.set(r.random, next.plan, f, 0)
	if f.String() == "sites.[].tcp_idle" {
		listIn(next.plan, "sites")[1].(object)["tcp_connections"] = 9001
	}
	was := r.parsed().SpelledOut()
	is, err := plan.Parse("plan.json", encoded(next.plan))
	if err != nil || is.StepIndex("revoke") != 2 || is.SpelledOut().Hash() == was.Hash() {
		return write{}, unclear
	}
	rest := func(p object) object {
		p = copyOf(p)
		for _, step := range listIn(p, "steps") {
			delete(step.(object), "at")
		}
		maps.DeleteFunc(p, func(name string, _ any) bool { return name == "name" || name == "end" || name == "limits" })
		return p
	}
	a, b := is.Limits, was.Limits
	isStricter := a.UsersFailingPPB <= b.UsersFailingPPB && a.Peak() <= b.Peak() && a.UsersExposed() <= b.UsersExposed() &&
		a.After <= b.After && a.For <= b.For &&
		!slices.ContainsFunc(a.Except, func(cause string) bool { return !slices.Contains(b.Except, cause) })
	sameRest := reflect.DeepEqual(rest(next.plan), rest(r.plan))
	if !sameRest && strings.HasPrefix(f.String(), "steps") && len(is.Steps) == len(was.Steps) {
		last, before := is.Steps[len(is.Steps)-1], was.Steps[len(is.Steps)-1]
		last.At = before.At
		if fmt.Sprint(last) == fmt.Sprint(before) {
			return write{}, unclear
		}
	}
	return write{plan: &next}, routineIf(sameRest && isStricter && is.End >= was.End)
}

// changeFile changes a profile, a promise, or which groups there are.
func (r *record) changeFile(f field) (write, class) {
	next := r.clone()
	populations.set(r.random, next.groups, f, 0)
	if reflect.DeepEqual(copyOf(next.groups), r.groups) {
		return write{}, unclear
	}
	if f.String() != "groups.[].count" {
		return write{whole: &next}, needsReason
	}
	last := func(in inputs) object { return copyOf(listIn(in.groups, "groups")[7].(object)) }
	if len(listIn(r.groups, "groups")) != 8 || last(next)["name"] != last(r.inputs)["name"] {
		return write{}, unclear
	}
	was, is := last(r.inputs), last(next)
	grows := is["count"].(float64) > was["count"].(float64)
	was["count"] = is["count"]
	return write{whole: &next}, routineIf(grows && reflect.DeepEqual(was, is))
}

// inEffect has the values of every host and fleet that are not changed, as the manual gives the defaults.
var inEffect = object{
	"updates": "automatic", "state": "kept", "validation": "enforcing", "anchor_form": "dnskey", "tcp": true,
	"fragments": true, "forward_first": false, "forwarding": "pass",
}

// canSee lists what the manual says that each importer observes, apart from the keys.
var canSee = map[string]string{
	"files": "software validation updates candidates anchor_form edns max_ttl max_reply upstream forward_first " +
		"forwarding assumed",
	"traffic": "tcp edns site max_ttl mtu restarts",
}

var (
	statedCell = regexp.MustCompile(`"stated":\[[^]]*\],|,"stated":\[[^]]*\]`)
	// mayMeanNothing finds a draw, a null and an empty record.
	mayMeanNothing = regexp.MustCompile(`null|\{\}|"mix"|"uniform"|"lognormal"|"zipf"`)
)

// changeField gives one field to a resolver that no amendment has changed.
func (r *record) changeField(f field, way string) (write, class) {
	name, next := f.path[2], r.clone()
	value := populations.set(r.random, nil, f, 3)
	row := object{"id": fmt.Sprint("host", r.made), name: value}
	isLabel := name == "users" || name == "owner"
	isLook := slices.Contains([]string{"anchors", "learned", "seen_before", "observed_at"}, name)
	if name == "candidates" {
		row["updates"] = "opaque"
	}
	if !isLabel && mayMeanNothing.Match(encoded(value)) && (isLook || !strings.Contains(string(encoded(value)), "median")) {
		return write{}, unclear
	}
	c := routineIf(isLabel || reflect.DeepEqual(inEffect[name], value))
	if isLook {
		c = classOfLook(name, value, way)
	}
	switch way {
	case "group", "registered":
		target := next.rows[r.made]
		if way == "group" {
			target = listIn(next.groups, "groups")[4+r.made].(object)
			delete(row, "id")
		}
		maps.Copy(target, row)
		if reflect.DeepEqual(next.clone(), r.clone()) {
			return write{}, unclear
		}
		return write{whole: &next}, c
	case "undated":
		return write{update: []object{row}}, c
	case "stated":
		row["source"] = "files"
		if !isLabel && name != "observed_at" {
			row["stated"] = []any{name}
		}
	case "unsaid": // as from an earlier release's importer
		row["source"] = "files"
	case "files", "signal", "traffic":
		row["source"], row["stated"] = way, []any{}
		isOwnWord := way == "files" && value == "disabled" || way != "files" && value == "opaque"
		c = routineIf(c == routine || isOwnWord || slices.Contains(strings.Fields(canSee[way]), name))
		if isLook {
			c = classOfLook(name, value, way)
		}
	}
	if name != "observed_at" {
		row["observed_at"] = "70d"
	}
	if c == routine && !isLabel && !isLook && r.groups["mends"] != nil {
		return write{}, unclear // A dated setting also outranks the promises.
	}
	return write{update: []object{row}}, c
}

// classOfLook is routine for keys with a date.
func classOfLook(name string, value any, way string) class {
	text := string(encoded(value))
	// A hold-down cannot have been seen before it began, but one that is only forecast was not seen.
	hasTimer := strings.Contains(text, "pending_since") && !strings.Contains(text, `"as_forecast":true`)
	isDated := hasTimer || !slices.Contains([]string{"group", "registered", "undated"}, way)
	switch {
	case name == "seen_before":
		isDated = (hasTimer || strings.Contains(text, `"at"`)) && !strings.Contains(text, "share")
	case name == "observed_at":
		return routine
	case !isDated && (text == `"K1"` || text == `["K1"]`):
		return unclear
	}
	return routineIf(isDated && way != "stated")
}

func update(c class, row string) func(*record) (write, class) {
	return func(r *record) (write, class) {
		rows := []object{decoded[object]([]byte(strings.ReplaceAll(row, "#", fmt.Sprint(r.made))))}
		if slices.ContainsFunc(r.updates, func(o object) bool { return o["id"] == rows[0]["id"] }) {
			return write{}, unclear
		}
		return write{update: rows}, c
	}
}

func whole(c class, change func(in *inputs)) func(*record) (write, class) {
	return func(r *record) (write, class) {
		next := r.clone()
		change(&next)
		return write{whole: &next}, c
	}
}

func grow(group int) func(*inputs) {
	return func(in *inputs) {
		g := listIn(in.groups, "groups")[group].(object)
		g["count"] = g["count"].(float64) + 1
	}
}

// otherMakers change what no schema has a field for. Those that are routine come first.
var otherMakers = []maker{
	{"a newcomer", update(routine, `{"id": "new#", "users": 3, "software": "knot", "edns": 1400}`)},
	{"a newcomer that forwards", update(routine, `{"id": "new#", "upstream": "cache", "observed_at": "70d"}`)},
	{"keys that were seen", update(routine, `{"id": "host#", "learned": ["K0", "K1", "K2"], "observed_at": "55d"}`)},
	{"a signal", update(routine, `{"id": "host#", "anchors": ["K1", "K2"], "observed_at": "58d", "source": "signal"}`)},
	{"a repeat", func(r *record) (write, class) {
		outranksPromises := r.groups["mends"] != nil
		return update(routineIf(!outranksPromises), `{"id": "host#", "edns": 1232, "tcp": true, "observed_at": "65d"}`)(r)
	}},
	{"more users", update(routine, `{"id": "host#", "users": 9, "owner": "carl"}`)},
	{"help that was seen", update(routine,
		`{"id": "client", "upstream": "none", "observed_at": "30d", "source": "files", "stated": []}`)},
	{"bad news that was seen", update(routine,
		`{"id": "cache", "updates": "manual", "anchors": "K1", "observed_at": "40d", "source": "files", "stated": []}`)},
	{"more homes", whole(routine, grow(0))},
	{"a later revocation", func(r *record) (write, class) {
		next := r.clone()
		listIn(next.plan, "steps")[2].(object)["at"] = fmt.Sprintf("%dd", 81+r.made)
		return write{plan: &next}, routine
	}},
	{"help that was stated", update(needsReason, `{"id": "client", "upstream": "none"}`)},
	{"a new cache in a pool", update(needsReason, `{"id": "new#", "group": "pool"}`)},
	{"a cache that leaves its pool", update(needsReason, `{"id": "pooled0", "group": "retired"}`)},
	{"another group", update(needsReason, `{"id": "host#", "group": "branch", "observed_at": "70d"}`)},
	{"more generated caches", whole(needsReason, grow(1))},
	{"a registered cache", whole(needsReason, func(in *inputs) {
		in.rows = append(in.rows, object{"id": fmt.Sprint("pooled", len(in.rows)), "group": "pool"})
	})},
	{"a resolver that leaves", whole(needsReason, func(in *inputs) { in.rows = slices.Delete(in.rows, 30, 31) })},
	{"a retraction", func(r *record) (write, class) {
		return write{retract: []object{{"id": fmt.Sprint("host", r.made), "software": "unbound"}}}, needsReason
	}},
	{"another step", func(r *record) (write, class) {
		next := r.clone()
		step := object{"id": fmt.Sprint("s", r.made), "at": fmt.Sprintf("%dd", 120+r.made)}
		next.plan["steps"] = append(listIn(next.plan, "steps"), step)
		return write{plan: &next}, needsReason
	}},
}

const routineMakers = 10
