package watch

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/netip"
	"slices"
	"strings"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/importer/traffic"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/report"
)

// A look is news of a saved departure only if it has looked where that was found. So each look at the traffic carries
// on all the jumps that stand, large or small, and takes the place of the looks that it has read.

// A savedJump keeps the terms by which it was weighed, so that no later ones make it lighter.
type savedJump struct {
	traffic.Jump
	Users int64 `json:"users"`
	// Allowed is nil in the lists of earlier releases, which have only addresses.
	Allowed *int64 `json:"allowed"`
}

// standing is the jumps of a run after so many entries.
type standing struct {
	jumps   map[netip.Addr]savedJump
	entries int
	// list names the last that was saved.
	list string
}

func standingJumps(ctx context.Context, svc service.Service, run journal.Run) (standing, error) {
	history, err := svc.Journal(ctx, run.Name)
	if err != nil {
		return standing{}, err
	}
	s := standing{jumps: map[netip.Addr]savedJump{}}
	s.entries = 1 + max(slices.IndexFunc(history.Entries, func(e journal.Entry) bool { return e.Hash == run.Head }), 0)
	var looks report.Watch
	for _, entry := range history.Entries[:s.entries] {
		if i := entry.Watch.Of(""); i >= 0 && entry.Watch[i].Follows > 0 {
			looks, s.list = report.Watch{entry.Watch[i]}, entry.Watch[i].Jumped
		} else if i >= 0 && looks != nil {
			looks = append(looks, entry.Watch[i])
		}
	}
	if looks == nil {
		looks = run.Watch
	}
	for _, look := range looks {
		if look.Jumped == "" {
			continue
		}
		var jumps []savedJump
		addresses, err := readList(ctx, svc, look.Jumped, &jumps)
		if err != nil {
			return standing{}, err
		}
		for _, address := range addresses[min(len(jumps), len(addresses)):] {
			jumps = append(jumps, savedJump{Jump: traffic.Jump{Address: address, At: look.At.Unix()}})
		}
		for _, jump := range jumps {
			if was, known := s.jumps[jump.Address]; known {
				jump = savedJump{jump.With(was.Jump), max(was.Users, jump.Users), cmp.Or(was.Allowed, jump.Allowed)}
			}
			s.jumps[jump.Address] = jump
		}
	}
	return s, nil
}

// listOf returns the blob that keeps some jumps. It has their addresses, which are all that the gate reads, and then
// the jumps themselves.
func listOf(jumps []savedJump) []byte {
	if len(jumps) == 0 {
		return []byte(journal.NoJumps)
	}
	addresses := make([]netip.Addr, len(jumps))
	for i, jump := range jumps {
		addresses[i] = jump.Address
	}
	var list bytes.Buffer
	packed := gzip.NewWriter(&list)
	out := json.NewEncoder(packed)
	_ = errors.Join(out.Encode(addresses), out.Encode(jumps), packed.Close()) // They encode, and a buffer takes all.
	return list.Bytes()
}

// readList returns a list's addresses. It also reads its jumps, if it has those and they are wanted.
func readList(
	ctx context.Context, svc service.Service, hash string, jumps *[]savedJump,
) (addresses []netip.Addr, _ error) {
	const mostBytes = 1 << 30
	list, err := svc.Blob(ctx, hash)
	if err != nil {
		return nil, err
	}
	in := json.NewDecoder(bytes.NewReader(list))
	if packed, err := gzip.NewReader(bytes.NewReader(list)); err == nil {
		in = json.NewDecoder(io.LimitReader(packed, mostBytes))
	}
	err = in.Decode(&addresses)
	if err == nil && jumps != nil {
		err = in.Decode(jumps)
	}
	if err != nil && (addresses == nil || !errors.Is(err, io.EOF)) || slices.Contains(addresses, netip.Addr{}) {
		return nil, fault.BadInputf("a saved look names no list of jumps")
	}
	return addresses, nil
}

// doubtUnasked keeps a round from lifting the departure of a server that it has not asked.
func (r *Round) doubtUnasked(saved report.Watch) {
	for _, was := range saved {
		for _, d := range was.Departures {
			isIts := func(a Answer) bool { return a.Site == was.Site && strings.HasPrefix(d.Message, at(a.Server)) }
			i := r.Looks.Of(was.Site)
			namesServer := strings.HasPrefix(d.Message, "at ")
			if i >= 0 && d.Shows == "" && namesServer && !slices.ContainsFunc(r.Answers, isIts) {
				r.Looks[i].Unsure = true
				r.notef("The saved departure of %s stands until its own server is asked: %s.", was.Subject(), d.Message)
			}
		}
	}
}
