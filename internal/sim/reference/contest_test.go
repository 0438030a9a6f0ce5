package reference_test

import (
	"context"
	"fmt"
	"slices"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/engine"
	"halvard.example/rollcall/internal/sim/judge"
	"halvard.example/rollcall/internal/sim/reference"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/report"
	"halvard.example/rollcall/verdict"
)

// A contest sets the engine's reports of one input and seed against those of playing every query.
type contest struct {
	inputs
	seed   uint64
	people *population.Population
	job    *engine.Job
	frames []*judge.Frame
	rule   []report.Phase
	// played has each phase's worst over the candidates that might add load, and first has the first candidate's.
	played, first []report.Phase
}

func (in inputs) parse() (*plan.Plan, *population.Population) {
	return must.Have(plan.Parse("plan.yaml", []byte(in.plan))),
		must.Have(population.Parse("population.yaml", []byte(in.population)))
}

func newContest(ctx context.Context, in inputs, seed uint64) *contest {
	p, people := in.parse()
	c := &contest{inputs: in, seed: seed, people: people}
	c.job = must.Have(engine.NewJob(p, people.Manifest, people.Chunks, seed))
	c.frames = must.Have(judge.NewFrames(p, c.job.Timeline()))
	if *unplayed {
		c.job.NeverPlay()
	}
	var err error
	c.rule, _, err = c.job.Run(ctx, engine.Options{Threads: 1})
	if err != nil {
		panic(err)
	}
	c.rule = withoutTail(c.rule)
	c.played, c.first = c.judge(ctx, seed)
	return c
}

func (c *contest) play(ctx context.Context, play reference.Play) *reference.Yardstick {
	return must.Have(reference.PlayEveryQuery(ctx, c.job.Timeline(), c.job.Roster(), play))
}

func (c *contest) reports(ctx context.Context, play reference.Play) []report.Phase {
	return withoutTail(c.play(ctx, play).Reports(c.frames))
}

func withoutTail(phases []report.Phase) []report.Phase {
	return slices.DeleteFunc(phases, func(p report.Phase) bool { return p.Step == tail })
}

// judge plays one lottery with each candidate's load. A phase on which they disagree is undecided.
func (c *contest) judge(ctx context.Context, lottery uint64) (worst, first []report.Phase) {
	played := c.play(ctx, reference.Play{Seed: lottery})
	first = withoutTail(played.Reports(c.frames))
	worst = slices.Clone(first)
	for candidate := 1; candidate < played.Candidates(); candidate++ {
		for i, p := range c.reports(ctx, reference.Play{Seed: lottery, Candidate: candidate}) {
			if p.Decision != worst[i].Decision {
				p.Decision, worst[i].Decision = report.Undecided, report.Undecided
			}
			if p.Limit.Margin < worst[i].Limit.Margin {
				worst[i] = p
			}
		}
	}
	return worst, first
}

// hopeful returns the phases that are a go only by the rule.
func (c *contest) hopeful() (phases []int) {
	for i := range c.rule {
		if c.rule[i].Decision == report.Go && c.played[i].Decision != report.Go {
			phases = append(phases, i)
		}
	}
	return phases
}

// otherSeeds is how often a hopeful contest is held again, in each of two ways.
const otherSeeds = 4

// beyondSpread returns the hopeful phases that chance does not explain. Either no other lottery among the same
// resolvers gives a go, and all are further from the rule's margin than from each other. Or no other seed of
// the whole input gives a go when played, and all but one at most do by the rule.
func (c *contest) beyondSpread(ctx context.Context) (phases []int) {
	hopeful := c.hopeful()
	if len(hopeful) == 0 || *unplayed { // Without a play, a go has met no lottery.
		return hopeful
	}
	var lotteries [][]report.Phase
	var others []*contest
	for seed := c.seed + 1; seed <= c.seed+otherSeeds; seed++ {
		played, _ := c.judge(ctx, seed)
		lotteries, others = append(lotteries, played), append(others, newContest(ctx, c.inputs, seed))
	}
	for _, i := range hopeful {
		best, worst := c.played[i].Limit.Margin, c.played[i].Limit.Margin
		for _, played := range lotteries {
			best, worst = max(best, played[i].Limit.Margin), min(worst, played[i].Limit.Margin)
		}
		var ruleGoes, playedGoes int
		for _, other := range others {
			ruleGoes += count(other.rule[i].Decision == report.Go)
			playedGoes += count(other.played[i].Decision == report.Go)
		}
		if best < 0 && c.rule[i].Limit.Margin-best > best-worst || playedGoes == 0 && ruleGoes >= otherSeeds-1 {
			phases = append(phases, i)
		}
	}
	return phases
}

func count(yes bool) int {
	if yes {
		return 1
	}
	return 0
}

// shortfalls lists where playing at the needed capacities would drop a query.
// Up to the first that it drops, that is the same as playing without any limit.
func (c *contest) shortfalls(ctx context.Context) (found []string) {
	if len(c.rule) == 0 {
		return nil
	}
	most := c.play(ctx, reference.Play{Seed: c.seed, Unlimited: true, Most: true, Phases: len(c.rule)})
	// The unknown need nothing at a lane that nobody else asks.
	var known []*reference.Yardstick
	asked := func(phase, site, transport int) bool {
		for k := len(known); k == 0 || k < known[0].Candidates(); k++ {
			known = append(known, c.play(ctx, reference.Play{Seed: c.seed, Unlimited: true, Candidate: k, Phases: len(c.rule)}))
		}
		sites := c.rule[phase].Sites
		return [...]int64{sites[site].UDP.Needed, sites[site].TCP.Needed}[transport] > 0 ||
			slices.ContainsFunc(known, func(y *reference.Yardstick) bool {
				return y.Queries[phase][site][transport].Offered > 0
			})
	}
	for phase, sites := range most.Queries[:len(c.rule)] {
		for i, transports := range sites {
			p := &c.rule[phase]
			loads := [...]report.Load{keyset.UDP: p.Sites[i].UDP, keyset.TCP: p.Sites[i].TCP}
			for transport, name := range [...]string{keyset.UDP: "UDP", keyset.TCP: "TCP"} {
				q := transports[transport]
				if q.MostOffered > loads[transport].Needed && asked(phase, i, transport) {
					found = append(found, fmt.Sprintf("in %s, site %s needs %d over %s, but is offered %d in second %d",
						p.Step, p.Sites[i].Name, loads[transport].Needed, name, q.MostOffered, q.BusiestAt))
				}
			}
		}
	}
	return found
}

// describe sets a phase's two reports side by side.
func (c *contest) describe(phase int) string {
	figures := func(p report.Phase) string {
		overload := verdict.Overload.String()
		return fmt.Sprintf("%-9s margin %d, worst minute %d users at %ds, overload fails %d for %d s", p.Decision,
			p.Limit.Margin, p.Limit.WorstUsers, p.Limit.WorstAt.Unix()-c.job.Timeline().Start.Unix(),
			p.Causes[overload], p.Durations[overload].Seconds)
	}
	rule := c.rule[phase]
	text := fmt.Sprintf("%s\n  rule   %s\n  played %s", rule.Step, figures(rule), figures(c.played[phase]))
	if rule.Unconfirmed != nil {
		text += "\n  " + rule.Unconfirmed.String()
	}
	return text
}

func overloadSeconds(phases []report.Phase) (seconds int64) {
	for _, p := range phases {
		seconds += p.Durations[verdict.Overload.String()].Seconds
	}
	return seconds
}

func decision(phases []report.Phase) report.Decision { return report.Decisive(phases).Decision }
