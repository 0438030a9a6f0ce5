package report

import "time"

// An Approval is one operator's consent to the next step of a real rollover, on the reports as they stand.
type Approval struct {
	Actor string    `json:"actor"`
	At    time.Time `json:"at"`
	// Reason is the one reason that the step may give, if any.
	Reason string `json:"reason,omitempty"`
}
