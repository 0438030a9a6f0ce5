package judge_test

import (
	"fmt"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/sim/judge"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/report"
	"halvard.example/rollcall/verdict"
)

// A world is a plan whose phases are the baseline, one after a change of the zone, and one after a checkpoint.
type world struct {
	*plan.Plan
	phases []keyset.Phase
	frames []*judge.Frame
}

func newWorld(start, change, checkpoint, end, limits string) world {
	return worldOf(fmt.Sprintf(`
start: %s
end: %s
zone: {dnskey_ttl: 1s, signature_validity: 21d, resign_every: 10d, zsk: {algorithm: RSASHA256}}
keys: {K1: {algorithm: RSASHA256}, K2: {algorithm: RSASHA256}}
initial: {publish: [K1], sign: [K1]}
steps: [{id: change, at: %s, publish: [K2]}, {id: checkpoint, at: %s}]
limits: %s`, start, end, change, checkpoint, limits))
}

func worldOf(text string) world {
	p := must.Have(plan.Parse("plan", []byte(text)))
	timeline := must.Have(keyset.Build(p))
	return world{p, timeline.Phases, must.Have(judge.NewFrames(p, timeline))}
}

// A member is a resolver, with the failures of each behaviour that it might have.
type member struct {
	users      int64
	offline    bool
	candidates [][]verdict.Failure
}

func failure(from, to int64, cause verdict.Cause) verdict.Failure {
	return verdict.Failure{Span: keyset.Span{From: from, To: to}, Cause: cause}
}

func failing(users int64, failures ...verdict.Failure) member {
	return member{users: users, candidates: [][]verdict.Failure{failures}}
}

func (w world) tally(phase int, members []member) *judge.Tally {
	tally := new(judge.Tally)
	for _, m := range members {
		if m.offline {
			tally.Add(tally.Group(0), &verdict.Record{Cause: verdict.Offline}, m.users)
		} else {
			tally.Add(tally.Group(0), &verdict.Record{Verdict: verdict.Validates}, m.users)
			tally.AddCandidates(w.frames[phase], m.candidates, m.users)
		}
	}
	return tally
}

func (w world) judge(phase int, members ...member) report.Phase {
	return w.frames[phase].Complete(w.tally(phase, members), []string{"all"})
}

// The zone changes on day 10, the checkpoint is on day 12, the grace ends on day 13, and the plan on day 20.
// Of 1,000 users, 10 may fail, and 100 at the peak.
func TestDecisionsWorkedOutByHand(t *testing.T) {
	const day, stale, clock = input.Day, verdict.StaleAnchor, verdict.ClockError
	for _, c := range []struct {
		why, limits string
		phase       int
		who         member
		want        string
	}{
		{"exactly the limit", "", 2, failing(10, failure(0, 20*day, stale)),
			"go: The margin in checkpoint is 0 users: 10 users are failing or unknown for 7d from 2027-01-14, " +
				"outside a grace, where users_failing allows 10."},
		{"the baseline has no grace", "", 0, failing(11, failure(day, day+60, stale)),
			"no-go: In baseline, 11 users are failing in a breach of 1m from 2027-01-02, outside a grace, " +
				"mainly of stale-anchor, where users_failing allows 10."},
		{"half a minute counts half", "", 0, failing(20, failure(day, day+30, stale)),
			"go: The margin in baseline is 0 users: 10 users are failing or unknown for 1m from 2027-01-02, " +
				"outside a grace, where users_failing allows 10."},
		{"a checkpoint does not end a grace", "", 2, failing(95, failure(12*day, 13*day, stale)),
			"go: The margin in checkpoint is 5 users: 95 users are failing or unknown in the minute from " +
				"2027-01-13, where peak allows 100."},
		{"nor does it begin one", "", 2, failing(95, failure(12*day, 13*day+60, stale)),
			"no-go: In checkpoint, 95 users are failing in a breach of 1m from 2027-01-14, outside a grace, " +
				"mainly of stale-anchor, where users_failing allows 10."},
		{"the peak holds in a grace", "", 1, failing(101, failure(11*day, 11*day+60, verdict.Overload)),
			"no-go: In change, 101 users are failing in the minute from 2027-01-12, mainly of overload, " +
				"where peak allows 100."},
		{"so does the last minute", "", 1, failing(11, failure(11*day, 12*day, stale)),
			"no-go: In change, 11 users are failing in the phase's last minute, 2027-01-12 23:59, " +
				"mainly of stale-anchor, where users_failing allows 10."},
		{"exactly as long as allowed", "for: 1h", 2, failing(50, failure(15*day, 15*day+3600, stale)),
			"go: The margin in checkpoint is 10 users: users_failing allows 10, and none of that is used."},
		{"a minute longer", "for: 1h", 2, failing(50, failure(15*day, 15*day+3660, stale)),
			"no-go: In checkpoint, 50 users are failing in a breach of 1h 1m from 2027-01-16, outside a grace, " +
				"mainly of stale-anchor, where users_failing allows 10."},
		{"an excepted cause hides no other", "except: [clock-error]", 0,
			failing(50, failure(0, day, clock), failure(day, 2*day, stale)),
			"no-go: In baseline, 50 users are failing in a breach of 1d from 2027-01-02, outside a grace, " +
				"mainly of stale-anchor, " +
				"where users_failing allows 10 (not counting clock-error)."},
		{"a breach is told whole", "", 0,
			failing(60, failure(30, 90, stale), failure(90, 120, clock), failure(120, 140, stale)),
			"no-go: In baseline, 60 users are failing in a breach of 3m from 2027-01-01, outside a grace, " +
				"mainly of stale-anchor, " +
				"where users_failing allows 10."},
		{"no candidate", "", 0, member{users: 11},
			"undecided: In baseline, 11 users are unknown (the population leaves it open) and 0 failing in a breach " +
				"of 10d from 2027-01-01, outside a grace, " +
				"where users_failing allows 10."},
		{"offline", "", 0, member{users: 11, offline: true},
			"undecided: In baseline, 11 users are unknown (mainly offline) and 0 failing in a breach of 10d from " +
				"2027-01-01, outside a grace, " +
				"where users_failing allows 10."},
	} {
		w := newWorld("2027-01-01", "10d", "12d", "20d", "{users_failing: 1%, "+c.limits+"}")
		p := w.judge(c.phase, c.who, failing(1000-c.who.users))
		if got := fmt.Sprintf("%s: %s", p.Decision, p.Reason()); got != c.want {
			t.Errorf("%s:\n got %s\nwant %s", c.why, got, c.want)
		}
	}
}

