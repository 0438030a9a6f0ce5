// Package fleet makes up an inventory with one row for each resolver, and the updates and signals that would follow
// it through Plan. Each row depends only on the Fleet and its own number, so the three kinds of file agree.
package fleet

import (
	"bufio"
	_ "embed"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"strconv"
	"strings"
	"time"
)

// Plan is the text of the rollover.
//
//go:embed plan.yaml
var Plan []byte

// Steps has each step of Plan by its day.
var Steps = map[int]string{Published: "publish", 468: "switch", revoked: "revoke", 622: "remove", 684: "destroy"}

// These are days of Plan.
const (
	Published, revoked = 10, 566
	holdDown           = 30
	never              = math.MaxInt
)

const rowsPerCache, rowsPerOwner = 200, 40

// Date returns that of a day of Plan.
func Date(day int) string {
	return time.Date(2025, time.January, 1+day, 0, 0, 0, 0, time.UTC).Format(time.DateOnly)
}

// A Fleet is some made-up resolvers.
type Fleet struct {
	Rows int
	Seed uint64
}

// WriteInventory writes them all.
func (f Fleet) WriteInventory(path string) error {
	const header = "id,group,owner,users,software,updates,anchors,observed_at,upstream,restarts,offline,installs," +
		"state,tcp,fragments,edns,max_ttl,clock_offset\n"
	return f.write(path, header, 0, 1, f.row)
}

// WriteUpdate writes a look at the files of a share of them.
func (f Fleet) WriteUpdate(path string, day int, share float64) error {
	return f.write(path, lookHeader, day, share, func(r resolver) string { return r.look(day) })
}

// WriteLook writes a look at the files of one that is no cache.
func (f Fleet) WriteLook(path string, day int) error {
	for number := 1; ; number++ {
		if line := f.resolver(number).look(day); line != "" {
			return os.WriteFile(path, []byte(lookHeader+line), 0o600)
		}
	}
}

const lookHeader = "id,anchors,learned,observed_at\n"

// look is empty for a resolver that has no files to read.
func (r resolver) look(day int) string {
	anchors, learned := r.keys(day)
	return only(r.updates != "opaque", strings.Join([]string{id(r.number), anchors, learned, Date(day)}, ",")+"\n")
}

// WriteSignals writes a log in which a share of all signal. The tags of K1 and K2 are 1111 and 2222.
func (f Fleet) WriteSignals(path string, day int, share float64) error {
	return f.write(path, "", day, share, func(r resolver) string {
		anchors, learned := r.keys(day)
		hasNew := strings.HasSuffix(anchors, "K2") || strings.HasSuffix(learned, "K2")
		tags := strings.Trim(only(learned != "K2", "1111")+only(hasNew, ",2222"), ",")
		return fmt.Sprintln(Date(day), id(r.number), tags, 1+r.number%5)
	})
}

func (f Fleet) write(path, header string, day int, share float64, line func(resolver) string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	out, seen := bufio.NewWriter(file), f.dice(-1-day)
	fmt.Fprint(out, header)
	for number := range f.Rows {
		if seen.chance(share) {
			fmt.Fprint(out, line(f.resolver(number)))
		}
	}
	return errors.Join(out.Flush(), file.Close())
}

// id returns an address of the documentation prefix. The factor is odd, so no two numbers share one.
func id(number int) string {
	scattered := (number + 1) * 2654435761 % (1 << 28)
	return fmt.Sprintf("2001:db8:%x:%x::53", 0x1000+scattered>>14, 0x1000+scattered%(1<<14))
}

func only(applies bool, text string) string {
	if applies {
		return text
	}
	return ""
}

type dice struct{ *rand.Rand }

func (f Fleet) dice(address int) dice {
	return dice{rand.New(rand.NewPCG(f.Seed, uint64(address)*0x9e3779b97f4a7c15))}
}

func (d dice) chance(share float64) bool { return d.Float64() < share }

// rank is below count, about as often as Zipf's law says.
func (d dice) rank(count int) int {
	return min(int(math.Pow(float64(count+1), d.Float64())), count) - 1
}

// A mix gives each value a share in percent.
type mix[T any] []struct {
	percent int
	value   T
}

func (m mix[T]) draw(d dice) T {
	for lot := d.IntN(100); lot >= m[0].percent; m = m[1:] {
		lot -= m[0].percent
	}
	return m[0].value
}

type kind struct {
	group                   string
	leastUsers, behindCache float64
	software, restarts      mix[string]
}

