package workload

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
)

// cases are the folders of bench/cases.
var cases = []string{
	"giant-caches", "stranded", "minute-ttl", "short-ttl", "many-steps", "daily-restarts",
	"lossy-forwarders", "starved-alone", "starved-spill", "echoing-storm", "all-rules", "nightly",
}

// A variation is another workload, or by default the example, with one thing changed.
type variation struct {
	name, of         string
	plan, population edit
	// stretch, unless zero, multiplies the day of each step and of the end.
	stretch int
}

// An edit replaces each match of a pattern. Its zero value changes nothing.
type edit struct{ pattern, replacement string }

// storm matches the moment at which some of the example's resolvers all restart.
const storm = `\{at: \{uniform: \[2028-10-16T.*?\]\}\}`

var (
	stepDay = regexp.MustCompile(`\b(at|end): \d+`)

	tenfoldCapacity = edit{`per_second: \d+`, "${0}0"}
	tenfoldCount    = edit{`count: \d+`, "${0}0"}
	tenthOfCapacity = edit{`(per_second: \d+)0`, "$1"}
)

var variations = []variation{
	{name: "ttl-1h", plan: edit{`48h`, "1h"}},
	{name: "ttl-5m", plan: edit{`48h`, "5m"}},
	{name: "short-signatures", plan: edit{`21d(\s+resign_every:) 10d`, "3d$1 1d"}},
	{name: "fortnightly-zsk", plan: edit{`first_roll: .*10d`, "first_roll: 7d, roll_every: 14d, overlap: 2d"}},
	{name: "early-switch", plan: edit{`2028-07-11T16:00:00Z`, "2027-08-01"}},
	{name: "capacity-tenth", plan: tenthOfCapacity},
	{name: "capacity-hundredth", plan: edit{`(per_second: \d+)00`, "$1"}},
	{name: "islands-tcp-5", plan: edit{`tcp_per_second: 300,`, "tcp_per_second: 5,"}},
	{name: "islands-udp-20", plan: edit{`udp_per_second: 20000,`, "udp_per_second: 20,"}},
	{
		name: "north-out", plan: edit{
			`propagation: 1m`, "$0, outages: [{from: 2028-10-12, for: 10d}, {from: 100d, for: 60d}]",
		},
	},
	{name: "all-sites-out", plan: edit{`propagation: \d+m`, "$0, outages: [{from: 2028-07-12, for: 3d}]"}},
	{name: "bad-clocks", population: edit{`    users: 3\n`, "$0    clock_offset: {uniform: [-20d, 20d]}\n"}},
	{name: "lossy", population: edit{`loss: 0.2%`, "loss: 15%"}},
	{name: "two-hour-containers", population: edit{`mean_gap: 6d`, "mean_gap: 2h"}},
	{name: "monthly-storm", population: edit{`restarts: \[`, "$0{every: 30d, offset: {uniform: [0s, 30s]}}, "}},
	{name: "weekly-storm", population: edit{storm, "{every: 7d, offset: {uniform: [3h, 3h5s]}}"}},
	{name: "nightly-storm", population: edit{storm, "{every: 1d, offset: {uniform: [3h, 3h1m]}}"}},
}

// slowInputs each took the first model minutes.
var slowInputs = []variation{
	{name: "ttl-30m", plan: edit{`48h`, "30m"}},
	{name: "stranded-tenth", of: "stranded", plan: tenthOfCapacity},
	{name: "minute-ttl-tenth", of: "minute-ttl", plan: tenthOfCapacity},
	// Their retries, one in 15 minutes each, come to about what their only site serves.
	{name: "hovering-retries", of: "starved-alone", population: edit{
		`count: 10000\n    site: atoll\n.*`, "count: 1800\n    site: atoll\n    updates: manual"}},
	{name: "lossy-chain", of: "lossy-forwarders", plan: edit{`ttl: 1h`, "ttl: 20m"}, population: edit{
		`  - name: cache\n`,
		"  - {name: top, count: 100, software: unbound, restarts: [{mean_gap: 30d}]}\n$0    upstream: top\n"}},
	// A cache whose clock is behind goes on offering a copy whose signature has expired.
	{name: "expired-copies", of: "minute-ttl", plan: edit{
		`(?s)ttl: 1m(.*)21d(\s+resign_every:) 10d`, "ttl: 48h${1}3d$2 2d",
	}, population: edit{
		`  - name: top\n`, "$0    clock_offset: {uniform: [-3d, 0s]}\n"}},
}

// nightlyTTLs make the caches of fleets that restart every night expire together, more or less often.
var nightlyTTLs = []variation{
	{name: "nightly-5m", of: "nightly", plan: edit{`ttl: 1h`, "ttl: 5m"}},
	{name: "nightly-15m", of: "nightly", plan: edit{`ttl: 1h`, "ttl: 15m"}},
	{name: "nightly-30m", of: "nightly", plan: edit{`ttl: 1h`, "ttl: 30m"}},
	{name: "nightly-2h", of: "nightly", plan: edit{`ttl: 1h`, "ttl: 2h"}},
}

var others = []variation{
	{name: "six-years", of: "many-steps", stretch: 3},
	{name: "with-limits", plan: edit{`\nsteps:`, "\nlimits: {users_failing: 0.5%, after: 72h}\n$0"}},
	{name: "ample", of: "with-limits", plan: edit{`per_second: \d+`, "${0}000"}},
	{name: "ample-early", of: "ample", plan: edit{`2028-07-11T16:00:00Z`, "2027-09-01"}},
	{name: "with-limits-early", of: "with-limits", plan: edit{`2028-07-11T16:00:00Z`, "2027-09-01"}},
	{name: "twenty-million", plan: tenfoldCapacity, population: tenfoldCount},
	{name: "recurring-tenfold", of: "recurring", plan: tenfoldCapacity, population: tenfoldCount},
	{name: "later-revoke", plan: edit{`2028-10-10T`, "2028-10-11T"}},
}

func (v variation) apply() (Workload, error) {
	base, err := Named(cmp.Or(v.of, "halvard"))
	if err != nil {
		return base, err
	}
	plan, planErr := v.plan.apply(base.Plan)
	if v.stretch > 0 {
		plan = multiply(stepDay, plan, func(day int) int { return day * v.stretch })
	}
	population, err := v.population.apply(base.Population)
	return Workload{v.name, plan, population}, errors.Join(planErr, err)
}

func (e edit) apply(text string) (string, error) {
	pattern := regexp.MustCompile(e.pattern)
	if !pattern.MatchString(text) {
		return "", fmt.Errorf("nothing matches %s", e.pattern)
	}
	return pattern.ReplaceAllString(text, e.replacement), nil
}

// Sets returns the names of the workloads that share a target.
func Sets() map[string][]string {
	names := func(all []variation) (names []string) {
		for _, v := range all {
			names = append(names, v.name)
		}
		return names
	}
	return map[string][]string{
		"cases": cases, "variations": names(variations), "slow-inputs": names(slowInputs),
		"nightly-ttls": names(nightlyTTLs),
	}
}
