package journal

import "encoding/json"

// Veto implements replica.Formatted. During an upgrade the older replicas take the writes, by their own gate and on
// reports of their own model. An irreversible step of a real rollover must pass this release's, so its withdrawal takes
// its place. The older replica words that as a final refusal, and a copy that was saved earlier still succeeds.
func (l *Ledger) Veto(encoded []byte) (substitute []byte) {
	var c Command
	if json.Unmarshal(encoded, &c) != nil || !l.mayBeIrreversible(c) {
		return nil
	}
	return mustEncode(Command{
		Format: c.Format, Run: c.Run, At: c.At, Key: c.Key, RequestID: c.RequestID, Attempt: c.Attempt, Withdraw: true,
	})
}

// mayBeIrreversible reports whether a command could save an irreversible step of a real rollover.
// A step that follows another position might, since an amendment in the log could bring that position back.
func (l *Ledger) mayBeIrreversible(c Command) bool {
	if c.Step == nil {
		return false
	}
	run, err := l.Run(c.Run)
	if err != nil || !run.Actual {
		return false
	}
	phase, known := run.Find(c.Step.ID)
	if known && phase <= run.Saved {
		return false
	}
	return c.Step.After != run.Position() || known && run.Phases[phase].Irreversible
}
