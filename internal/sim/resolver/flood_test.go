package resolver

import (
	"testing"

	"halvard.example/rollcall/internal/base/draw"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/keyset"
)

func TestTheCourseOfAFailedStartFloodsNoLessThanOneThatRejectsItsReplies(t *testing.T) {
	for _, p := range builtinProfiles {
		course := &population.Behaviour{Profile: p, Users: 1000, LossPPB: draw.Billion, Bounds: keyset.Span{To: 1}}
		if got, least := rateWhenUnanswered(course), rateWhenBogus(course); got < least {
			t.Errorf("%s sends %d, and %d if it rejects them", p.Name, got, least)
		}
	}
}
