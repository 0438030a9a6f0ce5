package watch

import (
	"cmp"
	"context"
	"encoding/json"
	"maps"
	"net/netip"
	"slices"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/importer/traffic"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/service/gate"
	"halvard.example/rollcall/internal/study/records"
	"halvard.example/rollcall/report"
)

// listOf returns the blob that keeps some jumps: their addresses, in the same order.
func listOf(jumps []traffic.Jump) []byte {
	addresses := make([]netip.Addr, len(jumps))
	for i, jump := range jumps {
		addresses[i] = jump.Address
	}
	list, _ := json.Marshal(addresses) // An address always encodes.
	return list
}

func readList(ctx context.Context, svc service.Service, hash string) (addresses []netip.Addr, _ error) {
	list, err := svc.Blob(ctx, hash)
	if err == nil && (json.Unmarshal(list, &addresses) != nil || slices.Contains(addresses, netip.Addr{})) {
		err = fault.BadInputf("a saved look names no list of jumps")
	}
	return addresses, err
}

// Review is a service.Reviewer. It weighs the saved jumps by the users and the limits that the run has now.
// It lifts no departure, or else any amendment that adds users or moves them could.
func Review(ctx context.Context, svc service.Service, of service.Reviewed, review *journal.Review) error {
	history, err := svc.Journal(ctx, of.Run.Name)
	if err != nil || of.Judged.Name != of.Run.Name {
		return err
	}
	looks := history.JumpsToReview(of.Run.Inputs, len(of.Falls) > 0)
	lists, names := map[string][]netip.Addr{}, map[string]bool{}
	for _, look := range looks {
		if lists[look.Jumped] != nil {
			continue
		}
		lists[look.Jumped], err = readList(ctx, svc, look.Jumped)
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
	r := record{Run: of.Run}
	r.terms, err = gate.PlansSinceReason(ctx, svc, of.Run)
	if err != nil {
		return err
	}
	senders, err := sendersOf(ctx, svc, of, slices.Collect(maps.Keys(names)))
	review.Jumps = map[string][]report.Departure{}
	for _, look := range looks {
		var jumps []traffic.Jump
		for _, address := range lists[look.Jumped] {
			jumps = append(jumps, traffic.Jump{Address: address})
		}
		var t Traffic
		r.weigh(&t, jumps, senders)
		if len(t.departures()) > 0 && !slices.Equal(t.departures(), look.Departures) {
			review.Jumps[look.Jumped] = t.departures()
		}
	}
	return err
}

// sendersOf also has the resolvers that an amendment has dropped.
func sendersOf(
	ctx context.Context, svc service.Service, of service.Reviewed, names []string,
) (map[string]*records.Sender, error) {
	run, err := records.Open(ctx, svc, of.Run)
	if err != nil {
		return nil, err
	}
	run.MostUsers, err = gate.MostUsers(ctx, svc, of.Falls)
	if err != nil {
		return nil, err
	}
	senders, err := run.Senders(ctx, names)
	had := map[string]*records.Sender{}
	for id, users := range run.MostUsers {
		had[population.PlainID(id)] = &records.Sender{Served: records.Served{Users: users}}
	}
	for _, name := range names {
		senders[name] = cmp.Or(senders[name], had[name], had[population.PrefixOf(netip.MustParseAddr(name)).String()])
	}
	return senders, err
}
