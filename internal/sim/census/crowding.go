package census

import (
	"slices"

	"halvard.example/rollcall/report"
	"halvard.example/rollcall/verdict"
)

// Crowding is what may come of the denials that sites lack room for, in a phase. The zero value is nothing.
type Crowding struct {
	// Denials is of the first such site.
	report.Denials
	// Users is how many may get none. Displaces is set if they may crowd out the key set too.
	Users     int64
	Displaces bool
}

// Add takes in that of another site.
func (c *Crowding) Add(other Crowding) {
	if c.Users == 0 {
		c.Denials = other.Denials
	}
	c.Users, c.Displaces = c.Users+other.Users, c.Displaces || other.Displaces
}

// UsersAgainst returns those of the users whom a limit counts.
func (c *Crowding) UsersAgainst(l *report.Limit) int64 {
	if slices.Contains(l.Except, verdict.Overload.String()) {
		return 0
	}
	return c.Users
}
