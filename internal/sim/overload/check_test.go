package overload_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"halvard.example/rollcall/internal/base/draw"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/overload"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/report"
)

// A crowd is made-up resolvers that a root answered at once, whatever its capacity.
type crowd struct {
	count int
	class overload.Class
	// They start evenly over the seconds of starts, and again in any cycle. flood is each one's from then on.
	starts    keyset.Span
	every     int64
	flood     overload.Rate
	candidate int
}

func (c crowd) enter(served *overload.Served, end int64) {
	for i := range c.count {
		member := overload.NewMember(draw.Key(i), 0, c.flood, c.candidate, c.candidate+1)
		span := keyset.Span{From: c.starts.From + int64(i)%(c.starts.To-c.starts.From), To: end}
		var cycles []population.Cycle
		if c.every > 0 {
			cycles = append(cycles, population.Cycle{First: span.From, Every: c.every})
		}
		if served.Wants(&member) {
			served.Demand(&member, &overload.Demand{Class: c.class, Flood: c.flood}, span)
			if c.class.Period > 0 {
				served.Spell(&member, spellOf(c.class, span, cycles...))
			}
		}
	}
}

func TestCheckFindsWhatWasServedOverTheCapacity(t *testing.T) {
	const hour, day = input.Hour, input.Day
	from := func(at, seconds int64) keyset.Span { return keyset.Span{From: at, To: at + seconds} }
	once := patient.Class
	hourly := patient.Class
	flooding := overload.Class{Route: threeTries}
	hourly.Period = int32(hour)
	truncated := once
	truncated.Buffer = 1
	const hundred, lowered = "udp_per_second: 100", "udp_per_second: 5000, changes: [{at: 1d, udp_per_second: 10}]"
	for _, c := range []struct {
		why, site string
		crowd     crowd
		// want holds each finding's kind, transport and hour, and how many times the capacity was served.
		want string
	}{
		{"a burst", hundred, crowd{count: 1000, class: once, starts: from(hour, 1)}, "over-capacity udp 1 10"},
		{"the same over ten seconds", hundred, crowd{count: 1000, class: once, starts: from(hour, 10)}, ""},
		{"full for two days", hundred, crowd{count: 360_000, class: hourly, starts: from(0, hour)}, ""},
		{"too full for an hour", "udp_per_second: 50",
			crowd{count: 360_000, class: once, starts: from(0, hour)}, "over-capacity udp 0 2"},
		{"an echo meets less capacity", lowered,
			crowd{count: 100, class: hourly, starts: from(60, 1)}, "over-capacity udp 24 10"},
		{"so does a cycle", lowered,
			crowd{count: 100, class: once, starts: from(hour, 1), every: day}, "over-capacity udp 25 10"},
		{"large replies need TCP", "tcp_per_second: 100",
			crowd{count: 500, class: truncated, starts: from(hour, 1)}, "over-capacity tcp 1 5"},
		{"small ones do not", "tcp_per_second: 100", crowd{count: 500, class: once, starts: from(hour, 1)}, ""},
		{"a flood", hundred,
			crowd{
				count: 300, class: flooding, starts: from(day, 1), flood: overload.PerSecond,
			}, "over-capacity udp 24 3"},
		{"a flood that fits", hundred,
			crowd{count: 100, class: flooding, starts: from(day, 1), flood: overload.PerSecond}, ""},
		{"a second candidate", hundred,
			crowd{count: 1000, class: once, starts: from(hour, 1), candidate: 1}, "other-candidate udp 1 0"},
		{"a sample of two million", "udp_per_second: 100000",
			crowd{count: 2_000_000, class: once, starts: from(hour, 5)}, "over-capacity udp 1 4"},
		{"that fit", "udp_per_second: 100000", crowd{count: 2_000_000, class: hourly, starts: from(hour, 20)}, ""},
	} {
		calendar := overload.NewCalendar(calendarOf("{name: a, "+c.site+"}").Timeline, c.crowd.count)
		var count overload.Count
		c.crowd.enter(overload.NewServed(calendar, calendar.Ample, &count), calendar.End)
		var got []string
		for _, u := range must.Have(overload.Check(t.Context(), calendar, calendar.Ample, &count, inAll(calendar), nil)) {
			at := (u.At.Unix() - calendar.Start.Unix()) / hour
			times := float64(u.Served) / float64(max(u.Capacity, 1))
			got = append(got, fmt.Sprintf("%s %s %d %.0f", u.Kind, u.Transport, at, times))
		}
		if strings.Join(got, ", ") != c.want {
			t.Errorf("%s: got %q, want %q", c.why, got, c.want)
		}
	}
}

func inAll(calendar *overload.Calendar) []bool {
	return slices.Repeat([]bool{true}, len(calendar.Phases))
}

func TestCheckFollowsLoadThroughALongPlan(t *testing.T) {
	const day = input.Day
	daily, flooding := patient.Class, overload.Class{Route: threeTries}
	daily.Period = int32(day)
	calendar := calendarUntil("500d", "{name: a, udp_per_second: 5000, changes: [{at: 250d, udp_per_second: 10}]}")
	early := keyset.Span{From: 60, To: 61}
	for why, c := range map[string]crowd{
		"an echo":            {count: 100, class: daily, starts: early},
		"a flood":            {count: 100, class: flooding, starts: early, flood: overload.PerSecond},
		"a second candidate": {count: 100, class: daily, starts: early, candidate: 1},
	} {
		var count overload.Count
		c.enter(overload.NewServed(calendar, calendar.Ample, &count), calendar.End)
		got := must.Have(overload.Check(t.Context(), calendar, calendar.Ample, &count, inAll(calendar), nil))
		if len(got) != 1 || (got[0].At.Unix()-calendar.Start.Unix())/day != 250 {
			t.Errorf("%s: got %v, want one finding on day 250", why, got)
		}
	}
}

func TestOtherCandidatesAreCountedOnlyWhereAsked(t *testing.T) {
	hourly := patient.Class
	hourly.Period = int32(input.Hour)
	calendar := calendarUntil("3d", "{name: a, udp_per_second: 10}")
	for candidate, want := range [...]report.UnconfirmedKind{report.OverCapacity, report.OtherCandidate} {
		var count overload.Count
		c := crowd{count: 100, class: hourly, starts: keyset.Span{From: 60, To: 61}, candidate: candidate}
		c.enter(overload.NewServed(calendar, calendar.Ample, &count), calendar.End)
		got := must.Have(overload.Check(t.Context(), calendar, calendar.Ample, &count, []bool{false, true}, nil))
		if len(got) != 1 || got[0].Kind != want || calendar.PhaseAt(got[0].At.Unix()-calendar.Start.Unix()) != candidate {
			t.Errorf("got %v, want one finding of %s, in phase %d", got, want, candidate)
		}
	}
}
