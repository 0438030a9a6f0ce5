package fastforward

import (
	"math/rand/v2"
	"testing"

	"halvard.example/rollcall/internal/base/draw"
	"halvard.example/rollcall/internal/sim/overload"
	"halvard.example/rollcall/keyset"
)

// someRisks mixes bursts with slight and grave overload, in lengths from a second to weeks.
func someRisks(random *rand.Rand) (risks overload.Risks) {
	scale, bursts := 1+random.IntN(21), random.IntN(4)
	for at := int64(0); len(risks) < 400 && at < 1<<26; {
		at += random.Int64N(2) * random.Int64N(1<<random.IntN(scale))
		risk := overload.Risk{Span: keyset.Span{From: at, To: at + 1 + random.Int64N(3)}}
		if random.IntN(4) >= bursts {
			risk.To += random.Int64N(1 << random.IntN(scale))
			risk.Missed = 1 + overload.Share(random.Uint32()>>(2+random.IntN(14)))
		}
		risks, at = append(risks, risk), risk.To
	}
	return risks
}

func TestASurveyFindsTheFirstFetchThatIsNotSpared(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		risks := someRisks(random)
		end := risks[len(risks)-1].To + 1000
		p := &Player{survey: newSurvey(risks, 1+random.IntN(400))}
		period := end/20_000 + 1 + random.Int64N(1<<random.IntN(13))
		s := series{lots: overload.Lots{Key: draw.NewKey(seed, nil), Pace: period}, period: period}
		p.grave = p.survey.grave
		for due := random.Int64N(period); len(risks.From(due)) > 0; {
			horizon, want := due+1+random.Int64N(end-due), due
			for ; want < horizon; want += period {
				if ahead := risks.From(want); len(ahead) > 0 && ahead[0].From <= want && !ahead[0].Spares(s.lots, want) {
					break
				}
			}
			if got := p.scanInTurn(&s, risks.From(due), due, horizon); got != want {
				t.Fatalf("seed %d, every %d s from %d until %d: got %d, want %d", seed, period, due, horizon, got, want)
			}
			due = want + 1 + random.Int64N(period)
		}
	}
}
