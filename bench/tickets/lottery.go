package main

import (
	"math"
	"math/rand/v2"

	"halvard.example/rollcall/internal/sim/overload"
	"halvard.example/rollcall/internal/sim/resolver"
	"halvard.example/rollcall/keyset"
)

const never = math.MaxInt32

// ticket is a resolver in twelve bytes.
type ticket struct {
	restart, every int32
	class          uint16
	try            uint8
	started        bool
}

type rhythm struct {
	overload.Route
	period, jitter, pause int64
}

// class is those of one rhythm. Its waiting crowd adds a rate to the load, and is owed answers at that rate.
type class struct {
	rhythm
	steady, owed float64
	waiting      []ticket
	way          overload.Way
}

// site is one second's lottery. A ticket wins whenever the shares of those before it add up to another whole.
type site struct {
	capacity, offered [keyset.Transports]float64
	share, sum        [overload.OverUDP | overload.OverTCP + 1]float64
	direct, viaUDP    float64
}

const ring = 1 << 20

type lottery struct {
	world   *resolver.World
	random  *rand.Rand
	classes []class
	sites   []site
	buckets [][]ticket
	// unchanged is until when the plan leaves the sites as they are, and waiting the size of all crowds.
	unchanged, waiting          int64
	tries, relieved, overloaded int64
}

func newLottery(world *resolver.World) *lottery {
	return &lottery{world: world, random: rand.New(rand.NewPCG(1, 1)), sites: make([]site, len(world.Sites)), buckets: make([][]ticket, ring)}
}

func (l *lottery) schedule(t ticket, at int64) {
	if at >= int64(t.restart) {
		at, t.try, t.started = int64(t.restart), 0, true
		if t.restart += t.every; t.every == 0 {
			t.restart = never
		}
	}
	l.buckets[at%ring] = append(l.buckets[at%ring], t)
}

func (l *lottery) answer(t ticket, now int64) {
	c := &l.classes[t.class]
	next := now + c.period
	if t.started && c.jitter > 0 {
		next += l.random.Int64N(c.jitter) - c.jitter/2
	}
	for t.every > 0 && int64(t.restart) <= now {
		t.restart += t.every
	}
	t.try, t.started = 0, false
	l.schedule(t, next)
}

func (l *lottery) followPlan(now int64) {
	l.unchanged = keyset.Never
	for i := range l.sites {
		for transport := range keyset.Transports {
			capacity, changes := l.world.Sites[i].CapacityAt(transport, now)
			out, ends := keyset.Within(l.world.Sites[i].Outages[transport], now)
			if l.sites[i].capacity[transport] = float64(capacity); out {
				l.sites[i].capacity[transport] = 0
			}
			l.unchanged = min(l.unchanged, changes, ends)
		}
	}
	for i := range l.classes {
		c := &l.classes[i]
		set, until := l.world.Timeline.Served(int(c.Home), now)
		c.way, l.unchanged = c.Way(0, l.world.Sets[set].Bytes), min(l.unchanged, until)
	}
}

// siteOf alternates between home and a neighbour.
func (l *lottery) siteOf(c *class, try uint8) *site {
	at := int(c.Home)
	if try%2 == 1 && !c.Pinned {
		if at++; at == len(l.sites) || l.world.Sites[at].Share == 0 {
			at = 0
		}
	}
	return &l.sites[at]
}

func (s *site) offer(way overload.Way, rate float64) {
	if way == overload.OverUDP {
		s.direct += rate
	} else {
		s.viaUDP += rate
	}
}

func (c *class) retryRate() float64 {
	return float64(len(c.waiting)*int(c.Tries)) / float64(c.Budget()+c.pause)
}

func (l *lottery) playSecond(now int64) {
	if now >= l.unchanged {
		l.followPlan(now)
	}
	due := l.buckets[now%ring]
	if len(due) == 0 && l.waiting == 0 {
		return
	}
	l.buckets[now%ring], l.tries = nil, l.tries+int64(len(due))
	l.share(due)
	for _, t := range due {
		c := &l.classes[t.class]
		s := l.siteOf(c, t.try)
		if s.sum[c.way] += s.share[c.way]; s.sum[c.way] >= 1 {
			s.sum[c.way]--
			l.answer(t, now)
		} else if t.try++; t.try < c.Tries {
			l.schedule(t, now+int64(c.Gap))
		} else {
			c.waiting, l.waiting = append(c.waiting, t), l.waiting+1
		}
	}
	for i := range l.classes {
		if c := &l.classes[i]; len(c.waiting) > 0 {
			l.relieve(c, now)
		}
	}
}

func (l *lottery) share(due []ticket) {
	for i := range l.sites {
		l.sites[i].direct, l.sites[i].viaUDP = 0, 0
	}
	for i := range l.classes {
		c := &l.classes[i]
		if l.sites[c.Home].offer(c.way, c.steady); len(c.waiting) > 0 {
			l.siteOf(c, 0).offer(c.way, c.retryRate()/2)
			l.siteOf(c, 1).offer(c.way, c.retryRate()/2)
		}
	}
	for _, t := range due {
		c := &l.classes[t.class]
		l.siteOf(c, t.try).offer(c.way, 1)
	}
	overloaded := false
	for i := range l.sites {
		s := &l.sites[i]
		udp := shareOf(s.capacity[keyset.UDP], s.direct+s.viaUDP)
		both := udp * shareOf(s.capacity[keyset.TCP], udp*s.viaUDP)
		s.share[overload.OverUDP], s.share[overload.OverUDP|overload.OverTCP] = udp, both
		overloaded = overloaded || both < 1
	}
	if overloaded {
		l.overloaded++
	}
}

func shareOf(capacity, offered float64) float64 {
	if offered <= capacity {
		return 1
	}
	return capacity / offered
}

// relieve answers as many of a crowd as its rate has won, drawn at random.
func (l *lottery) relieve(c *class, now int64) {
	c.owed += c.retryRate() * (l.siteOf(c, 0).share[c.way] + l.siteOf(c, 1).share[c.way]) / 2
	for ; c.owed >= 1 && len(c.waiting) > 0; c.owed-- {
		i, last := l.random.IntN(len(c.waiting)), len(c.waiting)-1
		t := c.waiting[i]
		c.waiting[i], c.waiting = c.waiting[last], c.waiting[:last]
		t.started, l.waiting, l.relieved = true, l.waiting-1, l.relieved+1
		l.answer(t, now)
	}
}
