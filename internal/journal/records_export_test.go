package journal

// WholeRecords returns all that the ledger keeps and shows of each run.
func (l *Ledger) WholeRecords() map[string]string {
	records := map[string]string{}
	for name := range l.runs {
		records[name] = string(mustEncode([]any{l.peek(name), l.stateOf(name)}))
	}
	return records
}