func TestTheMinuteInWhichAGraceEndsIsOutsideIt(t *testing.T) {
	w := newWorld("2027-01-01", "1d30s", "5d", "6d", "{users_failing: 1%, after: 1h, for: 45s}")
	const minute = input.Day + input.Hour
	for until, want := range map[int64]report.Decision{minute: report.Go, minute + 60: report.NoGo} {
		got := w.judge(1, failing(980), failing(20, failure(minute-600, until, verdict.StaleAnchor))).Decision
		if got != want {
			t.Errorf("a failure until %d is %s, want %s", until, got, want)
		}
	}
}

func TestAnErrorOfCheckLeavesItsPhaseUndecided(t *testing.T) {
	w := worldOf(`
start: 2027-01-01
end: 40d
zone: {dnskey_ttl: 48h, signature_validity: 21d, resign_every: 10d, zsk: {algorithm: RSASHA256}}
keys: {K1: {algorithm: RSASHA256}, K2: {algorithm: RSASHA256}}
initial: {publish: [K1], sign: [K1]}
steps: [{id: publish, at: 0d, publish: [K2]}, {id: switch, at: 10d, sign: [K2]}]
limits: {users_failing: 1%}`)
	r := report.Report{Phases: []report.Phase{w.judge(0, failing(1)), w.judge(1, failing(1)), w.judge(2, failing(1))}}
	r.Decide()
	want := "In switch the plan breaks ksk-pre-publication, as `rollcall check` shows."
	if r.Decision != report.Undecided || r.Reason != want {
		t.Errorf("the run is %s: %s", r.Decision, r.Reason)
	}
	if r.Phases[0].Decision != report.Go || r.Phases[1].Decision != report.Go {
		t.Errorf("the empty baseline is %s, and publish %s", r.Phases[0].Decision, r.Phases[1].Decision)
	}
}

func TestTooManyUsersToAddUpAreNeverAGo(t *testing.T) {
	w := newWorld("2027-01-01", "10d", "12d", "20d", "{users_failing: 1%}")
	if p := w.judge(0, failing(1<<62, failure(30, input.Day, verdict.Overload))); p.Decision != report.Undecided {
		t.Errorf("the phase is %s", p.Decision)
	}
}

// failingBySecond returns how many users there are, and how many are known to fail and might fail in each second.
func (w world) failingBySecond(members []member) (users int64, known, possible []int64) {
	limits := w.Limits
	known, possible = make([]int64, w.End), make([]int64, w.End)
	for _, m := range members {
		users += m.users
		votes := make([]int, w.End)
		for _, f := range slices.Concat(m.candidates...) {
			for at := f.From; at < min(f.To, w.End) && !slices.Contains(limits.Except, f.Cause.String()); at++ {
				votes[at]++
			}
		}
		for at, n := range votes {
			if n > 0 && n == len(m.candidates) {
				known[at] += m.users
			}
			if n > 0 || len(m.candidates) == 0 && (!m.offline || !slices.Contains(limits.Except, "offline")) {
				possible[at] += m.users
			}
		}
	}
	return users, known, possible
}

