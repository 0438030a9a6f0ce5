package observe_test

import (
	"bytes"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/deploy/embedded"
	"halvard.example/rollcall/internal/deploy/folder"
	"halvard.example/rollcall/internal/importer/signals"
	"halvard.example/rollcall/internal/journal/journaltest"
	resolvers "halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/service/servicetest"
	"halvard.example/rollcall/internal/study/observe"
	"halvard.example/rollcall/internal/study/records"
)

var (
	freshCases = flag.Uint64("fresh-cases", 8, "random records to hold against a fresh run")
	freshFrom  = flag.Uint64("fresh-from", 0, "the first of them")
)

// A story draws a real rollover that stands before its revocation, and what happens to it.
type story struct {
	*rand.Rand
	hosts int
	sites string
	// today is the day of the plan on which news comes, and given has the updates so far.
	today int
	given []string
}

var storyStart = time.Date(2025, 4, 1, 0, 0, 0, 0, time.UTC)

func dateOf(day int) string { return storyStart.AddDate(0, 0, day).Format(time.DateOnly) }

func (s *story) pick(values ...string) string { return values[s.IntN(len(values))] }

func (s *story) seldom(values ...string) string { return s.pick("", "", "", s.pick(values...)) }

func (s *story) plan() service.Document {
	text := strings.NewReplacer("2027", "2025", "80d", s.pick("80d", "80d", "84d", "1996h")).Replace(servicetest.Plan)
	return servicetest.Text(text + s.sites + "limits: {users_failing: " + s.pick("5%", "20%", "30%", "60%") + "}")
}

// host names the first few, which may be caches, and then addresses, prefixes and names that are not in lower case.
func (s *story) host(n int) string {
	switch {
	case n < 4:
		return fmt.Sprint("cache", n)
	case n%7 == 0:
		return fmt.Sprintf("2001:db8:%x::/64", n)
	case n%7 == 1:
		return fmt.Sprintf("Host%d.example", n)
	}
	return fmt.Sprintf("10.0.%d.%d", n/250, n%250)
}

func (s *story) row(n int, observed string) string {
	upstream := ""
	if n > 0 {
		upstream = s.pick("", "", s.host(s.IntN(min(n, 4))), s.seldom("none", "cache0 fleet-1"))
	}
	return strings.Join([]string{
		s.host(n), s.pick("1", "1", "10", "40", "300", s.pick("300", "4000")),
		s.pick("unbound", "unbound", "bind", "knot"), s.seldom("", "", "manual", "opaque"), upstream,
		s.seldom(fmt.Sprintf("at %dd for %dh", s.IntN(80), 1+s.IntN(400))), s.seldom("", "off"),
		s.seldom("K1", "K1 K2", "K1 K2"), observed,
	}, ",") + "\n"
}

const storyColumns = "id,users,software,updates,upstream,offline,validation,anchors,observed_at\n"

func (s *story) population() *resolvers.Population {
	rows := storyColumns
	for n := range s.hosts {
		rows += s.row(n, "")
	}
	groups := "groups: [{name: fleet, count: 40, users: 100}" +
		s.seldom(", {name: homes, count: 9, upstream: cache1}", ", {name: homes, count: 9, upstream: fleet}") + "]"
	return must.Have(resolvers.Combine(servicetest.Groups(groups), resolvers.Source{Name: "a.csv", Data: []byte(rows)}))
}

func (s *story) update() (rows string) {
	n := s.IntN(s.hosts + 5)
	switch s.IntN(4) {
	case 0:
		return storyColumns + s.row(n, s.pick("", dateOf(s.today)))
	case 1:
		return "id,users\n" + s.host(n) + "," + s.pick("1", "500", "9000")
	}
	for _, n := range s.Perm(s.hosts)[:1+s.IntN(s.hosts/4)] {
		rows += fmt.Sprintf("\n%s,%s,%s", s.host(n), s.pick("K1 K2", "K1 K2", "K1"), dateOf(s.today-s.IntN(3)))
	}
	return "id,learned,observed_at" + rows
}

func (s *story) log() (log string) {
	last := s.today
	if s.IntN(6) == 0 {
		last -= s.IntN(40)
	}
	lacking := []int{1000, 1000, 40, 8}[s.IntN(4)]
	for day := last - []int{0, 0, 1, 19}[s.IntN(4)]; day <= last; day++ {
		for range 30 {
			source := strings.ToLower(strings.Replace(s.host(s.IntN(s.hosts+5)), "/64", s.pick("1", "2"), 1))
			tags := "1,2"
			if s.IntN(lacking) == 0 {
				tags = s.pick("1", "1", "1", "2", "9")
			}
			log += fmt.Sprintf("%s %s %s\n", dateOf(day), s.pick(source, source, fmt.Sprint("fleet-", 1+s.IntN(40))), tags)
		}
	}
	return log
}

// An event returns whatever its command would print.
type event func(context.Context, service.Service) (any, error)

