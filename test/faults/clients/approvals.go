package clients

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/test/faults/record"
)

// ApprovalsNeeded is the number of other operators who must approve a story's irreversible step.
const ApprovalsNeeded = 2

// stories are told in the words of Story.Tell. In most, one thing alone keeps the step from being saved.
var stories = []string{
	"ann begins, !ann steps, bob approves, bob approves, !ann steps, cy approves, ann steps",
	"ann begins, ann approves, bob approves, !ann steps, !bob steps, cy steps",
	"ann begins, bob approves, cy approves whim, !ann steps, !ann steps whim, cy approves, ann steps",
	"ann begins, bob approves, cy approves, cy regrets, !ann steps, di approves, ann steps",
	"ann begins, cy approves, ann amends more, ann amends, bob approves, !ann steps, cy approves, ann steps",
	"ann begins, cy approves, di observes, !bob presumes, bob approves, !ann steps, cy approves, ann steps",
	"ann begins, cy approves, di watches, !bob presumes, bob approves, !ann steps, cy approves, ann steps",
	"ann begins, bob approves, guest approves, ann revokes, !ann steps, cy approves, ann steps",
	"ann begins, bob approves, cy approves, ann steps | cy regrets",
	"ann begins, bob approves, cy approves, ann steps | di amends more",
	"ann begins, bob approves, guest approves, ann steps | di revokes",
	"ann begins, !pat approves, bob approves, cy approves, !pat steps, !pat amends more, !pat cancels, ann steps",
	"!pat registers, bob drafts, !pat amends more, !pat cancels, !pat deletes",
	"pat drafts, pat amends more, pat deletes",
}

// Approvals is a load for record.CheckApprovals, in which operators and a planner try to get past a second person.
type Approvals struct{ *Books }

// Begin tells the first line of every story, so that the faults meet what matters. It returns what tells the rest,
// and then each story again until storm ends. That returns when all are over, or when ctx ends.
func (a Approvals) Begin(ctx context.Context) (goOn func(ctx, storm context.Context)) {
	var begun []*Story
	for _, lines := range stories {
		first, _, _ := strings.Cut(lines, ", ")
		begun = append(begun, a.NewStory())
		begun[len(begun)-1].Tell(ctx, first)
	}
	return func(ctx, storm context.Context) {
		var tellers sync.WaitGroup
		for i, lines := range stories {
			tellers.Go(func() {
				_, rest, _ := strings.Cut(lines, ", ")
				begun[i].Tell(ctx, rest)
				begun[i].End(ctx)
				for storm.Err() == nil {
					story := a.NewStory()
					story.Tell(ctx, lines)
					story.End(ctx)
				}
			})
		}
		tellers.Wait()
	}
}

// A Story is what some people do to one run, by command or over HTTP.
type Story struct {
	*Books
	run    record.Call
	people map[string]*Member
	// saw is the last report that had a seal, and late sends another copy of each request.
	saw  *record.Report
	late []func()
}

// NewStory begins one. Its operators are ann, bob, cy and di. A guest is one more, and pat is a planner.
func (a Approvals) NewStory() *Story {
	s := &Story{Books: a.Books, run: a.newRun("story"), people: map[string]*Member{}}
	for i, name := range []string{"ann", "bob", "cy", "di"} {
		s.people[name] = a.Members[i]
	}
	return s
}

// Run returns the name of its run.
func (s *Story) Run() string { return s.run.Run }

// Tell carries out lines such as "ann steps", which commas separate. Each must succeed, or be refused if it begins
// with "!". Lines with a bar between them race, and may end either way.
func (s *Story) Tell(ctx context.Context, lines string) {
	for line := range strings.SplitSeq(lines, ", ") {
		line, refused := strings.CutPrefix(line, "!")
		due, rivals := record.Done, strings.Split(line, " | ")
		if refused {
			due = record.Refused
		} else if len(rivals) > 1 {
			due = ""
		}
		acts, late := make([]func(*player), len(rivals)), make([]func(), len(rivals))
		for i, rival := range rivals {
			words := append(strings.Fields(rival), "")
			member, bookings := s.person(words[0]), s.word(ctx, words[1], words[2])
			acts[i] = func(p *player) {
				p.Client = p.As(member)
				Sleep(ctx, p.upTo(50*time.Millisecond))
				late[i] = s.act(ctx, p, bookings, due)
			}
		}
		s.together(acts...)
		if !strings.HasPrefix(line, "guest") {
			s.late = append(s.late, late...)
		}
	}
}

// End sends the late copies, and reads the journal.
func (s *Story) End(ctx context.Context) {
	for _, send := range s.late {
		send()
	}
	s.newPlayer().learn(ctx, record.ReadJournal, s.run.Run)
}

