package overload

import "halvard.example/rollcall/keyset"

// reprobes follows those of a wave whose probe has failed, in a program that retries it after a fixed pause.
// They stay members of that wave, and rejoin its echoes once a probe is answered.
type reprobes struct {
	// probes is their retries, and clients what they fetch once their Grace is over. Neither holds anybody.
	probes, clients *wave
	// unanswered is how many they are. The left of clients falls with it.
	unanswered float64
}

// addReprobeClasses adds the two classes, without members, that a class's reprobes belong to. It adds none if its probes have jitter.
func (s *solver) addReprobeClasses(i int) {
	c := s.classes[i].Class
	if c.Jitter > 0 || c.Probes.Jitter > 0 || c.Grace == 0 && c.Probes.Period == 0 {
		return
	}
	s.classes[i].reprobing = len(s.classes)
	s.classes = append(s.classes,
		class{source: source{Class: Class{Route: c.Route, Period: max(c.Period, c.Probes.Period), Pause: c.Probes.Pause, Loss: c.Loss}}},
		class{source: source{Class: Class{Route: c.Route, Period: c.Period + c.Grace + int32(c.Budget()), Pause: c.Pause, Loss: c.Loss}}})
}

// reprobe has some of a wave, whose probes failed in a tick, probe again as one.
func (s *solver) reprobe(w *wave, tick keyset.Span, amount float64) {
	r, classes := &w.reprobes, s.classes[w.class.reprobing:]
	if r.probes == nil || r.probes.left == 0 {
		r.probes = &wave{class: &classes[0], left: 1, rejoins: w}
	}
	if r.clients == nil || r.clients.left == 0 {
		r.clients = &wave{class: &classes[1], began: tick.From, left: 1, restarts: w.restarts}
	}
	r.unanswered += amount
	s.expectEcho(&r.probes.echoes[0], arrival{Span: w.afterPause(tick, r.probes.class.Pause), wave: r.probes}, amount, tick)
}

// afterPause returns when those whose new fetch has failed in a tick make another.
func (w *wave) afterPause(tick keyset.Span, pause int32) keyset.Span {
	delay := int64(pause) + 1
	if w.arriving > 0 && !w.sharp { // Their tries have only begun.
		delay += w.class.Budget() - 1
	}
	return keyset.Span{From: max(tick.From+delay, tick.To), To: tick.To + delay}
}

// settle takes some off the unanswered, and returns the share that stays.
func (r *reprobes) settle(amount float64) (stay float64) {
	if amount <= 0 {
		return 1
	}
	stay = 1 - amount/max(r.unanswered, amount)
	r.unanswered = times(r.unanswered, stay)
	r.clients.thin(stay)
	return stay
}

// callOff is settle for those whose next probe is still to come.
func (r *reprobes) callOff(amount float64) { r.probes.thin(r.settle(amount)) }

// thin leaves a share of a wave that holds nobody.
func (w *wave) thin(stay float64) {
	if w.left, w.waiting = times(w.left, stay), times(w.waiting, stay); w.left < faint {
		w.left = 0
	}
}

// rejoin returns those whose retried probes were answered in a tick to their wave.
func (s *solver) rejoin(w *wave, tick keyset.Span, amount float64, standOut bool) {
	switch w.reprobes.settle(amount); {
	case w.class.Grace == 0 && standOut:
		s.putProbesInStep(w, tick, amount)
	case standOut:
		s.comeBack(w, tick, amount, 0)
	case w.class.Grace > 0:
		w.release(amount)
	}
}

// dismissReprobes has some of a wave's unanswered go on probing outside it.
func (w *wave) dismissReprobes(amount float64) {
	if w.reprobes.settle(amount); w.class.Grace > 0 {
		released := w.release(amount)
		w.class.absent, w.class.probing = w.class.absent+released, w.class.probing+released
	}
}
