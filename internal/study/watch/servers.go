package watch

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/miekg/dns"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/importer/traffic"
	"halvard.example/rollcall/internal/study/watch/conform"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/report"
)

// An Answer is what one server gave over one transport.
type Answer struct {
	Server
	Transport string `json:"transport"`
	// Up is set if it replied. Unless that was Truncated, the Result then describes its key set.
	Up        bool `json:"up"`
	Truncated bool `json:"truncated"`
	*conform.Result

	// limit is the largest reply that the plan lets it send over UDP.
	limit int
	// next describes its key set as the record's next step has it, if it shows that step.
	next *conform.Result
}

// askAll asks every server over each transport, all at once.
func (r *record) askAll(ctx context.Context, servers []Server, now time.Time) ([]Answer, error) {
	sites := make([]int, len(servers))
	for i, server := range servers {
		site, err := traffic.SiteIn(r.plan, server.Site)
		if err != nil {
			return nil, err
		}
		sites[i] = site
	}
	const mostAtOnce, transports = 256, int(keyset.Transports)
	answers := make([]Answer, len(servers)*transports)
	err := parallel.Limited(ctx, len(answers), mostAtOnce, func(ctx context.Context, i int) error {
		answers[i] = r.askOne(ctx, servers[i/transports], sites[i/transports], keyset.Transport(i%transports), now)
		return ctx.Err()
	})
	if err != nil {
		return nil, err
	}
	for server := range slices.Chunk(answers, transports) {
		explainTruncation(server[keyset.UDP], server[keyset.TCP])
	}
	compareWithEachOther(answers)
	return answers, nil
}

func (r *record) askOne(ctx context.Context, s Server, site int, over keyset.Transport, now time.Time) Answer {
	got, err := ask(ctx, s.Address, over)
	a := Answer{Server: s, Transport: over.String(), Up: err == nil, Truncated: got.truncated}
	a.Result = r.saved.Compare(got.SignedSet, got.bytes, r.moment(site, now))
	if err != nil || got.truncated {
		a.Bytes, a.Departures = 0, []report.Departure{}
	}
	present := r.plan.SitesAt(r.second(now))
	limit := min(append(present, r.plan.Sites[len(present):]...)[site].MaxReply, dns.DefaultMsgSize)
	a.limit = limit
	switch {
	case err != nil:
		a.Departf("unreachable", "it gives no key set: %v", err)
	case got.truncated:
		if size := r.saved.Largest(r.moment(site, now)); over == keyset.TCP || size+keyset.CookieBytes <= limit {
			a.Departf("truncation", "it truncates the key set, although the plan's %s bytes should fit",
				display.Count(size))
		}
	case !a.HasPlannedKeys():
		a.Departures[0].Message += r.explain(got, now)
		fits := over == keyset.TCP || got.bytes <= limit
		if next := r.asNextStep(got, now); fits && next != nil {
			a.next = next
			for i := range a.Departures {
				a.Departures[i].Shows = r.Phases[r.Saved+1].Step
			}
		}
	case over == keyset.UDP && got.bytes > limit:
		a.Departf("truncation", "it sends %s bytes without truncating, where the plan's max_reply is %s",
			display.Count(got.bytes), display.Count(limit))
	}
	return a
}

// explainTruncation puts a truncated reply down to the next step, if the whole one shows that step and does not fit.
func explainTruncation(udp, tcp Answer) {
	if udp.Truncated && len(udp.Departures) > 0 && len(tcp.Departures) > 0 && tcp.Bytes+keyset.CookieBytes > udp.limit {
		udp.Departures[0].Shows = tcp.Departures[0].Shows
	}
}

// asNextStep describes a reply if it would be right in all, had the next step just been performed, or else is nil.
func (r *record) asNextStep(got reply, now time.Time) *conform.Result {
	if !r.Actual || r.Saved == len(r.plan.Steps) {
		return nil
	}
	second := r.second(now) + 1
	next, err := r.whole.WithStepAt(r.Saved, second)
	if err != nil {
		return nil
	}
	moment := conform.Moment{Now: now, Signed: keyset.Span{From: second, To: second}}
	if result := next.Compare(got.SignedSet, got.bytes, moment); len(result.Departures) == 0 {
		return result
	}
	return nil
}

// explain says which other phase has a server's keys, if any.
func (r *record) explain(got reply, now time.Time) string {
	current := r.phase(now)
	step := r.whole.PhaseOf(got.SignedSet, current)
	switch phase, ok := r.Find(step); {
	case !ok || phase == current:
		return ""
	case phase < current:
		return fmt.Sprintf("; it is stale, with the keys of %s", step)
	case phase > r.Saved:
		return fmt.Sprintf("; it has the keys of %s, which is not saved", step)
	}
	return fmt.Sprintf("; it has the keys of %s, which is not due", step)
}

// compareWithEachOther finds servers that each fit a plan of shapes, but only by taking other keys for one name.
// Nothing shows which of them is right.
func compareWithEachOther(answers []Answer) {
	fitting := slices.DeleteFunc(slices.Clone(answers), func(a Answer) bool { return !a.fit().HasPlannedKeys() })
	for _, a := range fitting {
		own := a.fit()
		for _, name := range slices.Sorted(maps.Keys(own.Tags)) {
			i := slices.IndexFunc(fitting, func(other Answer) bool {
				tag, ok := other.fit().Tags[name]
				return ok && tag != own.Tags[name] && !other.fit().Changing && !own.Changing
			})
			if i >= 0 {
				a.Departf("keys", "it has key %d in the place of %s, where %s has key %d",
					own.Tags[name], name, fitting[i].Site, fitting[i].fit().Tags[name])
				break
			}
		}
	}
}

func (a Answer) fit() *conform.Result { return cmp.Or(a.next, a.Result) }

// at begins the words of each departure of a server.
func at(s Server) string { return fmt.Sprintf("at %s ", s.Address) }

// departuresOf words those of one server's answers. One that both transports have is said once.
func departuresOf(udp, tcp Answer) (all []report.Departure) {
	add := func(d report.Departure, over string) {
		d.Message = at(udp.Server) + over + d.Message
		all = append(all, d)
	}
	for _, d := range tcp.Departures {
		if slices.Contains(udp.Departures, d) || udp.Truncated && tcp.Up {
			add(d, "")
		} else {
			add(d, "over TCP ")
		}
	}
	for _, d := range udp.Departures {
		if !slices.Contains(tcp.Departures, d) {
			add(d, "over UDP ")
		}
	}
	return all
}
