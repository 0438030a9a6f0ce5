package journal

// A SealedFound is what the service has found of a run at the gate. That may have taken all the workers, so the ledger
// keeps it for every replica. It follows from the entries, and so is no part of their hash chain.
type SealedFound struct {
	// Head is that of the run. No head ever comes back.
	Head  string `json:"head"`
	Found Found  `json:"found"`
	// Format is the command's. A release that looks for other objections has another.
	Format int `json:"format,omitempty"`
}

// sealFound takes only what was found of the run as it stands. The run's version stays, since no reader sees a change.
func (l *Ledger) sealFound(b *runRecord, c Command) error {
	if c.Found.Head != b.Head || b.approval() == "" {
		return ErrStale
	}
	b.Found = &SealedFound{b.Head, c.Found.Found, c.Format}
	l.dirty[runPrefix+b.Name] = true
	return nil
}

// FoundOf returns what is sealed for a run as it stood, if anything. The caller must not change it.
func (l *Ledger) FoundOf(run Run) (_ Found, sealed bool) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	b := l.peek(run.Name)
	if b == nil || b.Found == nil || b.Found.Head != run.Head || b.Found.Format != CommandFormat {
		return Found{}, false
	}
	return b.Found.Found, true
}
