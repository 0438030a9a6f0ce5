package report

import (
	"math/rand/v2"
	"strings"
	"testing"
)

func lookSaying(message string) Look { return Look{Departures: []Departure{{Message: message}}} }

func TestLooksDepartAlikeJustIfTheirGistsAreEqual(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	words := []string{"", " ", "a", "\n", "é", "è", "expire", " in", "expire in", "gives no key set"}
	text := func() string { return words[random.IntN(len(words))] + words[random.IntN(len(words))] }
	for range 50_000 {
		shared := text()
		a, b := lookSaying(shared+text()), lookSaying(shared+text())
		if want := a.Departures[0].gist() == b.Departures[0].gist(); a.DepartsLike(b) != want {
			t.Fatalf("%q and %q: want %t", a.Departures[0].Message, b.Departures[0].Message, want)
		}
	}
}

// A replica compares each pair of a run's looks while it applies a write.
func TestLongDeparturesAreToldApartWithoutRewritingThem(t *testing.T) {
	long := strings.Repeat("x", 1<<16)
	a, b := lookSaying(long+"a"+long), lookSaying(long+"b"+long)
	var alike bool
	if copies := testing.AllocsPerRun(10, func() { alike = a.DepartsLike(b) }); copies > 0 || alike {
		t.Errorf("%v copies were made; alike: %t", copies, alike)
	}
}
