package play

import (
	"slices"

	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/internal/sim/troupe"
)

// A rhythm adds up all the series of one period and way at a site. So a second costs the same however many there are.
type rhythm struct {
	period int64
	way    load.Way
	// phases holds the tries that the series which go on have in each second of a period. A part may be nil.
	phases []*row
	// sounding counts the seconds that have any.
	sounding int
}

// A row holds a figure for each second of a page.
type row [load.PageSeconds]load.Rate

func (r *rhythm) phaseOf(second int64) int64 { return (second%r.period + r.period) % r.period }

func (r *rhythm) add(second int64, amount load.Rate) {
	phase := r.phaseOf(second)
	part := &r.phases[phase>>load.PageBits]
	if *part == nil {
		*part = new(row)
	}
	tries := &(*part)[phase%load.PageSeconds]
	if *tries != 0 {
		r.sounding--
	}
	*tries += amount
	if *tries != 0 {
		r.sounding++
	}
}

// sound adds its tries to a block.
func (r *rhythm) sound(b *block) {
	for rest, phase := b.tries[r.way-1][:], r.phaseOf(b.zero); len(rest) > 0 && r.sounding > 0; {
		length := min(int64(len(rest)), load.PageSeconds-phase%load.PageSeconds, r.period-phase)
		if part := r.phases[phase>>load.PageBits]; part != nil {
			for i, tries := range part[phase%load.PageSeconds:][:length] {
				rest[i] += tries
			}
		}
		rest, phase = rest[length:], (phase+length)%r.period
	}
}

// beat takes in the beginning or the end of some series, in a page that has a block.
func (s *site) beat(p troupe.Point) {
	at, period := int64(p.At), p.Period()
	place := slices.IndexFunc(s.rhythms, func(r *rhythm) bool { return r.period == period && r.way == p.Way() })
	if place < 0 {
		s.rhythms = slices.DeleteFunc(s.rhythms, func(r *rhythm) bool { return r.sounding == 0 && len(s.rhythms) > 16 })
		place = len(s.rhythms)
		s.rhythms = append(s.rhythms, &rhythm{period, p.Way(), make([]*row, period>>load.PageBits+1), 0})
	}
	s.rhythms[place].add(at, p.Amount)
	if p.IsEbb() {
		at += period
	}
	for ; at>>load.PageBits < s.built; at += period {
		if b := s.pages[at>>load.PageBits-s.first].block; b != nil {
			b.add(troupe.Point{Amount: p.Amount, At: int32(at), Figure: p.Figure})
		}
	}
}

func (s *site) takeBeats(answers []*troupe.Answer) {
	for _, a := range answers {
		for _, list := range a.Beats {
			for _, point := range list {
				if int(point.Site()) == s.number {
					s.take(point)
				}
			}
		}
	}
}
