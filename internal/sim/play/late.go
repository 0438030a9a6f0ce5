package play

import (
	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/internal/sim/troupe"
)

// A beat is late if its page has been built, so that it changes all the later blocks too. Late beats are added try by
// try, until that has cost as much as building those blocks. The site then goes back, and builds only what is needed.

// lateBeats holds a stripe's, which the rhythms still lack. The slow ones have few tries, and the blocks have those
// already: so many.
type lateBeats struct {
	quick, slow []troupe.Point
	tries       int64
	_           [8]byte // Each is on a cache line of its own.
}

func (s *site) noteLate() {
	if !s.hasLate.Load() {
		s.hasLate.Store(true)
	}
}

// takeSlowBeats must follow takeQuickBeats, or be a part of that.
func (s *site) takeSlowBeats() {
	if !s.hasLate.Load() {
		return
	}
	s.hasLate.Store(false)
	for i := range s.late {
		for _, beat := range s.late[i].slow {
			s.rhythms.add(beat)
		}
		s.late[i].slow = s.late[i].slow[:0]
	}
}

// mostLateTries returns how many cost as much as building its blocks.
func (s *site) mostLateTries() int64 {
	const triesPerBlock = 128
	return min(int64(s.blocks), s.built-s.first) * triesPerBlock
}

// takeQuickBeats does so in the blocks, or else goes back: at least to a second.
func (s *site) takeQuickBeats(until int64) {
	if !s.hasLate.Load() {
		return
	}
	most := s.mostLateTries()
	from := min(s.built, until>>load.PageBits+1)
	for i := range s.late {
		s.lateTries += s.late[i].tries
	}
	for i := range s.late {
		late := &s.late[i]
		for k := 0; k < len(late.quick) && s.lateTries <= most; k++ {
			s.lateTries += (s.built<<load.PageBits - int64(late.quick[k].At)) / late.quick[k].Period()
		}
	}
	for i := range s.late {
		late := &s.late[i]
		for _, beat := range late.quick {
			if s.lateTries <= most {
				s.repeat(beat)
			} else {
				s.pageOf(beat).wait(beat)
				from = min(from, int64(beat.At)>>load.PageBits)
			}
		}
		late.quick, late.tries = late.quick[:0], 0
	}
	if s.lateTries > most {
		s.goBack(from)
	}
}

func (s *site) repeat(beat troupe.Point) {
	s.rhythms.add(beat)
	for try := range changesOf(beat, s.built<<load.PageBits) {
		s.addIfWatched(try)
	}
}

// goBack has it build again from the page of some number. Those blocks keep what they have, and so the rhythms are set
// aside for the first page that has not had them.
func (s *site) goBack(number int64) {
	s.lateTries = 0
	if number < s.built {
		s.takeSlowBeats()
		page := s.pageAt(s.built)
		s.takeUp(page)
		page.aside, s.rhythms = s.rhythms, nil
		s.built, s.wentBackFrom = number, max(s.wentBackFrom, s.built)
	}
}

// takeUp does so with any rhythms that were set aside for a page. Those are mostly the larger.
func (s *site) takeUp(page *page) {
	if page.aside != nil {
		page.aside.join(s.rhythms)
		s.rhythms, page.aside = page.aside, nil
	}
}
