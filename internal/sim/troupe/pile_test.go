package troupe

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestAPileHoldsWhatAListWould(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var spare depot[int]
	var got pile[int]
	var want []int
	for step := range 400 {
		switch amount := []int{0, 1, inPiece, random.IntN(3 * inPiece)}[random.IntN(4)]; random.IntN(4) {
		case 0:
			want = want[:min(amount, len(want))]
			got.cut(len(want), &spare)
		case 1:
			goes := func(entry int) bool { return entry%(amount%5+1) == 0 }
			want = slices.DeleteFunc(want, goes)
			got.sift(func(piece []int) int { return len(slices.DeleteFunc(piece, goes)) }, &spare)
		default:
			for range amount {
				want = append(want, random.Int())
				*got.push(&spare) = want[len(want)-1]
			}
		}
		var all []int
		for number := range got.pieces {
			all = append(all, got.piece(number)...)
		}
		if last := len(want) - 1; got.len() != len(want) || !slices.Equal(all, want) ||
			last >= 0 && *got.at(last) != want[last] {
			t.Fatalf("after step %d it has %d entries for %d, or other ones", step, got.len(), len(want))
		}
	}
}

func TestASlotKeepsItsOrderAcrossRolls(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	var r rack
	var s slot
	for s.count < 5*inRoll {
		var some roll
		for i := range int32(random.IntN(inRoll*3/2)) >> random.IntN(8) {
			some.stubs = append(some.stubs, stub(s.count+i))
			some.tickets = append(some.tickets, ticket{weight: uint32(s.count + i)})
		}
		r.extend(&s, some)
		next := random.Int32N(s.count + 1)
		to := next + random.Int32N(s.count-next+1)
		for own := range s.between(next, to) {
			for i := range own.stubs {
				if own.stubs[i] != stub(next) || own.tickets[i].weight != uint32(next) {
					t.Fatalf("ticket %d stands in place %d", own.stubs[i], next)
				}
				next++
			}
		}
		if next != to {
			t.Fatalf("the tickets up to %d end at %d", to, next)
		}
	}
	r.empty(&s)
	if r.ticketRoom != 0 {
		t.Errorf("room for %d tickets is not given back", r.ticketRoom)
	}
}

func TestNoVoidLineStandsAgainWhenItsEditionComesRound(t *testing.T) {
	p := &part{Troupe: new(Troupe), editions: []uint16{0}, peers: 1, sent: new(outbox)}
	p.postpone(&line{owner: p.ownerOf(0)})
	for range 1 << editionBits {
		p.round++
		p.begin(t.Context())
		p.editions[0]++
	}
	if left := p.weed(slices.Concat(p.chapters[0].pieces...)[:p.postponed]); left > 0 {
		t.Error("it stands")
	}
}
