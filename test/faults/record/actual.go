package record

import "strings"

// The rules that only the record of a real rollover has.

func (r *replayer) forecast(phase int) {
	_, repeated := r.forecasts[phase]
	switch {
	case !r.actual || phase <= r.saved:
		r.fail(Saved, "forecasts no step that is yet to be performed")
	case repeated:
		r.fail(Counted, "forecasts a phase a second time")
	default:
		r.checkResult(phase)
	}
	r.forecasts[phase] = r.entry
}

func (r *replayer) date(phase int, inputs Inputs) {
	before, want := r.runs[r.run].states[r.entry.Seq-1], r.inputs
	want.Plan ^= r.script.Late(phase)
	if !r.actual || phase != r.saved+1 || inputs != want {
		r.fail(Performed, "does not just move the next step of a real rollover")
	}
	r.undated = &before
	r.adopt(inputs)
}

func (r *replayer) checkPerformed(phase int) {
	if r.entry.Performed != r.cause.Performed || r.entry.Reason != r.cause.Reason {
		r.fail(Performed, "has another date or reason than was sent")
	}
	if r.script.timing(r.inputs.Plan, phase) != r.cause.Timing {
		r.fail(Performed, "leaves the plan with another date than the one performed")
	}
}

// needsReason reports whether the current phase or a later one is not a go.
func (c *checker) needsReason(inputs Inputs, current int) bool {
	return !allGo(c.truth.Report(inputs).Phases[current:])
}

// mayRefuseToRecord is asked about an irreversible step whose reports are complete and were seen.
func (c *checker) mayRefuseToRecord(call *Call, s state) bool {
	dated := s.inputs
	if c.script.timing(dated.Plan, call.Phase) != call.Timing {
		dated.Plan ^= c.script.Late(call.Phase)
		// That date is first rehearsed in a branch, which no client follows, and which stalls while nobody computes.
		if strings.Contains(call.Message, "the forecast for the date on which it was performed is not complete") {
			return true
		}
	}
	isMarked := s.turned != nil || s.notRoutine > 0
	return c.lacksSeal(call, s) ||
		call.Reason == "" && (isMarked || c.needsReason(s.inputs, s.saved) || c.needsReason(dated, s.saved))
}
