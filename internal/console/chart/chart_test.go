package chart

import (
	"slices"
	"testing"
	"time"
)

func labels(ticks []Tick) (all []string) {
	for _, tick := range ticks {
		all = append(all, tick.Label)
	}
	return all
}

func TestAxesHaveRoundTicks(t *testing.T) {
	from := time.Date(2027, time.March, 30, 22, 10, 7, 0, time.UTC)
	over := func(length time.Duration) []Tick { return Window{from, from.Add(length)}.ticks(4) }
	for _, c := range []struct {
		ticks []Tick
		want  []string
	}{
		{over(0), nil},
		{over(14 * time.Second), []string{"22:10:10", "22:10:15", "22:10:20"}},
		{over(4 * time.Hour), []string{"23:00", "31 Mar", "01:00", "02:00"}},
		{over(3 * day), []string{"31 Mar", "1 Apr", "2 Apr"}},
		{over(365 * day), []string{"Apr 2027", "Jul 2027", "Oct 2027", "Jan 2028"}},
		{over(6 * 365 * day), []string{"Jan 2029", "Jan 2031", "Jan 2033"}},
		{Linear(0).Ticks, []string{"0", "1", "2"}},
		{Linear(1425).Ticks, []string{"0", "500", "1k", "1.5k"}},
		{Linear(2_642_250).Ticks, []string{"0", "1M", "2M", "3M"}},
		{Logarithmic(150_000).Ticks, []string{"0.01", "1", "100", "10k", "1M"}},
	} {
		if got := labels(c.ticks); !slices.Equal(got, c.want) {
			t.Errorf("ticks %q, want %q", got, c.want)
		}
	}
}

func TestCompact(t *testing.T) {
	for value, want := range map[float64]string{0: "0", 0.2504: "0.25", 950: "950", 999_900: "1M", 1_687_469: "1.69M"} {
		if got := Compact(value); got != want {
			t.Errorf("Compact(%v) = %s, want %s", value, got, want)
		}
	}
}

func TestThinKeepsPeaks(t *testing.T) {
	points := make([]Point, 1001)
	points[333].Value = 7
	kept := Thin(points, 100)
	if len(kept) > 100 || !slices.Contains(kept, points[333]) {
		t.Errorf("kept %d points, with the peak: %v", len(kept), slices.Contains(kept, points[333]))
	}
}

func TestBarsAreCutToTheWindow(t *testing.T) {
	at := func(second int64) time.Time { return time.Unix(second, 0) }
	c := New("", 100, Window{at(100), at(200)}, Linear(3), 4)
	c.Bar("before", Window{at(0), at(100)}, 0, 1, "")
	c.Bar("across", Window{at(150), at(900)}, 1, 3, "")
	if want := []Box{{Class: "across", X: 50, Width: 50, Y: 25, Height: 50}}; !slices.Equal(c.Boxes, want) {
		t.Errorf("boxes %v, want %v", c.Boxes, want)
	}
}
