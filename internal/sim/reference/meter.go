package reference

import (
	"cmp"
	"slices"

	"halvard.example/rollcall/internal/sim/overload"
	"halvard.example/rollcall/keyset"
)

// A meter has a lottery go by the resolvers' own lots, and notes the shares that give each of them the same fate.
// The lottery still says how many tries win. The meter says which.
type meter struct {
	// alone says which sites are in service.
	alone *overload.Shares
	notes overload.Notes
	// unpaid is what they have cost since the network last looked.
	unpaid int
	// entries is indexed by site, and so is latest, which holds each lane's last note.
	entries [][]entry
	latest  [][keyset.Transports]overload.Note
}

// An entry is a try in the draw that is under way.
type entry struct {
	*try
	lot overload.Share
}

func newMeter(t *keyset.Timeline) *meter {
	never := overload.Note{Second: -1}
	return &meter{
		alone: overload.Alone(t), entries: make([][]entry, len(t.Sites)),
		latest: slices.Repeat([][keyset.Transports]overload.Note{{never, never}}, len(t.Sites)),
	}
}

func (t *try) began() int64 { return t.from.actor.Began(t.kind) }

// turn returns where a try of a fetch goes in place of home.
func (m *meter) turn(t *try, now int64) int {
	var row overload.Row
	m.alone.At(now, &row)
	return row.Site(t.route, int(t.number), t.way, t.from.actor.Turns(t.kind, t.began(), t.defeated))
}

// follow takes the tries of fetches that enter a transport's draw, before it is held.
func (m *meter) follow(tries []try, enters func(*try) bool, transport keyset.Transport, now int64) {
	for i := range tries {
		if t := &tries[i]; enters(t) && t.busy == nil {
			m.enter(t, transport, now)
		}
	}
}

func (m *meter) enter(t *try, transport keyset.Transport, now int64) {
	lot, udp := t.from.actor.LotOf(t.kind, t.began(), int64(t.number)), m.latest[t.site][keyset.UDP]
	if transport == keyset.TCP && t.way&overload.OverUDP != 0 && int64(udp.Second) == now {
		// One lot stands against the product of both shares. This is the highest for TCP at which it loses.
		const all = uint64(overload.All)
		lot = overload.Share(min((uint64(lot)<<32|all)/uint64(max(udp.Share, 1)), all))
	}
	m.entries[t.site] = append(m.entries[t.site], entry{t, lot})
}

// read follows a lane's draw. Only the first that drops a query counts in each second, since it takes the last place.
func (m *meter) read(site int, transport keyset.Transport, l *lane, now int64) {
	entries, latest := m.entries[site], &m.latest[site][transport]
	m.entries[site] = entries[:0]
	if l.served == l.offered || l.capacity == 0 || int64(latest.Second) == now {
		return
	}
	share := cutOff(entries, overload.Share(uint64(l.served)<<32/uint64(l.offered)))
	for _, e := range entries {
		e.unanswered = e.lot >= share
	}
	*latest = overload.Note{Second: int32(now), Share: share, Site: uint8(site), Transport: transport}
	if len(m.notes) == 0 || m.notes[len(m.notes)-1].Second != latest.Second {
		m.unpaid += perShare * len(m.latest)
	}
	m.notes = append(m.notes, *latest)
}

// cutOff returns the share nearest to the one served, under which lie as many lots as have won a place.
func cutOff(entries []entry, served overload.Share) overload.Share {
	slices.SortFunc(entries, func(a, b entry) int { return cmp.Compare(a.lot, b.lot) })
	places := 0
	for _, e := range entries {
		if e.from.loads() && !e.unanswered {
			places++
		}
	}
	for _, e := range entries {
		switch {
		case !e.from.loads():
		case places == 0:
			return min(served, e.lot)
		default:
			served, places = max(served, min(e.lot, overload.All-1)+1), places-1
		}
	}
	return served
}
