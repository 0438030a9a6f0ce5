package resolver

import "math"

// Surroundings is what a resolver can see of the rest of the rehearsal, and where its results go.
type Surroundings struct {
	World    *World
	Network  Network
	Pressure Pressure
	// Upstream is its shared cache, and Depth the number of caches above it.
	Upstream Upstream
	Depth    int

	// Meter, Account and History may each be nil.
	Meter   Meter
	Account *Account
	History *History
}

// Network decides which attempts a lane with a finite capacity serves.
type Network interface {
	// Admit says what becomes of the attempt with this draw. For one that is
	// served, it adds the first later second in which the lane may not serve one.
	Admit(lane Lane, now int64, draw uint32) (admission Admission, openUntil int64)
}

// Admission is what a lane does with an attempt.
type Admission uint8

// Undecided holds the resolver where it is, until Run is called again.
const (
	Dropped Admission = iota
	Served
	Undecided
)

// Pressure is the effect of background load: the fetches of resolvers that go on
// failing whatever the root answers, and floods. These can number billions, and
// their own fate changes nothing. So they are a steady rate, not single attempts.
// While that rate is over a lane's capacity, the lane sheds the same share of
// everybody else's attempts as it must of theirs.
type Pressure interface {
	// Spared returns the share of attempts that a lane does not shed, of AllSpared, and until when that holds.
	Spared(lane Lane, now int64) (share uint32, until int64)
}

// AllSpared is the share spared by a lane that is not under pressure.
const AllSpared = math.MaxUint32

// Meter counts the attempts that reach the root and are not shed.
type Meter interface {
	// Add counts attempts at first, first+period and so on.
	Add(lane Lane, first, period, count int64)
	// AddEach is Add with a count of one, for each of the times.
	AddEach(lane Lane, times Times, period int64)
	// AddBackground is Add for background load.
	AddBackground(lane Lane, first, period, count int64)
}

// Upstream is a shared cache: a live Resolver, or the History of one.
type Upstream interface {
	Offer(now int64) Offer
}

// Offer is what a shared cache can answer at one moment.
type Offer struct {
	Holding
	// Outlook is zero when the future is not known, and then nothing is skipped.
	Outlook
}

// Holding is the key set that a cache hands on.
type Holding struct {
	// Set indexes the timeline's sets. It is noSet if the cache has none, or withholds it.
	Set int32
	// Down is set when the cache is not running, and Bogus when it cannot validate the set.
	Down, Bogus bool
	// Slow is set when it has no set because its own queries time out, and so its clients' do.
	Slow bool
	// MaxReply is the most bytes that the cache sends over UDP.
	MaxReply uint16
	// Expires may lie in the past while the cache is fetching the set again.
	Expires int64
}

const noSet = -1

// Outlook says how long an Offer stays the same.
type Outlook struct {
	// Until is when anything but the set's signatures and expiry next changes. KeysUntil disregards its size too.
	Until, KeysUntil int64
	// Renewal is when those next change.
	Renewal int64
	// From RhythmFrom up to RhythmUntil the cache renews the set at a fixed
	// Period, and at least LeastLife remains of its TTL.
	RhythmFrom, RhythmUntil, Period, LeastLife int64
}
