package traffic_test

import (
	"flag"
	"math"
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/importer/capture"
	"halvard.example/rollcall/internal/importer/capture/capturetest"
	"halvard.example/rollcall/internal/importer/traffic"
)

var (
	cases = flag.Int("cases", 20, "how many random captures each test of fleets makes")
	start = time.Date(2027, 8, 10, 0, 0, 0, 0, time.UTC)
	ports = []uint16{capture.Port}
)

const ttl, length = 2 * input.Day, 3 * input.Day

// A crowd is a capture in the making. The second byte of an address says which part of it the source is in.
type crowd struct {
	*rand.Rand
	packets []capturetest.Packet
}

var fetch = capturetest.Fetch(start, "10.0.0.0")

func (c *crowd) add(part byte, source int, at int64) {
	p := fetch
	p.At, p.Client = start.Add(time.Duration(at)*time.Second), netip.AddrFrom4([4]byte{10, part, byte(source >> 8), byte(source)})
	c.packets = append(c.packets, p)
}

// newCrowd has sources with their own periods and phases, and others that are three times as busy by day as by night.
func newCrowd(seed int) *crowd {
	c := &crowd{Rand: rand.New(rand.NewPCG(uint64(seed), 47))}
	for source := range 10 << c.IntN(9) {
		period := []int64{2 * input.Hour, 12 * input.Hour, input.Day, ttl}[c.IntN(4)]
		for at := c.Int64N(period); at < length; at += period {
			if source%2 == 0 {
				c.add(0, source, at)
			} else if drawn := c.Int64N(length); 3*c.Float64() < 2+math.Sin(2*math.Pi*float64(drawn)/float64(input.Day)) {
				c.add(0, source, drawn)
			}
		}
	}
	return c
}

func (c *crowd) addFleet(part byte, size int, first, width, period int64) {
	for source := range size {
		for at := first + c.Int64N(width); at < length; at += period {
			c.add(part, source, at)
			c.add(part, source, at+c.Int64N(3)) // That is a second try.
		}
	}
}

func (c *crowd) read(t *testing.T) (*traffic.Traffic, []*traffic.Fleet) {
	seen := must.Have(traffic.Read(t.Context(), []traffic.File{{Site: "a", Path: capturetest.File(t, c.packets...)}}, ports))
	return seen, seen.FindFleets(ttl)
}

func TestSourcesOutOfStepAreNoFleet(t *testing.T) {
	alarms := 0
	for seed := range *cases {
		if _, fleets := newCrowd(seed).read(t); len(fleets) > 0 {
			alarms++
			t.Logf("seed %d has a fleet of %d", seed, fleets[0].Sources)
		}
	}
	if alarms > *cases/200 {
		t.Errorf("%d of %d captures have a fleet", alarms, *cases)
	}
}

func TestFleetsAreFoundAndToldApart(t *testing.T) {
	for seed := range *cases {
		c := newCrowd(seed)
		sizes, periods := [3]int{0, 200 + c.IntN(400), 200 + c.IntN(400)}, [3]int64{0, 0, input.Day / (1 + c.Int64N(4))}
		c.addFleet(1, sizes[1], input.Day+c.Int64N(input.Hour), 1+c.Int64N(300), length)
		c.addFleet(2, sizes[2], 2*input.Hour+c.Int64N(input.Hour), 1+c.Int64N(300), periods[2])
		seen, fleets := c.read(t)
		var found [3]int
		for _, s := range seen.Sources {
			if part := s.Address[13]; s.Fleet != nil && (part == 0 || s.Fleet.Period == periods[part]) {
				found[part]++
			}
		}
		if len(fleets) != 2 || found[1] < sizes[1]*97/100 || found[2] < sizes[2]*97/100 || found[0] > len(seen.Sources)/25 {
			t.Errorf("seed %d: %d fleets with %v of %v members", seed, len(fleets), found, sizes)
		}
	}
}

func TestTwoRestartsAreNoSchedule(t *testing.T) {
	c := newCrowd(1)
	c.addFleet(1, 100, input.Hour, 5, length)
	c.addFleet(1, 100, 2*input.Hour, 5, length)
	if _, fleets := c.read(t); len(fleets) != 1 || len(fleets[0].Bursts) != 2 || fleets[0].Period != 0 {
		t.Errorf("got %+v", fleets)
	}
}

func TestASiteThatWasCapturedBrieflyIsNoBurst(t *testing.T) {
	brief := &crowd{}
	for source := range 600 {
		brief.add(1, source, input.Day+int64(source))
	}
	seen := must.Have(traffic.Read(t.Context(), []traffic.File{
		{Site: "a", Path: capturetest.File(t, newCrowd(1).packets...)}, {Site: "b", Path: capturetest.File(t, brief.packets...)},
	}, ports))
	if fleets := seen.FindFleets(ttl); len(fleets) > 0 {
		t.Errorf("got %+v", fleets[0])
	}
}