// bySecond decides a phase straight from the definition, and returns its worst minute.
func (w world) bySecond(phase int, members []member) (decision report.Decision, worstAt, worstUsers int64) {
	span, limits := w.phases[phase].Span, w.Limits
	users, known, possible := w.failingBySecond(members)
	var graceEnd int64
	if phase > 0 {
		graceEnd = w.Steps[0].At + limits.After
	}
	breaks := func(failing []int64) (broken bool) {
		worst, inARow := big.NewRat(-1, 1), int64(0)
		for from, to := span.From, span.From; from < span.To; from = to {
			var userSeconds int64
			for ; to == from || to < span.To && w.Time(to).Second() != 0; to++ {
				userSeconds += failing[to]
			}
			over := func(ppb int64) bool { return userSeconds*input.Whole > ppb*users*(to-from) }
			if graceEnd < to+int64(60-w.Time(to).Second())%60 {
				inARow += to - from
			}
			if !over(limits.UsersFailingPPB) {
				inARow = 0
			}
			broken = broken || over(limits.Peak()) || inARow > limits.For ||
				to == span.To && over(limits.UsersFailingPPB)
			if share := big.NewRat(userSeconds, to-from); share.Cmp(worst) > 0 {
				worst = share
				worstAt = from
				worstUsers = (userSeconds + to - from - 1) / (to - from)
			}
		}
		return broken
	}
	switch mightBreak := breaks(possible); {
	case breaks(known):
		return report.NoGo, worstAt, worstUsers
	case mightBreak, !slices.ContainsFunc(members, func(m member) bool { return m.users > 0 }):
		return report.Undecided, worstAt, worstUsers
	}
	return report.Go, worstAt, worstUsers
}

func randomWorld(r *rand.Rand, end int64) world {
	change := 1 + r.Int64N(end/2)
	return newWorld(fmt.Sprintf("2027-01-01T00:00:%02dZ", r.IntN(2)*r.IntN(60)),
		fmt.Sprint(change, "s"), fmt.Sprint(change+1+r.Int64N(end/3), "s"), fmt.Sprint(end, "s"),
		fmt.Sprintf("{users_failing: %d%%, peak: %d%%, after: %ds, for: %ds, except: %s}", r.IntN(40), 20+r.IntN(80),
			r.Int64N(end/2), r.Int64N(2)*r.Int64N(end/8),
			[]string{"[]", "[overload]", "[offline, clock-error]"}[r.IntN(3)]))
}

func randomMember(r *rand.Rand, end int64) member {
	m := member{users: r.Int64N(50), offline: r.IntN(20) == 0}
	for range []int{0, 2, 2, 3, 1}[min(r.IntN(20), 4)] {
		var failures []verdict.Failure
		pace := 1 + end>>r.IntN(10)
		for at := r.Int64N(pace); at < end && !m.offline; at += r.Int64N(3) * r.Int64N(4*pace) {
			cause := []verdict.Cause{verdict.Overload, verdict.ClockError, verdict.StaleAnchor}[r.IntN(3)]
			failures = append(failures, failure(at, at+1+r.Int64N(pace), cause))
			at = failures[len(failures)-1].To
		}
		if !m.offline {
			m.candidates = append(m.candidates, failures)
		}
	}
	return m
}

