package journal

import "encoding/json"

// Format returns that of the newest command that the ledger has applied.
func (l *Ledger) Format() int {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.format
}

// FormatOf returns the format of an encoded Command, or 0 if it names none.
func (*Ledger) FormatOf(encoded []byte) int {
	var command struct {
		Format int `json:"format"`
	}
	_ = json.Unmarshal(encoded, &command) // As in Apply, the format counts even if the rest cannot be read.
	return command.Format
}
