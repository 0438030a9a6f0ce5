package engine

import "halvard.example/rollcall/internal/sim/troupe"

// A Footprint is the one account of a play's memory, in bytes. It is what the play needs to go at a good pace, and is
// held against a process's room. With less the play is slower, and with more it spends that on being quicker.
type Footprint struct {
	// Conductor is for the load and the shares, and Troupe is what each takes besides its resolvers.
	Conductor, Troupe int64
	// Resolvers is for all of those, however they are divided.
	Resolvers int64
}

// UsualSites stands in for a plan's where that has not been read.
const UsualSites = 13

// FootprintOf returns that of a play with so many resolvers and sites.
func FootprintOf(resolvers int64, sites int) Footprint {
	const process, conductorPerSite, perResolver = 4 << 20, 512 << 10, 1000
	return Footprint{
		Conductor: process + conductorPerSite*int64(sites), Troupe: process + troupe.BytesPerSite*int64(sites),
		Resolvers: perResolver * resolvers,
	}
}

// Footprint returns that of each of the job's plays.
func (j *Job) Footprint() Footprint { return FootprintOf(int64(j.roster.Len()), len(j.root.Sites)) }

// Alone returns what the play takes if one process does all.
func (f Footprint) Alone() int64 { return f.Conductor + f.Troupe + f.Resolvers }

// Abreast returns how many such plays some room holds. One is always tried.
func (f Footprint) Abreast(room int64) int { return int(max(room/f.Alone(), 1)) }

// RoomIn returns what all the plays of a process may take of its budget. The rest is for rounds, caches and garbage.
func RoomIn(budget int64) int64 { return budget / 3 }