func TestMergedTalliesDecideAsTheDefinitionDoes(t *testing.T) {
	testsize.Long(t)
	seen := map[string]int{}
	for seed := range uint64(600) {
		r := rand.New(rand.NewPCG(seed, 0))
		end := 100 + r.Int64N(3000)
		if seed%40 == 0 {
			end = 4 * input.Day // several pages
		}
		w, phase := randomWorld(r, end), r.IntN(3)
		members := make([]member, 1+r.IntN(20))
		for i := range members {
			members[i] = randomMember(r, end)
		}
		whole, merged := w.tally(phase, members), new(judge.Tally)
		r.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
		for part := range slices.Chunk(members, 1+r.IntN(5)) {
			sent := new(judge.Tally)
			if err := sent.UnmarshalBinary(must.Have(w.tally(phase, part).MarshalBinary())); err != nil {
				t.Fatalf("seed %d: %v", seed, err)
			}
			merged.Merge(sent)
		}
		if !merged.Equal(whole) {
			t.Fatalf("seed %d: the merged tally differs from the whole", seed)
		}

		p := w.frames[phase].Complete(merged, []string{"all"})
		decision, worstAt, worstUsers := w.bySecond(phase, members)
		l := p.Limit
		if p.Decision != decision || !l.WorstAt.Equal(w.Time(worstAt)) || l.WorstUsers != worstUsers ||
			(l.Margin >= 0 && merged.Users > 0) != (decision == report.Go) {
			t.Fatalf("seed %d: %s with %+v, want %s with %d users at %s",
				seed, p.Decision, *l, decision, worstUsers, w.Time(worstAt))
		}
		if !slices.ContainsFunc(p.Curve,
			func(c report.Point) bool { return c.At.Equal(p.Limit.WorstAt) && c.Users >= worstUsers }) {
			t.Fatalf("seed %d: the curve misses the worst minute", seed)
		}
		seen[fmt.Sprint(decision, " ", p.Limit.Rule)]++
	}
	if len(seen) != 9 {
		t.Errorf("some rule never gave some decision: %v", seen)
	}
}

func TestADamagedTallyIsRefused(t *testing.T) {
	w := newWorld("2027-01-01", "10d", "12d", "20d", "{users_failing: 1%}")
	data := must.Have(w.tally(0, []member{failing(1000, failure(5, 500, verdict.Overload))}).MarshalBinary())
	for _, damaged := range [][]byte{
		nil, data[:len(data)-1], append(slices.Clone(data), 0xfe, 0xff, 0xff, 0xff, 0x7f, 0, 0, 0, 0),
	} {
		if err := new(judge.Tally).UnmarshalBinary(damaged); err == nil {
			t.Errorf("%d bytes of %d were taken for a tally", len(damaged), len(data))
		}
	}
}

// BenchmarkTally counts two million failures of up to ten minutes in 32 tallies of a two-year phase.
func BenchmarkTally(b *testing.B) {
	const end = 2 * input.Year
	w := newWorld("2027-01-01", "1s", "2s", "730d", "{users_failing: 1%}")
	for name, start := range map[string]func(*rand.Rand) int64{
		"scattered": func(r *rand.Rand) int64 { return r.Int64N(end) },
		"switch":    func(r *rand.Rand) int64 { return r.Int64N(2 * input.Day) },
		"storms":    func(r *rand.Rand) int64 { return r.Int64N(360)*12*input.Hour + r.Int64N(600) },
	} {
		fill := func() []*judge.Tally {
			r, tallies := rand.New(rand.NewPCG(1, 1)), make([]*judge.Tally, 32)
			for i := range tallies {
				tallies[i] = &judge.Tally{Users: 1 << 20}
				for range 2_000_000 / len(tallies) {
					from := start(r)
					tallies[i].AddFailures(w.frames[2], []verdict.Failure{
						failure(from, from+1+r.Int64N(600), verdict.Overload),
					}, 7)
				}
			}
			return tallies
		}
		tallies, merged := fill(), new(judge.Tally)
		b.Run(name+"/add", func(b *testing.B) {
			for b.Loop() {
				fill()
			}
		})
		b.Run(name+"/merge", func(b *testing.B) {
			for b.Loop() {
				merged = new(judge.Tally)
				for _, tally := range tallies {
					merged.Merge(tally)
				}
			}
		})
		b.Run(name+"/decide", func(b *testing.B) {
			for b.Loop() {
				w.frames[2].Complete(merged, nil)
			}
		})
	}
}

func TestACrowdIsTalliedAsItsPartsAre(t *testing.T) {
	testsize.Long(t)
	const end = input.Day
	r := rand.New(rand.NewPCG(1, 0))
	w, members := randomWorld(r, end), make([]member, 2000)
	for i := range members {
		members[i] = randomMember(r, end)
		members[i].users <<= r.IntN(40)
	}
	for phase := range w.phases {
		whole, merged := w.tally(phase, members), new(judge.Tally)
		for part := range slices.Chunk(members, 7) {
			merged.Merge(w.tally(phase, part))
		}
		if !merged.Equal(whole) {
			t.Errorf("phase %d: the merged tally differs from the whole", phase)
		}
		p := w.frames[phase].Complete(whole, []string{"all"})
		// The definition's products would overflow, so only the worst minute is compared.
		_, at, users := w.bySecond(phase, members)
		if !p.Limit.WorstAt.Equal(w.Time(at)) || p.Limit.WorstUsers != users {
			t.Errorf("phase %d: %+v, want %d users at %s", phase, *p.Limit, users, w.Time(at))
		}
	}
}
