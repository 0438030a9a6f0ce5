package observe

import (
	"context"
	"slices"
	"sync"

	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/sim/holdings"
	"halvard.example/rollcall/keyset"
)

// A sentinel query (RFC 8509) is answered by the first resolver on a user's way that validates, whatever its program
// signals. A cache above it may have a say too, and so may whichever of several caches it asks. So a user surely has a
// key if all of those do, and may have it if one of the first may. Users behind no validator are not counted.

// A sentinel is what those queries show on one day, of one resolver or of some caches.
type sentinel struct {
	standing
	running bool
}

func (c *comparing) sentinelOf(l life, day int) sentinel {
	from, to := c.second(day), c.second(day+1)
	s := sentinel{standing: l.during(from, to, c.known, true), running: len(l.courses) == 0}
	for _, course := range l.courses {
		for i, h := range course.Holdings {
			isOver := i+1 < len(course.Holdings) && course.Holdings[i+1].From <= from
			s.running = s.running || h.Running && h.From < to && !isOver
		}
	}
	return s
}

// answering returns a life in which every program shows its keys.
func answering(l life) life {
	l.courses = slices.Clone(l.courses)
	for i := range l.courses {
		l.courses[i].SendsSignals, l.courses[i].SignalsOnlyPublished = true, false
	}
	return l
}

// behind returns what a resolver's users see, given what its caches' do.
func (s sentinel) behind(caches standing) standing {
	if s.ever == 0 {
		return caches
	}
	return standing{s.always & caches.always, s.ever}
}

// throughCaches returns what some caches' users see. Known keeps that of each.
func (c *comparing) throughCaches(caches []*relay, day int, known map[*relay]standing) standing {
	all := standing{always: c.known}
	for _, r := range caches {
		seen, found := known[r]
		if !found {
			seen = c.sentinelOf(answering(r.life), day).behind(c.throughCaches(r.upstreams, day, known))
			known[r] = seen
		}
		all.add(seen.always, seen.ever)
	}
	return all
}

// countUsers returns the compared days, with users in place of resolvers on some. The relays must have been settled.
func (c *comparing) countUsers(ctx context.Context, forecast *holdings.Forecast, on []int) ([]Day, error) {
	days, _ := c.countSources()
	if len(on) == 0 {
		return days, nil
	}
	var mutex sync.Mutex
	return days, parallel.Each(ctx, len(forecast.Sheets), func(number int) error {
		p := &pass{comparing: c, taken: map[holdings.Route]*route{}}
		if err := p.open(forecast.Sheets[number]); err != nil {
			return err
		}
		for i := range p.lives {
			p.lives[i].life = answering(p.lives[i].life)
		}
		for _, day := range on {
			users := p.usersOn(day)
			mutex.Lock()
			for seen, count := range users {
				days[day].addUsers(c.keys, seen, count)
			}
			mutex.Unlock()
		}
		return nil
	})
}

// usersOn counts those of the open sheet by what they see.
func (p *pass) usersOn(day int) map[standing]int64 {
	own, caches := make([]sentinel, len(p.lives)), make([]standing, len(p.routes))
	for i, l := range p.lives {
		own[i] = p.sentinelOf(l.life, day)
	}
	known := map[*relay]standing{}
	for i, r := range p.routes {
		caches[i] = p.throughCaches(r.relays, day, known)
	}
	users := map[standing]int64{}
	for _, row := range p.table.Rows {
		if seen := own[row.Life].behind(caches[row.Route]); own[row.Life].running && seen.ever != 0 {
			users[seen] += row.Users
		}
	}
	return users
}

func (d *Day) addUsers(keys []keyset.Keys, seen standing, users int64) {
	d.Resolvers += users
	for k, key := range keys {
		if seen.always&seen.ever&key != 0 {
			d.Keys[k].Least += users
		}
		if seen.ever&key != 0 {
			d.Keys[k].Most += users
		}
	}
}
