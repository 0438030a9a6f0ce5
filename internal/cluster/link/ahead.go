package link

import (
	"slices"

	"halvard.example/rollcall/internal/cluster/dispatch"
)

// Ahead is some results of an assignment, which travel while the others are being computed.
// They count only as a part of its Reply. One without any says that no Reply will come.
type Ahead struct {
	Ticket  dispatch.Ticket
	Results [][]byte
}

// SendAhead hands in results that the attempt's answer will leave out. It never blocks.
func (a *Attempt) SendAhead(results [][]byte) {
	if len(results) > 0 {
		a.send(results)
	}
}

// takeAhead reports whether a message was sent Ahead, and then keeps it. It gives a Reply what has been kept for it.
func (l *Link) takeAhead(m *Message) bool {
	switch {
	case m.Ahead != nil && len(m.Ahead.Results) > 0:
		l.ahead[m.Ahead.Ticket] = append(l.ahead[m.Ahead.Ticket], m.Ahead.Results...)
	case m.Ahead != nil:
		delete(l.ahead, m.Ahead.Ticket)
	case m.Reply != nil:
		m.Reply.Answer.Results = slices.Concat(l.ahead[m.Reply.Ticket], m.Reply.Answer.Results)
		delete(l.ahead, m.Reply.Ticket)
	}
	return m.Ahead != nil
}