var (
	servers = mix[string]{{42, "bind"}, {38, "unbound"}, {8, "knot"}, {12, "powerdns"}}
	rarely  = mix[string]{{30, ""}, {30, "mean_gap 90d"}, {30, "mean_gap 45d"}, {10, "every 30d offset Nm"}}
	often   = mix[string]{{30, "mean_gap 60d"}, {40, "mean_gap 20d"}, {20, "mean_gap 7d"}, {10, "every 7d offset Nm"}}
	cache   = kind{"cache", 0, 0, mix[string]{{45, "bind"}, {45, "unbound"}, {10, "knot"}}, rarely}
	kinds   = mix[kind]{
		{2, kind{"isp", 400, 0, servers, rarely}},
		{23, kind{"enterprise", 15, 0.3, servers, rarely}},
		{20, kind{"host", 1, 0.5, mix[string]{{60, "unbound"}, {10, "knot"}, {30, "resolved"}}, often}},
		{53, kind{"gateway", 2, 0.6, mix[string]{{50, "dnsmasq"}, {40, "unbound"}, {10, "knot"}}, often}},
		{2, kind{"appliance", 1, 0.3, mix[string]{{100, ""}}, rarely}},
	}
	updates = mix[string]{{93, "automatic"}, {6, "package"}, {1, "manual"}}
	states  = mix[string]{{97, ""}, {2, "lost"}, {1, "read-only"}}
	buffers = mix[string]{{85, ""}, {8, "4096"}, {5, "1452"}, {2, "512"}}
	ttlCaps = mix[string]{{90, ""}, {7, "1d"}, {2, "6h"}, {1, "1h"}}
)

// A resolver has all that its keys depend on, and the dice for the rest.
type resolver struct {
	dice
	kind                     kind
	number, installDay       int
	software, updates, state string
}

func (f Fleet) resolver(number int) resolver {
	r := resolver{dice: f.dice(number), kind: cache, number: number, installDay: never, updates: "automatic"}
	if !r.isCache() {
		r.kind, r.updates = kinds.draw(r.dice), updates.draw(r.dice)
	}
	r.software = r.kind.software.draw(r.dice)
	switch {
	case r.software == "":
		r.updates = "opaque"
	case r.updates != "automatic" || r.isCache():
	case r.software == "powerdns" || r.onlyForwards():
		r.updates = "package"
	default:
		r.state = states.draw(r.dice)
	}
	if r.updates == "package" && r.chance(0.98) || r.updates == "manual" && r.chance(0.8) {
		delay := r.Float64()
		r.installDay = Published + 5 + int(430*delay*delay)
	}
	return r
}

func (r resolver) isCache() bool { return r.number%rowsPerCache == 0 }

func (r resolver) onlyForwards() bool { return r.software == "dnsmasq" || r.software == "resolved" }

// keys returns what a look on some day would show.
func (r resolver) keys(day int) (anchors, learned string) {
	const firstSeen = Published + 1
	switch {
	case r.updates != "automatic":
		return "K1" + only(day > r.installDay, " K2"), ""
	case r.state != "" || day <= firstSeen:
		return "K1", "K1"
	case day <= firstSeen+holdDown:
		return "K1", "K1 K2@" + Date(firstSeen)
	case day <= revoked+2:
		return "K1", "K1 K2"
	}
	return "K1", "K2"
}

func (f Fleet) row(r resolver) string {
	const mostUsers, weekMinutes = 2_000_000, 7 * 24 * 60
	known, caches := r.updates != "opaque", (f.Rows-1)/rowsPerCache+1
	odd := func(share float64, text string) string { return only(!r.isCache() && r.chance(share), text) }
	stay := r.Float64()
	return strings.Join([]string{
		id(r.number), r.kind.group, fmt.Sprint("owner-", 1+r.rank(f.Rows/rowsPerOwner+1)),
		strconv.Itoa(int(min(r.kind.leastUsers/math.Pow(1-r.Float64(), 0.75), mostUsers))), r.software, r.updates,
		only(known, "K1"), only(known && r.chance(0.5), Date(-1-r.IntN(90))),
		only(r.onlyForwards() || r.chance(r.kind.behindCache), id(r.rank(caches)*rowsPerCache)),
		strings.Replace(r.kind.restarts.draw(r.dice), "N", strconv.Itoa(r.IntN(weekMinutes)), 1),
		odd(0.02, fmt.Sprintf("at %s for %dd", Date(r.IntN(700)), 1+int(60*stay*stay*stay))),
		only(r.installDay != never, "at "+Date(min(r.installDay, revoked))+" anchors K1 K2"), r.state,
		odd(0.004, "false"), odd(0.1, "false"), buffers.draw(r.dice), ttlCaps.draw(r.dice),
		odd(0.01, fmt.Sprint(r.IntN(600)-300, "s")),
	}, ",") + "\n"
}
