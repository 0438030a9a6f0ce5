package report

import "strings"

// Objections holds a clause for each cause for which an irreversible step needs a reason.
type Objections []string

func (o Objections) String() string { return strings.Join(o, ", and ") }
