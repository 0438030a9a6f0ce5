package journal

// WholeRecords returns all that the ledger keeps and shows of each run.
func (l *Ledger) WholeRecords() map[string]string {
	records := map[string]string{}
	for name := range l.runs {
		records[name] = string(mustEncode([]any{l.peek(name), l.stateOf(name)}))
	}
	return records
}

// Kept returns what the ledger would store of the runs, the requests and the keys.
func (l *Ledger) Kept() []byte {
	runs := map[string]*runRecord{}
	for name := range l.runs {
		runs[name] = l.peek(name)
	}
	return mustEncode([]any{l.version, runs, l.receipts, l.answers, l.deletions, l.revocations})
}
