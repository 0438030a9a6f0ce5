package remedy

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/study/analysis"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/report"
)

// PlanFile is the name of an option's plan. Its second file is its population, which may name a third.
const PlanFile = "plan.yaml"

// MendsFile has only the mends that an option adds to a real rollover. It is the last file, if there are any.
const MendsFile = "mends.yaml"

// A File is one of an option's inputs. In JSON it is only its name.
type File struct {
	Name string
	Data []byte
}

// MarshalText returns the name.
func (f File) MarshalText() ([]byte, error) { return []byte(f.Name), nil }

// UnmarshalText reads the name.
func (f *File) UnmarshalText(name []byte) error {
	f.Name = string(name)
	return nil
}

// offer makes an option of a go. It returns nil if the files, as they are written, turn out not to be one.
func (s *search) offer(ctx context.Context, t *trial, query Query) (*Option, error) {
	o, err := s.describe(ctx, t)
	if err != nil {
		return nil, err
	}
	o.Rough = t.rough
	o.Goes = t.goes
	o.OtherSeeds = otherSeeds
	if t.roomy {
		o.SeedsWithRoom = t.goes
		o.Goes, o.OtherSeeds = 0, 0
	}
	run, err := s.open(ctx, t)
	if err != nil {
		return nil, err
	}
	planText, err := t.plan.YAML()
	if err != nil {
		return nil, err
	}
	sources, err := run.Job.Roster().Files(ctx)
	if err != nil {
		return nil, err
	}
	result, err := s.rehearseAsWritten(ctx, t, planText, sources)
	if err != nil || result.Decision != report.Go {
		return nil, err
	}
	o.Files = []File{{PlanFile, planText}}
	for _, source := range sources {
		o.Files = append(o.Files, File(source))
	}
	if added := t.manifest.Promises[len(s.manifest.Promises):]; s.run.Actual && len(added) > 0 {
		text, err := (&population.Manifest{Promises: added}).YAML()
		if err != nil {
			return nil, err
		}
		o.Files = append(o.Files, File{MendsFile, text})
	}
	if query.Letters && len(o.Owners) > 0 {
		o.letters, err = s.letters(ctx, o)
	}
	return o, err
}

// rehearseAsWritten reads files as `rehearse` would. The trial's very inputs need no upload.
func (s *search) rehearseAsWritten(
	ctx context.Context, t *trial, planText []byte, sources []population.Source,
) (report.Report, error) {
	p, err := plan.Parse(PlanFile, planText)
	if err != nil {
		return report.Report{}, err
	}
	resolvers, err := population.Combine(sources...)
	if err != nil {
		return report.Report{}, err
	}
	if p.Hash() == t.plan.Hash() && resolvers.Manifest.Hash() == t.manifest.Hash() {
		return s.played(ctx, p, t.manifest)
	}
	if _, err := service.Upload(ctx, s.scratch.Service, resolvers); err != nil {
		return report.Report{}, err
	}
	result, err := service.Resending(ctx, s.scratch.Service, resolvers, func() (report.Report, error) {
		return s.played(ctx, p, resolvers.Manifest)
	})
	if err == nil && (result.Resolvers != t.own.Resolvers || result.Users != t.own.Users) {
		err = fmt.Errorf("the population as written has %d resolvers and %d users, not those of the run",
			result.Resolvers, result.Users)
	}
	return result, err
}

// letters tells each of an option's owners of their troubles in the run, and of the option's schedule and asks.
func (s *search) letters(ctx context.Context, o *Option) (*analysis.Letters, error) {
	troubles := map[string]*analysis.Owner{}
	err := s.eachSeed(ctx, s.base, func(t *trial) (more bool, err error) {
		run, err := s.open(ctx, t)
		if err != nil {
			return false, err
		}
		ranking, err := analysis.FindOwners(ctx, run, analysis.OwnersQuery{Examples: analysis.All, ByGroup: true})
		if err != nil {
			return false, err
		}
		for _, owner := range ranking.Owners {
			troubles[owner.Name] = cmp.Or(troubles[owner.Name], owner)
		}
		return slices.ContainsFunc(o.Owners, func(owner Owner) bool { return troubles[owner.Name] == nil }), nil
	})
	if err != nil {
		return nil, err
	}
	letters := &analysis.Letters{Run: s.run, Plan: o.trial.plan}
	for _, owner := range o.Owners {
		if troubles[owner.Name] == nil {
			troubles[owner.Name] = &analysis.Owner{Name: owner.Name}
		}
		letters.Owners = append(letters.Owners, troubles[owner.Name])
	}
	letters.Asks = map[string][]string{}
	for _, owner := range o.Owners {
		for _, ask := range o.AsksOf(owner.Name) {
			text := ask.String()
			if s.run.Actual && hasPassed(ask.By, time.Now()) {
				text += " That day has passed, so please do it at once."
			}
			letters.Asks[owner.Name] = append(letters.Asks[owner.Name], text)
		}
	}
	return letters, nil
}

// Write puts each option into a folder of its own within dir.
func (r *Result) Write(ctx context.Context, dir string) error {
	for _, o := range r.Options {
		folder := filepath.Join(dir, o.Folder)
		if err := os.Mkdir(folder, 0o750); err != nil {
			return err
		}
		for _, file := range o.Files {
			if err := os.WriteFile(filepath.Join(folder, file.Name), file.Data, 0o600); err != nil {
				return err
			}
		}
		if o.letters == nil {
			continue
		}
		if err := os.Mkdir(filepath.Join(folder, "letters"), 0o750); err != nil {
			return err
		}
		if err := o.letters.Write(ctx, filepath.Join(folder, "letters")); err != nil {
			return err
		}
	}
	return nil
}
