package watch

import (
	"cmp"
	"context"
	"maps"
	"net/netip"
	"slices"
	"sync"

	"halvard.example/rollcall/internal/importer/traffic"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/journal/jobs"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/service/gate"
	"halvard.example/rollcall/internal/study/records"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/report"
)

// Review is a service.Reviewer. It weighs the saved jumps against the gate's margin.
// It lifts no departure, or else any amendment that adds users or moves them could.
func Review(ctx context.Context, svc service.Service, of service.Reviewed, review *journal.Review) error {
	history, err := svc.Journal(ctx, of.Run.Name)
	if err != nil || of.Judged.Name != of.Run.Name && of.Margin.Spare >= of.Planned.Spare {
		return err
	}
	isNarrower := of.Margin.Eased || of.Margin.Spare < of.Margin.Allowed || of.Margin.Stranger > of.Run.MeanUsers()
	var looks []report.Look
	for _, entry := range history.Entries {
		i := entry.Watch.Of("")
		switch {
		case i < 0 || !isNarrower && entry.Inputs == of.Run.Inputs:
		case entry.Watch[i].Jumped != "":
			looks = append(looks, entry.Watch[i])
		case entry.Watch[i].Departures == nil:
			then, err := jobs.Plan(ctx, svc, entry.Plan)
			if err != nil {
				return err
			}
			allowed := (&record{Run: of.Run, terms: gate.Terms{Plans: []*plan.Plan{then}}}).usersAllowed()
			if isNarrower || entry.Population != of.Run.Population || of.Margin.Spare < allowed {
				review.Unweighed = append(review.Unweighed, entry.Seq)
			}
		}
	}
	return reviewKept(ctx, svc, of, looks, review)
}

func reviewKept(
	ctx context.Context, svc service.Service, of service.Reviewed, looks []report.Look, review *journal.Review,
) (err error) {
	lists, names := map[string][]netip.Addr{}, map[string]bool{}
	for _, look := range looks {
		if lists[look.Jumped] != nil {
			continue
		}
		lists[look.Jumped], err = readList(ctx, svc, look.Jumped, nil)
		if err != nil {
			return err
		}
		for _, address := range lists[look.Jumped] {
			names[address.String()] = true
		}
	}
	if len(names) == 0 {
		return nil
	}
	run, err := records.Open(ctx, svc, of.Run)
	if err != nil {
		return err
	}
	senders, err := sendersOf(ctx, svc, run, of.Stakes.FallsOn(of.Run.Seed), slices.Collect(maps.Keys(names)))
	unforeseen := sync.OnceValues(func() (map[string]*records.Sender, error) {
		return withoutFailing(ctx, svc, of.Run, senders)
	})
	review.Jumps = map[string][]report.Departure{}
	for i := 0; err == nil && i < len(looks); i++ {
		var jumps []savedJump
		for _, address := range lists[looks[i].Jumped] {
			jumps = append(jumps, savedJump{Jump: traffic.Jump{Address: address}})
		}
		t := Traffic{UsersAllowed: of.Margin.Allowed}
		t.weigh(jumps, senders, of.Margin.Stranger)
		if of.Margin.Spare < t.Users && t.Users <= t.UsersAllowed {
			var rest map[string]*records.Sender
			rest, err = unforeseen()
			t = Traffic{UsersAllowed: of.Margin.Spare}
			t.weigh(jumps, rest, of.Margin.Stranger)
		}
		if len(t.departures()) > 0 && !slices.Equal(t.departures(), looks[i].Departures) {
			review.Jumps[looks[i].Jumped] = t.departures()
		}
	}
	return err
}

// withoutFailing takes the users from the senders that the forecast has failing from now to its end, on every seed.
// The margin has counted those already.
func withoutFailing(
	ctx context.Context, svc service.Service, run journal.Run, senders map[string]*records.Sender,
) (map[string]*records.Sender, error) {
	rest, failing := maps.Clone(senders), maps.Clone(senders)
	maps.DeleteFunc(failing, func(_ string, s *records.Sender) bool { return s == nil || s.ID == "" })
	for i := 0; i <= len(run.Seeds) && len(failing) > 0; i++ {
		on, err := records.OpenOn(ctx, svc, run, run.AllSeeds()[i])
		if err == nil {
			err = keepFailing(ctx, on, failing)
		}
		if err != nil {
			return nil, err
		}
	}
	for name := range failing {
		rest[name] = new(records.Sender)
	}
	return rest, nil
}

func keepFailing(ctx context.Context, run *records.Run, senders map[string]*records.Sender) error {
	phases, err := run.Fetch(ctx, []int{run.Saved, len(run.Phases) - 1})
	if err != nil {
		return err
	}
	byShard := map[int][]string{}
	for name, s := range senders {
		shard := run.Job.Roster().ShardOf(s.Index)
		byShard[shard] = append(byShard[shard], name)
	}
	for shard, names := range byShard {
		now, nowErr := phases[0].RecordsOf(nil, shard)
		last, lastErr := phases[1].RecordsOf(nil, shard)
		if err := cmp.Or(nowErr, lastErr); err != nil {
			return err
		}
		first, _ := run.Span(shard)
		for _, name := range names {
			if i := senders[name].Index - first; !now[i].FailingAtEnd || !last[i].FailingAtEnd {
				delete(senders, name)
			}
		}
	}
	return nil
}

// sendersOf also has the resolvers that an amendment has dropped.
func sendersOf(
	ctx context.Context, svc service.Service, run *records.Run, falls, names []string,
) (_ map[string]*records.Sender, err error) {
	run.MostUsers, err = gate.MostUsers(ctx, svc, falls)
	if err != nil {
		return nil, err
	}
	senders, err := run.Senders(ctx, names)
	had := map[string]*records.Sender{}
	for id, users := range run.MostUsers {
		source := population.PlainID(id)
		had[source] = cmp.Or(had[source], new(records.Sender))
		had[source].Served.Users += users
	}
	for _, name := range names {
		senders[name] = cmp.Or(senders[name], had[name], had[population.PrefixOf(netip.MustParseAddr(name)).String()])
	}
	return senders, err
}
