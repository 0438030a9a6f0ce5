package overload

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/population/populationtest"
	"halvard.example/rollcall/internal/population/populationtest/storm"
	"halvard.example/rollcall/internal/sim/census"
	"halvard.example/rollcall/internal/sim/engine"
	"halvard.example/rollcall/internal/sim/judge"
	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/internal/sim/reference"
	"halvard.example/rollcall/internal/sim/resolver"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/report"
	"halvard.example/rollcall/verdict"
)

func TestARehearsalEqualsThePlainSchedulers(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	var short atomic.Uint64
	t.Cleanup(func() {
		t.Logf("%d of %d inputs had drops", short.Load(), *cases)
		if *cases >= 12 && short.Load() < *cases/3 {
			t.Error("too few had drops for this test to mean anything")
		}
	})
	eachCase(t, func(t *testing.T, c populationtest.Case, seed uint64) {
		if compareWithPlain(t, jobOf(t, c, seed)).dropped() {
			short.Add(1)
		}
	})
}

func TestHoldDownsRunUnderOverloadAsInThePlainScheduler(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	eachOf(t, storm.Learning, func(t *testing.T, c populationtest.Case, seed uint64) {
		compareWithPlain(t, jobOf(t, c, seed))
	})
}

func TestSitesThatArriveOrChangeEqualThePlainSchedulers(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	kinds := []func(uint64) populationtest.Case{
		randomCase, randomCase, randomCase,
		func(seed uint64) populationtest.Case { return populationtest.Sized(seed, 8) },
		func(seed uint64) populationtest.Case { return populationtest.Changing(seed, 24).Recent() },
		func(seed uint64) populationtest.Case { return populationtest.Watched(seed, 40).Recent() },
		func(seed uint64) populationtest.Case { return populationtest.Brief(seed, 40).Recent() },
	}
	var short atomic.Uint64
	t.Cleanup(func() {
		t.Logf("%d of %d inputs had drops", short.Load(), *cases)
		if *cases >= 12 && short.Load() < *cases/3 {
			t.Error("too few had drops for this test to mean anything")
		}
	})
	draw := func(seed uint64) populationtest.Case { return kinds[seed%uint64(len(kinds))](seed).Reshaped(seed) }
	eachOf(t, draw, func(t *testing.T, c populationtest.Case, seed uint64) {
		if compareWithPlain(t, jobOf(t, c, seed)).dropped() {
			short.Add(1)
		}
	})
}

// compareWithPlain returns the whole play. The usual rehearsal, which trusts its census, must agree as far as it goes.
func compareWithPlain(t *testing.T, job *engine.Job) rehearsal {
	t.Helper()
	counted := must.Have(job.Census(t.Context(), engine.Options{}))
	terms, from := counted.Terms, counted.AmpleUntil
	if from > job.Timeline().Origin &&
		must.Have(reference.IsStrainedBefore(t.Context(), job.Timeline(), job.Roster(), from)) {
		t.Fatalf("no lottery is held before second %d, but a site is full earlier", from)
	}
	want := must.Have(reference.RehearseUnder(t.Context(), job.Timeline(), job.Roster(), terms))
	whole, usual := playAll(t, job), rehearse(t, job)
	compareShares(t, want.Shares, whole.shares())
	compareShares(t, want.Shares, usual.shares())
	for phase, plain := range judgePlainly(t, whole, want) {
		p := whole.phases[phase]
		for i, record := range whole.records(t, phase) {
			if record != want.Records[i][phase] {
				t.Fatalf("%s in %s (-plain +played):\n%s", whole.id(i), p.Step, cmp.Diff(want.Records[i][phase], record))
			}
		}
		want.Loads[phase] = inService(t, job, want.Loads[phase], p.To)
		if diff := cmp.Diff(want.Loads[phase], p.Sites, exactFigures(job)); diff != "" {
			t.Fatalf("the load in %s (-plain +played):\n%s", p.Step, diff)
		}
		comparePeaks(t, job, want.Shares, want.Loads[phase], p.Sites)
		checkWhenNeeded(t, job, p.Sites)
		if plain.Decision == report.Go && counted.Denials != nil { // The plain scheduler sends no denials.
			plain.Limit.Margin -= counted.Denials[phase].UsersAgainst(plain.Limit)
		}
		unconfirmed := plain.Decision == report.Go && p.Decision == report.Undecided &&
			(p.Stressed != nil || p.Denials != nil && isCrowded(t, job, phase, p.Denials))
		if p.Limit != nil && p.Limit.Margin != plain.Limit.Margin || p.Decision != plain.Decision && !unconfirmed {
			t.Errorf("%s is %s by %+v, want %s by %+v", p.Step, p.Decision, p.Limit, plain.Decision, plain.Limit)
		}
		if u := usual.phases[phase]; u.PlayedUntil.IsZero() && u.Digest != p.Digest {
			t.Errorf("%s has other records with the usual budget", p.Step)
		}
	}
	return whole
}

// inService leaves out the sites that arrive after a phase. Nobody may have asked those.
func inService(t *testing.T, job *engine.Job, sites []report.Site, end time.Time) []report.Site {
	t.Helper()
	arrived := len(job.Plan().SitesAt(max(end.Unix()-job.Plan().Start.Unix(), 1) - 1))
	for _, site := range sites[arrived:] {
		if site.UDP.Peak+site.TCP.Peak > 0 {
			t.Errorf("%s is asked before it arrives", site.Name)
		}
	}
	return sites[:arrived]
}

