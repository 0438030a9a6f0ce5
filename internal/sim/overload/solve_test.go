package overload_test

import (
	"bytes"
	"os"
	"os/exec"
	"regexp"
	"testing"

	"github.com/google/go-cmp/cmp"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/sim/overload"
	"halvard.example/rollcall/keyset"
)

// expectShare allows for a share's being rounded down to eight bits.
func expectShare(t *testing.T, shares *overload.Shares, site int, second int64, want float64) {
	t.Helper()
	if got := shareAt(shares, site, second); got > want*1.001 || got < want*0.985 {
		t.Errorf("site %d serves %.4f in second %d, want %.4f", site, got, second, want)
	}
}

func TestAFloodGetsTheCapacityOverTheLoad(t *testing.T) {
	calendar := calendarOf("{name: a, udp_per_second: 100}")
	census := newCensus(calendar)
	census.flood(80, 0)
	census.flood(80, input.Day)
	shares, loads := solve(t, calendar, &census.Count)
	expectShare(t, shares, 0, input.Day-1, 1)
	expectShare(t, shares, 0, input.Day, 100.0/160)

	calm, over := loads[0][0].UDP, loads[1][0].UDP
	got := []int64{
		calm.Dropped, calm.Needed, over.Offered, over.Dropped, over.Peak, over.Needed, over.Sustained,
		over.SaturatedSeconds, over.DailyServed[0],
	}
	// What is needed is half as much again than the mean, 5.6 times its square root, and 11.2 while nobody is in step.
	diff := cmp.Diff([]int64{0, 182, 160 * input.Day, 60 * input.Day, 160, 323, 160, input.Day, 100 * input.Day}, got)
	if diff != "" {
		t.Errorf("figures (-want +got):\n%s", diff)
	}
}

func TestABurstLosesTheCapacityInEachTryAndComesBackAfterItsPause(t *testing.T) {
	calendar := calendarOf("{name: a, udp_per_second: 100}")
	census := newCensus(calendar)
	census.fleet(patient, 1000, 5000)
	shares, loads := solve(t, calendar, &census.Count)
	for second, want := range map[int64]float64{
		4999: 1, 5000: 100.0 / 1000, 5001: 1, 5002: 100.0 / 900, 5004: 100.0 / 800, 5006: 1,
		5905: 1, 5906: 100.0 / 700, 5908: 100.0 / 600, 6812: 100.0 / 400,
	} {
		expectShare(t, shares, 0, second, want)
	}
	// The steady load is a small fraction of one query. The need is 1,500, 5.6 times the root of the peak, and 26.
	if load := loads[0][0].UDP; load.Peak < 1000 || load.Peak > 1001 || load.Needed != 1704 || !load.PeakExact {
		t.Errorf("the peak is %d and the need %d, want 1000", load.Peak, load.Needed)
	}
}

func TestSecondTriesGoToAnotherSite(t *testing.T) {
	calendar := calendarOf("{name: a, udp_per_second: 100}, {name: b, udp_per_second: 300}")
	census := newCensus(calendar)
	census.fleet(patient, 1000, 5000)
	shares, loads := solve(t, calendar, &census.Count)
	expectShare(t, shares, 0, 5002, 1)
	expectShare(t, shares, 1, 5002, 300.0/900)
	expectShare(t, shares, 0, 5004, 100.0/600)
	if need := loads[0][1].UDP.Needed; need != 0 {
		t.Errorf("the second site needs %d, though nobody asks it if the first has enough", need)
	}
}

func TestTheCapacityThatIsNeededDropsNothing(t *testing.T) {
	run := func(capacity string) (needed, dropped int64) {
		calendar := calendarOf("{name: a, udp_per_second: " + capacity + "}")
		census, hourly := newCensus(calendar), patient
		hourly.Period = 3600
		census.fleet(hourly, 500, 5000)
		census.steady(hourly, 25*3600)
		_, loads := solve(t, calendar, &census.Count)
		return loads[0][0].UDP.Needed, loads[0][0].UDP.Dropped
	}
	// The burst, 25 steady fetches, half as much again, 5.6 times the root of those, and a clump too small to be followed.
	const want = 500 + 25 + 262 + 128 + 26
	if needed, dropped := run("100"); needed < want || needed > want+1 || dropped == 0 {
		t.Errorf("needs %d and drops %d", needed, dropped)
	}
	if _, dropped := run("942"); dropped != 0 {
		t.Errorf("drops %d with the capacity that it needs", dropped)
	}
}

func TestALaterPhaseChangesNothingInAnEarlierOne(t *testing.T) {
	calendar := calendarOf("{name: a, udp_per_second: 10}")
	census := newCensus(calendar)
	census.fleet(patient, 1000, input.Day-3)
	before, loadsBefore := solve(t, calendar, &census.Count)
	census.flood(50, input.Day)
	census.Spell(&census.member, spellOf(patient.Class, keyset.Span{From: input.Day + 1, To: 2 * input.Day}))
	after, loadsAfter := solve(t, calendar, &census.Count)
	first, second := calendar.Phases[0].Span, calendar.Phases[1].Span
	if !bytes.Equal(before.Encode(first), after.Encode(first)) || !cmp.Equal(loadsBefore[0], loadsAfter[0]) {
		t.Error("the first phase changed")
	}
	if bytes.Equal(before.Encode(second), after.Encode(second)) {
		t.Error("the second phase did not change")
	}
}

// A fused multiply-add rounds once where amd64 rounds twice, so two workers could disagree.
func TestNoProductIsFusedWithASum(t *testing.T) {
	build := exec.CommandContext(t.Context(), "go", "build", "-gcflags=-S", ".")
	build.Env = append(os.Environ(), "GOOS=linux", "GOARCH=arm64", "CGO_ENABLED=0")
	assembly, err := build.CombinedOutput()
	if err != nil || !bytes.Contains(assembly, []byte("FMULD")) {
		t.Fatalf("no assembly: %v\n%.1000s", err, assembly)
	}
	for _, line := range regexp.MustCompile(`.*\bFN?M(ADD|SUB)[DS]\b.*`).FindAll(assembly, -1) {
		t.Errorf("%s", line)
	}
}
