package record

// The rules for cancelling and deleting.

func (r *replayer) cancel() {
	if r.cause == nil {
		r.fail(OnlyTime, "cancels a run that nobody asked to stop")
	}
	r.cancelled = r.cause
}

// resume needs a write that asks for the run's reports, and was still open when the cancellation was sent.
func (r *replayer) resume() {
	cancellation := r.cancelled
	r.cancelled = nil
	for _, call := range r.byNote {
		asks := call.Run == r.run && call.Kind.Writes() && call.Kind != Cancel && call.Kind != Delete
		if asks && cancellation != nil && call.Actor == r.entry.Actor && call.Outcome != Refused &&
			r.end(call) >= cancellation.Sent {
			return
		}
	}
	r.fail(Stopped, "resumes a run that nobody asked for")
}

// replayDeletion adds the states of a deleted run that no journal shows.
func (c *checker) replayDeletion(h *history) {
	if len(h.deletions) == 0 {
		return
	}
	last, note := h.states[len(h.entries)], h.deletions[0]
	switch call := c.byNote[note.Note]; {
	case call == nil || call.Kind != Delete || call.Run != h.name || call.Actor != note.Actor:
		c.broke(Saved, "%s was deleted, but not by the operator who is named: %+v", h.name, note)
	case call.Outcome == Refused:
		c.broke(Final, "%s was deleted by the refused %v", h.name, call)
	case last.actual:
		c.broke(Saved, "%s was deleted, and is the record of a real rollover", h.name)
	case len(h.deletions) > 1:
		c.broke(Stopped, "%s came back, and was deleted again", h.name)
	}
	if last.cancelled == nil && !c.complete(last) {
		last.unseen = true
		h.states = append(h.states, last)
	}
	h.states = append(h.states, state{deleted: true})
}