func amending(request service.AmendRequest) event {
	request.Run, request.Reason = "r", "it is so"
	return func(ctx context.Context, svc service.Service) (any, error) {
		_, err := svc.Amend(ctx, request)
		return nil, err
	}
}

func saving(log string) event {
	return func(ctx context.Context, svc service.Service) (any, error) {
		found, err := observe.Compare(ctx, must.Have(records.Open(ctx, svc, must.Have(svc.Run(ctx, "r")))), observe.Signals{
			Log: must.Have(signals.Parse("log", strings.NewReader(log))), SaveIn: svc,
			Tags: map[string]string{"1": "K1", "2": "K2"},
		})
		if err == nil && found.Signals != nil {
			_, err = found.Save(ctx, svc, "")
		}
		return found, err
	}
}

func (s *story) next() event {
	s.today = min(s.today+s.IntN(3), 79)
	switch n := s.IntN(12); {
	case n == 0:
		return amending(service.AmendRequest{Plan: s.plan()})
	case n == 1 && len(s.given) > 0:
		return amending(service.AmendRequest{Retract: csv(s.pick(s.given...))})
	case n < 7:
		s.given = append(s.given, s.update())
		return amending(service.AmendRequest{Update: csv(s.given[len(s.given)-1])})
	}
	return saving(s.log())
}

func drawStory(seed uint64) []event {
	s := &story{Rand: rand.New(rand.NewPCG(seed, 71)), today: 62}
	s.hosts = []int{20, 60, 60, 200}[s.IntN(4)]
	s.sites = s.seldom("sites: [{name: a, changes: [{at: 61d, udp_per_second: 1}, {at: 61d6h, udp_per_second: 9999}]}]\n")
	request, all := service.RehearseRequest{Run: "r", Actual: true, Seed: seed, Plan: s.plan()}, s.population()
	events := []event{func(ctx context.Context, svc service.Service) (_ any, err error) {
		request.Population = must.Have(service.Upload(ctx, svc, all))
		must.Have(svc.Rehearse(ctx, request))
		for i, step := range []string{"publish", "switch"} {
			must.Have(svc.Step(ctx, service.StepRequest{
				Run: "r", Step: step, Note: "done", PerformedAt: storyStart.AddDate(0, 0, 10+50*i),
			}))
		}
		return nil, nil
	}}
	for range 10 {
		events = append(events, s.next())
	}
	return events
}

// tell returns what an event shows, and then the report.
func (e event) tell(ctx context.Context, svc service.Service, compute func()) string {
	shown, err := e(ctx, svc)
	if kind := fault.KindOf(err); kind != fault.BadInput && kind != fault.Refused {
		must.Have(0, err)
	}
	compute()
	whole := must.Have(svc.Report(ctx, "r"))
	whole.Amendments = nil // They say who saved them, and when.
	return string(must.Have(json.MarshalIndent([]any{fault.KindOf(err), shown, whole}, "", " ")))
}

// afresh tells a story in a cluster that keeps nothing from one question to the next, but for the record itself.
func afresh(t *testing.T, events []event) (told []string) {
	c := servicetest.New()
	c.Store = journaltest.Losing(func(command []byte) bool { return bytes.Contains(command, []byte(`"found":{"head"`)) })
	ask := func(ctx context.Context, q observe.Question) (observe.Answer, error) {
		return observe.NewReviewer(c.Coordinator()).Answer(ctx, q)
	}
	restart := func() {
		c.Local = service.NewLocal(service.Config{
			Store: c.Store, Compute: c.Coordinator(), ReviewLogs: observe.ReviewBy(ask),
		})
	}
	restart()
	for _, e := range events {
		told = append(told, e.tell(t.Context(), c, func() {
			if must.Have(c.Run(t.Context(), "r")).Pending() {
				c.Compute(t, "r")
			}
			restart()
		}))
	}
	return told
}

// The nodes of a real cluster revise the reports, the forecast and the joined logs, and seal what the gate finds.
func TestEveryReportAndObjectionIsThatOfAFreshRun(t *testing.T) {
	testsize.Long(t)
	for seed := *freshFrom; seed < *freshFrom+*freshCases; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			events := drawStory(seed)
			want, home := afresh(t, events), must.Have(folder.OpenOrCreate(t.TempDir(), 1, 1))
			restartAt := 4 + int(seed%8)
			for _, life := range [][2]int{{0, restartAt}, {restartAt, len(events)}} {
				must.Have(0, embedded.With(t.Context(), home, func(ctx context.Context, svc service.Service) error {
					await := func() { must.Have(service.Await(ctx, svc, must.Have(svc.Run(ctx, "r")), service.Wait{})) }
					for i := life[0]; i < life[1] && !t.Failed(); i++ {
						if diff := cmp.Diff(want[i], events[i].tell(ctx, svc, await)); diff != "" {
							t.Errorf("after event %d: %s", i, diff)
						}
					}
					return nil
				}))
			}
		})
	}
}
