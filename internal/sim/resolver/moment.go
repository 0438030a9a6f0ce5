package resolver

import (
	"math"

	"halvard.example/rollcall/keyset"
)

// Moment is a second and a stage within it. Moments order every event of a rehearsal.
type Moment int64

// Stage is a part of a second. Each second serves restarts, outages and timeouts
// first, then UDP at the root, then TCP, then forwarders from the top down.
type Stage uint8

// A forwarder asks at stageForward plus the number of caches above it.
const (
	StageLife Stage = iota
	StageUDP
	StageTCP
	stageForward
)

// Never is the moment of an event that is not scheduled.
const Never Moment = math.MaxInt64

const stageBits = 8

// At returns the moment of a stage in a second, or Never for a second beyond any plan.
func At(second int64, stage Stage) Moment {
	if second >= int64(Never>>stageBits) {
		return Never
	}
	return Moment(second<<stageBits | int64(stage))
}

// Second returns the moment's second.
func (m Moment) Second() int64 { return int64(m >> stageBits) }

// Stage returns the moment's stage.
func (m Moment) Stage() Stage { return Stage(m & (1<<stageBits - 1)) }

// Lane is one transport of one root site: the unit that has a capacity.
type Lane uint8

// LaneOf returns a site's lane for a transport.
func LaneOf(site int, transport keyset.Transport) Lane {
	return Lane(site)*Lane(keyset.Transports) + Lane(transport)
}

// Site returns the index of the lane's site.
func (l Lane) Site() int { return int(l / Lane(keyset.Transports)) }

// Transport returns the lane's transport.
func (l Lane) Transport() keyset.Transport { return keyset.Transport(l % Lane(keyset.Transports)) }

// Moment returns when the lane is served within a second.
func (l Lane) Moment(second int64) Moment { return At(second, StageUDP+Stage(l.Transport())) }
