package troupe

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/sim/load"
)

// randomAnswer has some points within so many seconds, and so many different amounts.
func randomAnswer(r *rand.Rand, points int, seconds int32, amounts int64) *Answer {
	a := &Answer{Findings: Findings{First: r.Int64N(99), Checked: r.Int64N(99), Flips: r.IntN(9)}, Unknown: 7}
	for range points {
		p := Point{
			Amount: load.PerSecond - load.Rate(r.Int64N(amounts))*load.PerSecond/3,
			At:     r.Int32N(seconds) - seconds/4, Figure: figureOf(uint8(r.IntN(2)*31), 1) | Figure(r.IntN(2))*ebb,
		}
		a.Loads[p.stripe()] = append(a.Loads[p.stripe()], []Point{p})
		if r.IntN(50) == 0 {
			a.Bounds = append(a.Bounds, []Point{p})
		} else if r.IntN(200) == 0 {
			p.Figure = p.every(longestPeriod >> r.IntN(3))
			a.Beats[p.stripe()] = append(a.Beats[p.stripe()], []Point{p})
		}
	}
	return a
}

// sums adds up the points of each stripe of loads and of beats, and then the bounds.
func sums(answers ...*Answer) map[[3]int]load.Rate {
	all := map[[3]int]load.Rate{}
	for _, a := range answers {
		for set, lists := range append(slices.Concat(a.Loads[:], a.Beats[:]), a.Bounds) {
			for _, p := range slices.Concat(lists...) {
				all[[3]int{set, int(p.At), int(p.Figure)}] += p.Amount
			}
		}
	}
	maps.DeleteFunc(all, func(_ [3]int, sum load.Rate) bool { return sum == 0 })
	return all
}

func travel(t *testing.T, a *Answer) *Answer {
	t.Helper()
	arrived := new(Answer)
	if err := arrived.UnmarshalBinary(must.Have(a.MarshalBinary())); err != nil {
		t.Fatal(err)
	}
	return arrived
}

func TestAnswersKeepTheirSumsOnTheWay(t *testing.T) {
	for seed := range uint64(60) {
		r := rand.New(rand.NewPCG(seed, 0))
		seconds, amounts := int32(1)<<r.IntN(31), int64(1)<<r.IntN(24)
		a := randomAnswer(r, 1<<(seed%18)-1, seconds, amounts)
		if got := travel(t, a); got.Findings != a.Findings || got.Unknown != 7 || !maps.Equal(sums(got), sums(a)) {
			t.Errorf("seed %d: the sums differ, or %+v is not %+v", seed, got.Findings, a.Findings)
		}
	}
}

func TestASumSaysWhatItsAnswersDo(t *testing.T) {
	for seed := range uint64(20) {
		r := rand.New(rand.NewPCG(seed, 1))
		answers := make([]*Answer, 1+r.IntN(9))
		cue := Cue{Window: 100}
		found, ration := cue.NoFindings(), MostRation
		for i := range answers {
			answers[i] = travel(t, randomAnswer(r, r.IntN(1<<(seed%14)), 1<<r.IntN(20), 9))
			answers[i].Ration = 1 + r.IntN(MostRation)
			found.Add(&answers[i].Findings)
			ration = min(ration, answers[i].Ration)
		}
		sum := travel(t, Sum(answers))
		if sum.Findings != found || sum.Ration != ration || sum.Unknown != load.Rate(7*len(answers)) ||
			!maps.Equal(sums(sum), sums(answers...)) {
			t.Errorf("seed %d: the sums differ, or %+v is not %+v", seed, sum.Findings, found)
		}
	}
}

func TestATryTakesAboutAByte(t *testing.T) {
	const tries = 100_000
	a := randomAnswer(rand.New(rand.NewPCG(1, 0)), tries, 1<<20, 1)
	if bytes := len(must.Have(a.MarshalBinary())); bytes > tries*5/4 {
		t.Errorf("%d tries take %d bytes", tries, bytes)
	}
}

func TestADamagedAnswerIsNoPanic(t *testing.T) {
	data := must.Have(randomAnswer(rand.New(rand.NewPCG(1, 0)), 600, 1<<12, 4).MarshalBinary())
	for i := range data {
		if new(Answer).UnmarshalBinary(data[:i]) == nil {
			t.Errorf("the first %d of %d bytes pass for an answer", i, len(data))
		}
		damaged := slices.Clone(data)
		damaged[i] ^= 0x91
		_ = new(Answer).UnmarshalBinary(damaged) // It may be another answer.
	}
}