// exactFigures leaves out of a comparison what comes from a census's sample.
func exactFigures(job *engine.Job) cmp.Option {
	if census.Everybody(job.Roster().Len()) {
		return cmpopts.IgnoreFields(report.Load{}, "Needed", "NeededAt", "WhenNeeded")
	}
	return cmp.Comparer(func(a, b report.Load) bool {
		return a.Dropped == b.Dropped && a.OverloadedSeconds == b.OverloadedSeconds && cmp.Equal(a.Capacity, b.Capacity)
	})
}

// comparePeaks demands each peak that falls in a second with drops, however large the play is.
func comparePeaks(t *testing.T, job *engine.Job, shares *load.Shares, want, got []report.Site) {
	t.Helper()
	for site := range want {
		for transport := range keyset.Transports {
			plain, played := load.LaneOf(&want[site], transport), load.LaneOf(&got[site], transport)
			second := plain.PeakAt.Unix() - job.Plan().Start.Unix()
			if plain.Peak > 0 && shares.Of(site, 1<<transport, second) != load.All && played.Peak != plain.Peak {
				t.Errorf("site %d has the peak %d over %v, want %d at %v", site, played.Peak, transport, plain.Peak, plain.PeakAt)
			}
		}
	}
}

func compareShares(t *testing.T, want, got *load.Shares) {
	t.Helper()
	for now := want.Origin; now < min(want.End, got.PlayedUntil); {
		next := keyset.Never
		for site := range want.Sites {
			for _, way := range []load.Way{load.OverUDP, load.OverTCP} {
				wanted, until := want.At(site, way, now)
				played, playedUntil := got.At(site, way, now)
				if played != wanted {
					t.Fatalf("site %d has the share %d by way %d in second %d, want %d", site, played, way, now, wanted)
				}
				next = min(next, until, playedUntil)
			}
		}
		now = next
	}
}

// judgePlainly holds the plain scheduler's failures against the plan's limits. That scheduler knows no limits, so the
// engine adds what an excepted cause hides.
func judgePlainly(t *testing.T, job rehearsal, o *reference.Outcome) (phases []report.Phase) {
	t.Helper()
	frames := must.Have(judge.NewFrames(job.Plan(), job.Timeline()))
	tallies := make([]judge.Tally, len(frames))
	var drawn population.Resolver
	for i, accounts := range o.Accounts {
		shard := must.Have(job.Roster().Shard(job.Roster().ShardOf(i)))
		shard.Draw(i-shard.First, &drawn)
		if err := job.Uncover(t.Context(), job.stored, &drawn, accounts); err != nil {
			t.Fatal(err)
		}
		resolver.Splice(accounts) // A forecast counts only before its date.
		var failures [][]verdict.Failure
		for _, account := range accounts {
			failures = append(failures, account.Failures)
		}
		for phase, frame := range frames {
			tally := &tallies[phase]
			tally.Add(tally.Group(0), &o.Records[i][phase], drawn.Users)
			if resolver.PartlyOffline(accounts, phase) {
				tally.AddPartlyOffline(frame, failures, drawn.Users)
			} else {
				tally.AddCandidates(frame, failures, drawn.Users)
			}
		}
	}
	for phase, frame := range frames {
		phases = append(phases, frame.Complete(&tallies[phase], []string{"all"}))
	}
	return phases
}

// checkWhenNeeded holds that against the plan, since the plain scheduler does not say what a site needs.
func checkWhenNeeded(t *testing.T, job *engine.Job, sites []report.Site) {
	t.Helper()
	for i := range sites {
		for transport := range keyset.Transports {
			l := load.LaneOf(&sites[i], transport)
			if l.Needed == 0 || l.Capacity == nil {
				continue
			}
			at := l.NeededAt.Unix() - job.Plan().Start.Unix()
			planned := job.Timeline().LayoutAt(at).Sites[i]
			want, _ := planned.CapacityAt(transport, at)
			if transport == keyset.TCP && planned.Connections > 0 {
				want = min(want, planned.Connections/planned.Idle)
			}
			got := keyset.Unlimited
			if then := l.CapacityWhenNeeded(); then != nil {
				got = *then
			}
			if got != max(want, *l.Capacity) {
				t.Errorf("site %d is said to have %d over %v at %v, want %d", i, got, transport, l.NeededAt, want)
			}
		}
	}
}

// isCrowded reports whether the plain scheduler confirms that some denials may not fit beside the key set by a phase.
// The census adds the peak of the known load to that of the rest. Their number is tested by hand, in denials_test.go.
func isCrowded(t *testing.T, job *engine.Job, phase int, d *report.Denials) bool {
	t.Helper()
	ample := load.Terms{AmpleUntil: keyset.Never}
	known := must.Have(reference.RehearseUnder(t.Context(), job.Timeline(), job.Roster(), ample)).Loads
	most := must.Have(reference.Hold(t.Context(), job.Timeline(), job.Roster(), load.Lottery{Most: true})).Loads
	for k, sites := range known[:phase+1] {
		for i, s := range sites {
			if s.Name == d.Site && d.PerSecond > 0 && s.TCP.Capacity != nil &&
				d.PerSecond+s.TCP.Peak+most[k][i].TCP.Peak > *s.TCP.Capacity {
				return true
			}
		}
	}
	return false
}
