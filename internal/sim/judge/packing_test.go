package judge

import (
	"math/rand/v2"
	"slices"
	"testing"

	"halvard.example/rollcall/verdict"
)

func TestAPackedPageHasTheSameSums(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 1))
		users := []int64{0, 3, 3, 3, random.Int64N(1000), MaxUsers >> 14}[:1+random.IntN(6)]
		minutes, causes := 1+random.Int64N(pageMinutes), 1+random.IntN(int(verdict.Causes))
		var c changes
		for range 1 + random.IntN(1<<random.IntN(14)) {
			c.add(random.Int64N(minutes), 1+random.Int64N(60), verdict.Cause(random.IntN(causes)),
				turn(random.IntN(3)), users[random.IntN(len(users))])
		}
		if want, got := sum(nil, &c[0]), sum(nil, &page{packed: [][]byte{c[0].pack()}}); !slices.Equal(got, want) {
			t.Fatalf("seed %d: got %v, want %v", seed, got, want)
		}
	}
}

func TestAnEdgeOfALikeResolverTakesTwoBytes(t *testing.T) {
	const edges = 100
	var c changes
	for i := range int64(edges) {
		c.add(10*i, 1+i%60, verdict.Overload, turn(i%2), 5000)
	}
	if size := len(c[0].pack()); size > 2*edges+4 {
		t.Errorf("%d edges took %d bytes", edges, size)
	}
}
