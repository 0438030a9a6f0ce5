package console

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/report"
)

// A brief is what fits on one printed page: the decision, one chart, the options and the assumptions.
type brief struct {
	*view
	studies
	Drawn   []*draws
	Release string
	Written time.Time
}

// Brief returns one printed page about a run, as an HTML file that needs nothing else.
func Brief(ctx context.Context, svc service.Service, name, release string) ([]byte, error) {
	return writeBrief(ctx, svc, name, "", release)
}

func writeBrief(ctx context.Context, svc service.Service, name, seed, release string) ([]byte, error) {
	return steadily(ctx, svc, name, seed, func(v *view) ([]byte, error) {
		found, err := loadStudies(ctx, svc, v)
		if err != nil {
			return nil, err
		}
		drawn, err := drawsOf(ctx, svc, v.Run)
		if err != nil {
			return nil, err
		}
		body := brief{v, found, drawn, release, time.Now()}
		return render(recordTemplates, page{Name: "brief", Title: name, Body: body})
	})
}

func (p *pages) brief(ctx context.Context, w http.ResponseWriter, query request) error {
	html, err := writeBrief(ctx, p.svc, query.Get("run"), query.Get("seed"), p.Release)
	if err == nil {
		download(w, query.Get("run")+"-brief.html", htmlType, html)
	}
	return err
}

// Exposure says who trusts a stolen key at the end of the last report. It is nil if no key has been stolen by then.
func (b brief) Exposure() *badge {
	steps := b.Computed()
	if len(steps) == 0 || steps[len(steps)-1].Exposed == nil {
		return nil
	}
	last := steps[len(steps)-1]
	text := fmt.Sprintf("After %s, %s.", last.Name(), last.Exposed)
	if users := last.Exposed.Users; users > 0 {
		text += " So the thief can deceive at least " + display.Percent(users, b.Shown.Users) + " of all users."
	}
	return &badge{exposureTile(last).Class, text}
}

// Assumptions lists what the decision rests on, the gravest first, and counts those for which the page has no room.
func (b brief) Assumptions() []string {
	const most = 8
	all := b.Caveats()
	if !b.Check.OK {
		all = slices.Insert(all, 0, "The plan breaks an RFC timing rule.")
	}
	for _, d := range b.Drawn {
		share := fmt.Sprintf("Several guesses could be wrong at once. %s, %s.", d.Premise, d.Chances)
		all = append(all, strings.Join(append([]string{share}, d.Scope...), " "))
	}
	for _, a := range slices.Backward(b.Report.Amendments) {
		all = append(all, fmt.Sprintf("On %s, %s %s", display.Time(a.At), a.Actor, a.Summary()))
	}
	var unknown step
	for _, s := range b.Computed() {
		if s.UsersUnknown > unknown.UsersUnknown {
			unknown = s
		}
	}
	if unknown.UsersUnknown > 0 {
		all = append(all, fmt.Sprintf("The chart leaves out %s whose resolvers have no verdict in %s (%s).",
			display.Plural(unknown.UsersUnknown, "user"), unknown.Name(),
			strings.Join(report.Ranked(unknown.UnknownCauses), ", ")))
	}
	if b.Sensitivity != nil {
		var from string
		if b.Sensitivity.From != "" {
			from = " from " + b.Sensitivity.From + " on"
		}
		for _, e := range b.Sensitivity.Effects {
			if e.Turn != nil {
				all = append(all, fmt.Sprintf("%s is taken to be %s. At %s the decision%s would be %s.",
					e.Label(), e.Value, e.Turn.Value, from, e.Turn.Decision))
			}
		}
	}
	if len(all) > most {
		return append(all[:most], fmt.Sprintf("The full record has %d more.", len(all)-most))
	}
	return all
}
