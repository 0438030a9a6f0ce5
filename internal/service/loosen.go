package service

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/population"
)

// phrases words the changes by which an amendment makes a go easier to get.
type phrases []string

func (p *phrases) add(loosens bool, format string, args ...any) {
	if loosens {
		*p = append(*p, fmt.Sprintf(format, args...))
	}
}

// loosened compares a run with what an amendment would make of it.
func (l *Local) loosened(ctx context.Context, run journal.Run, after draft, outline journal.Outline) ([]string, error) {
	before, err := l.savedDraft(ctx, run.Inputs)
	if err != nil {
		return nil, err
	}
	p, err := l.loosenedUnrecorded(ctx, run)
	p.drafts(before, after)
	p.add(outline.Users < run.Users, "dropped %s of %s", display.Count(run.Users-outline.Users), display.Plural(run.Users, "user"))
	return p, err
}

// loosenedUnrecorded makes up for the amendments of a run under the earlier rule, whose entries do not say what they loosened.
func (l *Local) loosenedUnrecorded(ctx context.Context, run journal.Run) (p phrases, err error) {
	if !run.EarlierRule() {
		return nil, nil
	}
	history, err := l.Journal(ctx, run.Name)
	for i, entry := range history.Entries {
		if entry.Kind != journal.KindAmend {
			continue
		}
		before, beforeErr := l.savedDraft(ctx, history.Entries[i-1].Inputs)
		after, afterErr := l.savedDraft(ctx, entry.Inputs)
		if err := cmp.Or(beforeErr, afterErr); err != nil {
			return nil, err
		}
		var then phrases
		then.drafts(before, after)
		p.add(len(then) > 0, "carried over %s's amendment of %s, which %s", entry.Actor, display.Time(entry.SavedAt), strings.Join(then, " and "))
	}
	return p, err
}

func (p *phrases) drafts(before, after draft) {
	p.limits(before.plan.Limits, after.plan.Limits)
	p.add(after.plan.End < before.plan.End, "brought the end forward from %s to %s",
		before.plan.Date(before.plan.End), after.plan.Date(after.plan.End))
	p.groups(before.manifest, after.manifest)
}

func (p *phrases) limits(before, after *plan.Limits) {
	if before == nil {
		return
	}
	share, duration := input.FormatShare, input.FormatDuration
	if after == nil {
		p.add(true, "removed the limits, which allowed %s of users to fail", share(before.UsersFailingPPB))
		return
	}
	p.add(after.UsersFailingPPB > before.UsersFailingPPB, "raised the limit users_failing from %s to %s",
		share(before.UsersFailingPPB), share(after.UsersFailingPPB))
	p.add(after.Peak() > before.Peak(), "raised the limit peak from %s to %s", share(before.Peak()), share(after.Peak()))
	p.add(after.After > before.After, "raised the limit after from %s to %s", duration(before.After), duration(after.After))
	p.add(after.For > before.For, "raised the limit for from %s to %s", duration(before.For), duration(after.For))
	excepted := slices.DeleteFunc(slices.Clone(after.Except), func(cause string) bool { return slices.Contains(before.Except, cause) })
	p.add(len(excepted) > 0, "changed the limits not to count %s", strings.Join(excepted, ", "))
}

// groups counts the resolvers that each group loses, so that gains elsewhere do not hide them.
func (p *phrases) groups(before, after *population.Manifest) {
	losses := map[string]int{}
	for _, g := range after.Groups {
		losses[g.Name] = -g.Count - g.Rows
	}
	dropped, most, main := 0, 0, ""
	for _, g := range before.Groups {
		loss := max(losses[g.Name]+g.Count+g.Rows, 0)
		if dropped += loss; loss > most {
			most, main = loss, g.Name
		}
	}
	p.add(dropped > 0, "dropped %s of %s (%s from group %s)",
		display.Count(dropped), display.Plural(before.Len(), "resolver"), display.Count(most), main)
}
