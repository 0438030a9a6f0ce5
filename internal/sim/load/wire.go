package load

// A Wire is told all that one resolver sends to the root, and which shares its course rests on.
type Wire interface {
	// Send may tell of tries up to a retry budget ahead.
	Send(Tries)
	Draw(Draw)
	// Flood replaces all its floods from a second on. The value must not be kept.
	Flood(from int64, floods *Floods)
}

// Tries is a try in the second First, and one in each Period up to Last.
type Tries struct {
	First, Last, Period int32
	// Weight is the Rate that each adds to its second.
	Weight uint32
	Site   uint8
	Way    Way
	// Doubtful is set if they may not be sent at all.
	Doubtful bool
	// Answered is zero, unless the resolver took it that each is. Then it is one more than the kind of their Lots.
	Answered uint8
}

// A Draw is a try that goes the same way with any share of a band.
// With more than four fields it would not stay in the processor's registers.
type Draw struct {
	At int32
	Band
	// Weight is that of the try, if a Log has joined the two.
	Weight uint32
	Aim
}

// An Aim is where a try goes.
type Aim struct {
	Site uint8
	Way  Way
	// Answered is as in Tries, if that says the same.
	Answered uint8
}

// Draw settles a try that has some lot.
func (s *Shares) Draw(site int, way Way, now int64, lot Share) Draw {
	same := Band{0, lot}
	if s.Answers(site, way, now, lot) {
		same = Band{lot + 1, All}
	}
	return Draw{At: int32(now), Band: same, Aim: Aim{Site: uint8(site), Way: way}}
}

// Won reports whether the try is answered.
func (d Draw) Won() bool { return d.Most == All }
