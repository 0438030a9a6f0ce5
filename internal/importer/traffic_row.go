package importer

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"halvard.example/rollcall/internal/base/draw"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/importer/signals"
	"halvard.example/rollcall/internal/importer/traffic"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/population/facts"
	"halvard.example/rollcall/internal/population/inventory"
)

// A rehearsal passes over these columns.
const familyColumn, refetchColumn, queriesColumn = "# family", "# refetch", "# queries"

// traits is all that a source's row says, apart from its labels. Sources with the same share their cells.
type traits struct {
	streaks       string
	fleet         *traffic.Fleet
	inStep        uint32
	last          signals.Day
	period        int64
	site          int
	buffer        uint16
	tcp           traffic.TCPFinding
	ipv6, fetches bool
}

// A stretch is some sources in a row, with the queries and the signalling sources before them.
type stretch struct {
	first, signalling int
	queries           int64
}

const stretchLength = 1 << 16

func (im *trafficImport) describeAll() {
	var stretches []stretch
	var end stretch
	for _, s := range im.seen.Sources {
		if end.first%stretchLength == 0 {
			stretches = append(stretches, end)
		}
		end.first, end.queries = end.first+1, end.queries+s.Queries
		if s.Signals() {
			end.signalling++
		}
	}
	im.Rows = make([]Row, end.first)
	parallel.For(len(stretches), func(i int) { im.describe(stretches[i], end.queries) })
	if last := &im.Rows[end.first-1]; last.Cell("users") == strconv.FormatInt(im.Users/2, 10) {
		last.Cells = maps.Clone(last.Cells)
		last.Cells[inventory.NoTotals] = "" // It has the sum of the others.
	}
}

func (im *trafficImport) describe(at stretch, allQueries int64) {
	// Rounding the running sum makes the parts add up exactly.
	usersOf := func(queries int64) uint64 { return uint64(draw.MulDiv(queries, im.Users, allQueries)) }
	shared := map[traits]Cells{}
	var streaks []streak
	var key []byte
	for i := at.first; i < min(at.first+stretchLength, len(im.Rows)); i++ {
		s := im.seen.Sources[i]
		streaks = streaks[:0]
		if s.Signals() {
			streaks = im.appendStreaks(streaks, im.log.Of(at.signalling))
			at.signalling++
		}
		key = appendStreakKey(key[:0], streaks)
		t := traits{
			streaks: string(key), fleet: s.Fleet, inStep: s.InStep, last: signals.Day(int64(s.Last) / input.Day),
			period: s.Period(im.ttl), site: s.Site(), buffer: s.Buffer(),
			ipv6: s.Address.Addr().Is6(), fetches: s.FetchesKeys(), tcp: im.seen.TCP(s),
		}
		cells := shared[t]
		if cells == nil {
			cells = im.cellsOf(t, streaks)
			shared[t] = cells
		}
		own := &labels{im.Owners.Of(s.Address.Addr()), "", strconv.FormatInt(s.Queries, 10)}
		if im.Users > 0 {
			own[labelUsers] = strconv.FormatUint(usersOf(at.queries+s.Queries)-usersOf(at.queries), 10)
		}
		at.queries += s.Queries
		im.Rows[i] = Row{s.ID(), cells, own}
	}
}

// cellsOf writes down what was seen. What the user sets only fills the gaps, so it hides no bad news.
func (im *trafficImport) cellsOf(t traits, streaks []streak) Cells {
	cells := Cells{"updates": "opaque", "observed_at": input.FormatDate(t.last.Time())}
	if len(streaks) > 0 {
		cells = im.sourceCells(streaks, nil)
	} else if t.fetches {
		cells.assume("learned")
	}
	cells["group"] = facts.Traffic
	cells[familyColumn] = "ipv4"
	if t.ipv6 {
		cells[familyColumn], cells["mtu"] = "ipv6", "1480" // Its header is 20 bytes longer.
	}
	if im.Users > 0 {
		cells.assume("volume")
	}
	seen, given := im.pathOf(t), im.given("")
	if t.period > 0 {
		seen[refetchColumn] = input.FormatDuration(t.period)
	}
	if t.period > 0 && t.period < im.ttl*9/10 {
		seen["max_ttl"] = input.FormatDuration(t.period)
	}
	if t.fleet != nil {
		cells["group"], seen["restarts"] = fleetName(t.fleet), im.restartsOf(t)
	}
	if t.tcp.HasDoubt() {
		cells.assume("no-tcp")
		if works, err := input.ParseBool(given["tcp"]); works || err != nil {
			delete(given, "tcp")
		}
	}
	if days := daysOfTCP(t.tcp, cells["observed_at"]); days != "" {
		seen["settings_before"] = days
	}
	for _, field := range []string{"tcp", "edns"} {
		if given[field] != "" && seen[field] == "" {
			cells.assume(field)
		}
	}
	if (im.seen.Partial || im.seen.Lossy) && seen["site"] != "" {
		cells.assume("path")
	}
	maps.Copy(cells, seen)
	maps.DeleteFunc(given, func(field, _ string) bool { return seen[field] != "" })
	cells.complete(given).sign(facts.Traffic)
	return cells
}

func (im *trafficImport) pathOf(t traits) Cells {
	cells := Cells{}
	if t.site >= 0 {
		cells["site"] = im.sites[t.site]
	}
	if t.buffer > 0 {
		cells["edns"] = strconv.Itoa(int(t.buffer))
	}
	if t.tcp.Use >= traffic.TCPWorks {
		cells["tcp"] = strconv.FormatBool(t.tcp.Use == traffic.TCPWorks)
	}
	return cells
}

// daysOfTCP lists those of its doubts, and the one that showed its TCP, unless they are the row's own date.
func daysOfTCP(tcp traffic.TCPFinding, observed string) string {
	var entries []string
	add := func(day signals.Day, works bool) {
		date := input.FormatDate(day.Time())
		entries = append(entries, fmt.Sprintf("{at: %s, changed_by: %s, tcp: %t}", date, date, works))
	}
	if tcp.HasDoubt() && input.FormatDate(tcp.Doubted[0].Time()) != observed {
		add(tcp.Doubted[0], false)
		add(tcp.Doubted[1], false)
	}
	if tcp.Use >= traffic.TCPWorks && input.FormatDate(tcp.Tested.Time()) != observed {
		add(tcp.Tested, tcp.Use == traffic.TCPWorks)
	}
	if entries == nil {
		return ""
	}
	return "[" + strings.Join(slices.Compact(entries), ", ") + "]"
}

func fleetName(f *traffic.Fleet) string { return facts.FleetPrefix + strconv.Itoa(f.Number) }

// restartsOf keeps a member of a fleet in step. Traffic does not tell a restart from a cache that has expired, and
// only a restart fixes the time of a fetch however the resolver updates.
func (im *trafficImport) restartsOf(t traits) string {
	at, period := time.Unix(int64(t.inStep), 0), t.fleet.Period
	if period*population.MaxEvents <= 2*im.Plan.End {
		return "at " + input.FormatDate(at)
	}
	offset := ((at.Unix()-im.Plan.Start.Unix())%period + period) % period
	return fmt.Sprintf("every %s offset %s", input.FormatDuration(period), input.FormatDuration(offset))
}
