package keyset

// Calendar returns a moment of the plan in seconds since 1970. Draws and the phases of timers are addressed by that
// time, so that they do not depend on where the plan starts.
func (t *Timeline) Calendar(at int64) int64 { return t.Start.Unix() + at }
