package watch

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"time"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/importer/traffic"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/study/records"
	"halvard.example/rollcall/report"
)

// Traffic is the sources whose key queries have jumped.
type Traffic struct {
	// Until is when the captures end, and Sources counts all that asked for the keys in their last day.
	Until   time.Time `json:"until"`
	Sources int64     `json:"sources"`
	// Jumps and Owners have the most users first.
	Jumps  []Jump  `json:"jumps"`
	Owners []Owner `json:"owners"`
	// Users is those of all the jumps, and UsersAllowed how many the plan lets fail once a grace is over.
	Users        int64 `json:"users"`
	UsersAllowed int64 `json:"users_allowed"`
}

// A Jump is one source. Unless it is Registered, it has no owner and the users of a mean resolver.
type Jump struct {
	traffic.Jump
	records.Resolver
	Registered bool `json:"registered"`
}

// An Owner sums up jumps.
type Owner struct {
	Owner   string `json:"owner"`
	Sources int    `json:"sources"`
	Users   int64  `json:"users"`
}

func (w *Watcher) lookAtTraffic(ctx context.Context, round *Round) error {
	found, err := w.Traffic.Jumps(ctx, traffic.Zone{
		Changes: w.record.changes(), TTL: w.record.plan.States()[w.record.phase(round.At)].TTL,
		Signers: signersOf(round.Answers), Now: round.At.Unix(),
	})
	if err != nil {
		return err
	}
	round.Notes, round.BadCapture = append(round.Notes, found.Notes...), found.Unread
	if found.Until == 0 {
		round.notef("There is no capture with a DNS query in %s yet.", w.Traffic.Path)
		return found.Unread
	}
	if err := w.lookUp(found.Jumps, round); err != nil {
		return err
	}
	t := &Traffic{Until: time.Unix(found.Until, 0).UTC(), Sources: int64(found.Sources)}
	t.UsersAllowed = w.record.usersAllowed()
	w.weigh(t, found.Jumps)
	if round.At.Sub(t.Until) > 2*time.Hour {
		round.notef("The captures end on %s, so they show nothing of the time since.", display.Time(t.Until))
	}
	look := report.Look{At: t.Until, Sources: t.Sources, Unsure: found.Partial}
	if t.Users > t.UsersAllowed {
		look.Departures = []report.Departure{{Kind: "jump", Message: fmt.Sprintf(
			"key queries have jumped from %s, led by %s, with %s where the limit allows %s",
			display.Plural(len(t.Jumps), "source"), t.Jumps[0].Address, display.Plural(t.Users, "user"),
			display.Count(t.UsersAllowed))}}
	}
	round.Traffic, round.Looks = t, append(round.Looks, look)
	return found.Unread
}

// signersOf returns the tags of the keys that sign at the servers which have the right ones.
func signersOf(answers []Answer) (tags []uint16) {
	for _, a := range answers {
		for _, name := range a.Signers {
			if a.HasPlannedKeys() && !slices.Contains(a.Revoked, name) && !slices.Contains(tags, a.Tags[name]) {
				tags = append(tags, a.Tags[name])
			}
		}
	}
	return tags
}

// weigh gives the jumps their users. Those of a prefix, or of several caches, count once: for the loudest.
func (w *Watcher) weigh(t *Traffic, jumps []traffic.Jump) {
	mean := (w.record.Users + w.record.Resolvers - 1) / w.record.Resolvers
	owners, counted := map[string]Owner{}, map[any]bool{}
	t.Jumps = []Jump{}
	for _, found := range jumps {
		jump := Jump{Jump: found, Resolver: records.Resolver{ID: found.Address.String(), Users: mean}}
		ids := idsOf(found.Address)
		if known := cmp.Or(w.known.byID[ids[0]], w.known.byID[ids[1]]); known != nil {
			jump.Resolver, jump.Registered = known.Resolver, true
			jump.Users = known.users(counted)
		}
		if counted[jump.ID] {
			jump.Users = 0
		}
		counted[jump.ID] = true
		t.Jumps, t.Users = append(t.Jumps, jump), t.Users+jump.Users
		owners[jump.Owner] = Owner{jump.Owner, owners[jump.Owner].Sources + 1, owners[jump.Owner].Users + jump.Users}
	}
	slices.SortStableFunc(t.Jumps, func(a, b Jump) int { return cmp.Compare(b.Users, a.Users) })
	t.Owners = slices.AppendSeq([]Owner{}, maps.Values(owners))
	slices.SortFunc(t.Owners, func(a, b Owner) int {
		return cmp.Or(cmp.Compare(b.Users, a.Users), strings.Compare(a.Owner, b.Owner))
	})
}

// idsOf returns those that an import may have given an address.
func idsOf(address netip.Addr) [2]string {
	return [...]string{address.String(), traffic.PrefixOf(address).String()}
}

// A source is a registered resolver. A cache has its own users among its clienteles.
type source struct {
	records.Resolver
	clienteles []*records.Clientele
}

// users counts those of its users who are not yet counted.
func (s *source) users(counted map[any]bool) (users int64) {
	if s.clienteles == nil {
		return s.Users
	}
	for _, c := range s.clienteles {
		if !counted[c] {
			counted[c], users = true, users+c.Users
		}
	}
	return users
}

// A directory holds the ids that were looked up in one population, with nil for those that it lacks.
type directory struct {
	population string
	byID       map[string]*source
}

// lookUp goes through the population only if a source is new.
func (w *Watcher) lookUp(jumps []traffic.Jump, round *Round) error {
	wanted, fresh := map[string]*source{}, false
	for _, jump := range jumps {
		for _, id := range idsOf(jump.Address) {
			_, known := w.known.byID[id]
			wanted[id], fresh = nil, fresh || !known || w.known.population != w.record.Population
		}
	}
	if !fresh {
		return nil
	}
	err := w.Connect(func(ctx context.Context, svc service.Service) error {
		run, err := records.Open(ctx, svc, w.record.Run)
		if err != nil {
			return err
		}
		return findAll(ctx, run, wanted)
	})
	switch {
	case err == nil:
		w.known = directory{w.record.Population, wanted}
	case round.Unread && fault.KindOf(err) == fault.Unavailable:
		return nil
	}
	return err
}

// findAll fills in the resolvers that have the wanted ids.
func findAll(ctx context.Context, run *records.Run, wanted map[string]*source) error {
	var mutex sync.Mutex
	roster, found := run.Job.Roster(), map[string]*source{}
	byIndex := map[int]*source{}
	clienteles, err := run.Clienteles(ctx)
	if err != nil {
		return err
	}
	err = parallel.Each(ctx, roster.Shards(), func(number int) error {
		shard, err := roster.Listing(number)
		if err != nil {
			return err
		}
		var id []byte
		for i := range shard.Len() {
			id = shard.AppendID(id[:0], i)
			plain := population.PlainID(string(id))
			if _, ok := wanted[plain]; ok {
				mutex.Lock()
				found[plain] = &source{Resolver: run.Describe(shard, i)}
				byIndex[shard.First+i] = found[plain]
				mutex.Unlock()
			}
		}
		return nil
	})
	for _, c := range clienteles {
		for _, index := range c.Caches {
			if s := byIndex[index]; s != nil {
				s.clienteles = append(s.clienteles, c)
			}
		}
	}
	maps.Copy(wanted, found)
	return err
}
