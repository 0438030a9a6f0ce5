package journal

import "encoding/json"

// Veto implements replica.Formatted. During an upgrade the older replicas take the writes, by their own gate and on
// reports of their own model. An irreversible step of a real rollover must pass this release's, so its withdrawal takes
// its place. The older replica words that as a final refusal, and a copy that was saved earlier still succeeds.
// Such a step has a date and names a seal, so most commands pass whatever the ledger holds.
func (l *Ledger) Veto(encoded []byte) (substitute []byte, sure bool) {
	var c Command
	if json.Unmarshal(encoded, &c) != nil || c.Step == nil || c.Step.Approval == "" || c.Step.PerformedAt.IsZero() {
		return nil, true
	}
	run, err := l.Run(c.Run)
	if phase, known := run.Find(c.Step.ID); err != nil || !run.Actual || known && phase <= run.Saved {
		return nil, false
	}
	return mustEncode(Command{
		Format: c.Format, Run: c.Run, At: c.At, Key: c.Key, RequestID: c.RequestID, Attempt: c.Attempt, Withdraw: true,
	}), false
}
