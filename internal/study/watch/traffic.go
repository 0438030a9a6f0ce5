package watch

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"time"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/importer/traffic"
	"halvard.example/rollcall/internal/journal"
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
	zone := traffic.Zone{
		Changes: w.record.changes(), TTL: w.record.plan.States()[w.record.phase(round.At)].TTL,
		Signers: w.record.signers(round), Now: round.At.Unix(),
	}
	for _, saved := range w.record.jumps.jumps {
		zone.Standing = append(zone.Standing, saved.Jump)
	}
	found, err := w.Traffic.Jumps(ctx, zone)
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
	t := &Traffic{
		Until: time.Unix(found.Until, 0).UTC(), Sources: int64(found.Sources), UsersAllowed: w.record.usersAllowed(),
	}
	list := t.weighAsSaved(found.Jumps, w.record.jumps, w.known.byName, w.record.MeanUsers())
	if round.At.Unix()-found.Until > traffic.StaleAfter {
		round.notef("The captures end on %s, so they show nothing of the time since.", display.Time(t.Until))
	}
	look := report.Look{
		At: t.Until, Sources: t.Sources, Unsure: found.Partial, Departures: t.departures(),
		Jumped: journal.Hash(list), Follows: w.record.jumps.entries, List: list,
	}
	round.Traffic, round.Looks = t, append(round.Looks, look)
	return found.Unread
}

// weighAsSaved weighs the jumps by the least favourable of the present terms and their saved ones, and lists them.
func (t *Traffic) weighAsSaved(
	found []traffic.Jump, saved standing, senders map[string]*records.Sender, stranger int64,
) []byte {
	present, jumps := t.UsersAllowed, make([]savedJump, len(found))
	allowed := func(source netip.Addr) *int64 {
		return new(min(present, *cmp.Or(saved.jumps[source].Allowed, &present)))
	}
	for i, jump := range found {
		jumps[i] = savedJump{Jump: jump, Users: saved.jumps[jump.Address].Users}
		t.UsersAllowed = min(t.UsersAllowed, *allowed(jump.Address))
	}
	// Users that several share stay with the one that had them.
	slices.SortStableFunc(jumps, func(a, b savedJump) int { return cmp.Compare(b.Users, a.Users) })
	t.weigh(jumps, senders, stranger)
	for i, jump := range t.Jumps {
		jumps[i] = savedJump{jump.Jump, jump.Users, allowed(jump.Address)}
		jumps[i].Queries, jumps[i].Seconds = 0, 0
	}
	return listOf(jumps)
}

func (t *Traffic) departures() []report.Departure {
	if t.Users <= t.UsersAllowed {
		return nil
	}
	return []report.Departure{{Kind: "jump", Message: fmt.Sprintf(
		"key queries have jumped from %s, led by %s, with %s where the limit allows %s",
		display.Plural(len(t.Jumps), "source"), t.Jumps[0].Address, display.Plural(t.Users, "user"),
		display.Count(t.UsersAllowed))}}
}

// signers returns the tags of the keys that sign at the servers which have the right ones, or else in the record.
// It is nil if neither tells them all.
func (r *record) signers(round *Round) (tags []uint16) {
	for _, a := range round.Answers {
		for _, name := range a.Signers {
			if a.HasPlannedKeys() && !slices.Contains(a.Revoked, name) && !slices.Contains(tags, a.Tags[name]) {
				tags = append(tags, a.Tags[name])
			}
		}
	}
	if tags != nil {
		return tags
	}
	state := r.plan.States()[r.phase(round.At)]
	for _, name := range state.Signers {
		var own []uint16
		if key := r.plan.Keys[name]; key.Real() {
			own = append(own, key.Tag())
		}
		for tag, named := range r.tags {
			if number, err := strconv.ParseUint(tag, 10, 16); err == nil && named == name {
				own = append(own, uint16(number))
			}
		}
		switch {
		case slices.Contains(state.Revoked, name):
		case own == nil:
			return nil
		default:
			tags = append(tags, own...)
		}
	}
	return tags
}

// weigh gives the jumps their users. Those of a prefix, or of several caches, count once: for the first.
func (t *Traffic) weigh(jumps []savedJump, senders map[string]*records.Sender, stranger int64) {
	owners, counted := map[string]Owner{}, map[*records.Sender]bool{}
	var behind records.Headcount
	t.Jumps = []Jump{}
	for _, found := range jumps {
		jump := Jump{Jump: found.Jump, Resolver: records.Resolver{ID: found.Address.String(), Users: stranger}}
		if known := senders[jump.ID]; known != nil {
			jump.Resolver, jump.Registered = known.Resolver, true
			jump.Users = 0
			if !counted[known] {
				jump.Users, counted[known] = behind.Add(known.Served), true
			}
		}
		jump.Users = max(jump.Users, found.Users)
		t.Jumps, t.Users = append(t.Jumps, jump), t.Users+jump.Users
		owners[jump.Owner] = Owner{jump.Owner, owners[jump.Owner].Sources + 1, owners[jump.Owner].Users + jump.Users}
	}
	slices.SortFunc(t.Jumps, func(a, b Jump) int {
		return cmp.Or(cmp.Compare(b.Users, a.Users), a.Address.Compare(b.Address))
	})
	t.Owners = slices.AppendSeq([]Owner{}, maps.Values(owners))
	slices.SortFunc(t.Owners, func(a, b Owner) int {
		return cmp.Or(cmp.Compare(b.Users, a.Users), strings.Compare(a.Owner, b.Owner))
	})
}

// A directory holds the addresses that were looked up in one population, with nil for those that it lacks.
type directory struct {
	population string
	byName     map[string]*records.Sender
}

// lookUp goes through the population only if a source is new.
func (w *Watcher) lookUp(jumps []traffic.Jump, round *Round) error {
	wanted, fresh := map[string]*records.Sender{}, false
	for _, jump := range jumps {
		_, known := w.known.byName[jump.Address.String()]
		wanted[jump.Address.String()], fresh = nil, fresh || !known || w.known.population != w.record.Population
	}
	if !fresh {
		return nil
	}
	err := w.Connect(func(ctx context.Context, svc service.Service) error {
		run, err := records.Open(ctx, svc, w.record.Run)
		if err != nil {
			return err
		}
		found, err := run.Senders(ctx, slices.Collect(maps.Keys(wanted)))
		maps.Copy(wanted, found)
		return err
	})
	switch {
	case err == nil:
		w.known = directory{w.record.Population, wanted}
	case round.Unread && fault.KindOf(err) == fault.Unavailable:
		return nil
	}
	return err
}