func (s *Story) person(name string) *Member {
	if s.people[name] == nil {
		s.people[name] = s.Issue(s.run.Run+"-"+name, map[string]string{"guest": "operator", "pat": "planner"}[name])
	}
	return s.people[name]
}

func (s *Story) act(ctx context.Context, p *player, bookings []booking, due record.Outcome) (sendLateCopy func()) {
	sendLateCopy = func() {}
	for _, w := range bookings {
		w.call.Due = due
		if w.call.Kind != record.Revoke {
			sendLateCopy = s.book(ctx, p, w)
			continue
		}
		for p.Revoke(ctx, w.call.Guest).Outcome == record.Unknown && ctx.Err() == nil {
			continue
		}
	}
	return sendLateCopy
}

// word returns the writes that a verb stands for. The object is a reason, or names a population.
func (s *Story) word(ctx context.Context, verb, object string) []booking {
	gate, reason := slices.Index(s.Files.Script.Irreversible, true), cmp.Or(object, "It cannot wait")
	run, step := s.run.Run, s.Files.Script.Phases[gate]
	var w booking
	switch verb {
	case "begins":
		all := []booking{s.creation(true)}
		for phase := 1; phase < gate; phase++ {
			all = append(all, s.step(run, phase))
		}
		return all
	case "registers", "drafts":
		w = s.creation(verb == "registers")
	case "steps":
		w = s.step(run, gate).with("seal", s.readSeal(ctx)).with("reason", reason)
		w.call.Saw = s.saw
	case "approves":
		s.readSeal(ctx)
		fallthrough
	case "presumes": // The seal is the one that was read last.
		w = s.simple(record.Approve, "/approvals", "approve", run, step).with("seal", s.saw.Seal).with("reason", reason)
		w.fields["step"] = step
	case "regrets":
		w = s.simple(record.TakeBack, "/approvals", "approve", run, step, "--take-back")
		w.fields["step"], w.fields["take_back"] = step, true
	case "amends":
		w = s.simple(record.Amend, "/amendments", "amend", run, "--population", s.scratchFile(".yaml", few(object)))
		w = w.with("reason", "A new count")
		w.fields["population"] = few(object)
	case "observes":
		w = s.lag(ctx)
	case "watches":
		w = s.departure(ctx, s.newPlayer(), run, 1)
	case "cancels":
		w = s.simple(record.Cancel, "/cancellation")
	case "deletes":
		w = s.simple(record.Delete, "/deletion", "delete", run)
	case "revokes":
		w.call = record.Call{Kind: record.Revoke, Guest: s.person("guest").Name}
	default:
		panic("no story can say " + verb)
	}
	return []booking{w}
}

func (s *Story) simple(kind record.Kind, route string, args ...string) booking {
	return booking{
		call: record.Call{Kind: kind, Run: s.run.Run}, path: "/v1/runs/" + s.run.Run + route,
		args: args, fields: map[string]any{},
	}
}

// few returns a population for each word.
func few(word string) string {
	return fmt.Sprintf("groups: [{name: steady, count: %d}]\n", 10+len(word))
}

// creation has a plan without limits, so that an irreversible step needs a reason.
func (s *Story) creation(actual bool) booking {
	plan, population := s.Files.plans[s.Files.Script.Limited()^s.Files.Script.OtherLimits()], few("")
	w := s.simple(record.Rehearse, "",
		"rehearse", plan, "--population", s.scratchFile(".yaml", population), "--name", s.run.Run)
	w.path = "/v1/runs"
	w.fields = map[string]any{
		"plan": string(must.Have(os.ReadFile(plan))), "population": population, "run": s.run.Run,
	}
	if actual {
		w.args = append(w.args, "--actual", "--approvals", fmt.Sprint(ApprovalsNeeded))
		w.fields["actual"], w.fields["approvals"] = true, ApprovalsNeeded
	}
	return w
}

// lag changes the seal, and not the inputs.
func (s *Story) lag(ctx context.Context) booking {
	w := s.finding(ctx, s.newPlayer(), s.run.Run, 1)
	signals := w.fields["signals"].(map[string]any)
	signals["lagging"], w.args = signals["keys"], nil
	return w
}

// readSeal waits for the reports on which the next step rests.
func (s *Story) readSeal(ctx context.Context) string {
	p := s.newPlayer()
	for {
		s.saw = cmp.Or(p.learn(ctx, record.ReadReport, s.run.Run).Report, new(record.Report))
		if s.saw.Whole() || !Sleep(ctx, 50*time.Millisecond) {
			return s.saw.Seal
		}
	}
}
