package overload

import (
	"slices"

	"halvard.example/rollcall/internal/base/draw"
	"halvard.example/rollcall/keyset"
)

// The solver follows even amounts, in which nothing gathers. But in lasting overload, resolvers that pause to the
// second gather into clumps by chance, and the sites idle in between. There a play of every query may measure the
// shares in the solver's place. It gives each second's places to the tries with the lowest lots, and the share is the
// lot at which they ran out. So a resolver that draws against those shares alone fares as it did in the play.

// LotOfTry returns the lot of one of a fetch's tries. It is answered if that is under the share.
func LotOfTry(lots draw.Key, try int64) Share { return Share(lots.At(-1-try) >> 32) }

// Measured reports whether a play gave the shares of a second.
func (s *Shares) Measured(second int64) bool {
	return second >= s.measured.From && second < s.measured.To
}

// SecondsDropping counts those of a phase in which any site answers some queries and not others.
func (s *Shares) SecondsDropping(phase keyset.Span) (seconds int64) {
	var row Row
	for i := s.index.find(phase.From); int64(s.from[i]) < phase.To; i++ {
		s.fill(i, &row)
		if row.drawsLots(&Route{}) {
			seconds += row.Until - row.From
		}
	}
	return seconds
}

// findClumping returns for each phase whether lasting overload is expected to drop a try of anybody who has a long
// pause. It need not defeat one: those who are only held up gather too, until a clump is large enough for that.
func findClumping(in *solverInput, s *Shares) []bool {
	var exact []int
	for i, source := range in.sources {
		if source.kind == fetches && source.Pause >= LongPause {
			exact = append(exact, i)
		}
	}
	clumping, drops := make([]bool, len(s.timeline.Phases)), make([]float64, len(s.timeline.Phases))
	rates, changes := make([]Rate, len(in.sources)), in.changes
	var row Row
	for i := 0; i < len(s.from)-1 && len(exact) > 0; i++ {
		s.fill(i, &row)
		if row.Until-row.From <= sharpSeconds {
			continue
		}
		phase := s.timeline.PhaseAt(row.From)
		if clumping[phase] || !row.drawsLots(&Route{}) {
			continue
		}
		for ; len(changes) > 0 && int64(changes[0].at) <= (row.From+row.Until)/2; changes = changes[1:] {
			c := &changes[0]
			rates[c.source] += c.restarts + c.fetches + c.probes
		}
		for _, k := range exact {
			if route := &in.sources[k].Route; rates[k] > 0 && row.drawsLots(route) {
				drops[phase] += times(times(rates[k].perSecond(), 1-row.chance(route, 0)), float64(row.Until-row.From))
			}
		}
		clumping[phase] = drops[phase] >= 1
	}
	return clumping
}

// Notes holds the shares that a play has measured, in order of time, for the lanes and seconds that dropped queries.
type Notes []Note

// A Note is one of those.
type Note struct {
	Second    int32
	Share     Share
	Site      uint8
	Transport keyset.Transport
}

// With returns the same shares, but for some whole phases in which those of the notes take their place.
func (s *Shares) With(notes Notes, span keyset.Span) *Shares {
	with := &Shares{timeline: s.timeline, measured: span}
	first, _ := slices.BinarySearch(s.from, int32(span.From))
	end, _ := slices.BinarySearch(s.from, int32(span.To))
	for i := range first {
		with.add(int64(s.from[i]), s.row(i), true)
	}
	alone, services := Alone(s.timeline), make([]service, len(s.timeline.Sites))
	var row Row
	for now := span.From; now < span.To; {
		alone.At(now, &row)
		copy(services, row.services)
		until := row.Until
		for ; len(notes) > 0 && int64(notes[0].Second) == now; notes = notes[1:] {
			services[notes[0].Site].shares[notes[0].Transport] = min(max(notes[0].Share, Refused+1), All-1)
			until = now + 1
		}
		if len(notes) > 0 {
			until = min(until, int64(notes[0].Second))
		}
		with.add(now, services, now == row.From)
		now = until
	}
	for i := end; i < len(s.from)-1; i++ {
		with.add(int64(s.from[i]), s.row(i), true)
	}
	return with.finish(s.timeline.End)
}
