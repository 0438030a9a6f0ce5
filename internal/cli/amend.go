package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/journal/jobs"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/study/records"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/report"
)

func (a *app) amendCommand() *cobra.Command {
	var files amendedFiles
	var request service.AmendRequest
	var noWait, dryRun bool
	cmd := &cobra.Command{
		Use:   "amend RUN [PLAN]",
		Short: "Change a run's unsaved steps, or give it a newer population",
		Long: `Change a run's unsaved steps, the keys they introduce, its end and its limits; or give it a
newer or a larger population, against which the saved steps are replayed.

A PLAN or a --population replaces the whole of the run's. So edit the files that "rollcall journal RUN
--inputs DIR" writes, and ask with --dry-run before you save.

Reports that the change makes obsolete are computed again, and irreversible steps wait for them.
In a real rollover, the next irreversible step needs --reason unless the change is routine, such as
a dated import, a count of users or another date for an unsaved step. --dry-run says which it is.

If the change turns a phase into a go, every later report says so, and that step needs --reason even
after a routine one. Only other dates for unsaved steps, and newer observations of the same
resolvers, are exempt. Reports also show any change that loosens the limits, or drops resolvers or
users. Dropping more than a tenth of either, at once or bit by bit, needs --reason. So does
taking a revoke or destroy out of a real rollover's plan.`,
		Example: `  rollcall amend early later.yaml
  rollcall amend real now/plan.yaml --dry-run
  rollcall amend real --population inventory.csv --note "Without the closed offices"
  rollcall amend real --update august.csv
  rollcall amend real --retract wrong.csv --update right.csv --reason "The date was mistyped"
  rollcall amend real --add-population new-office.csv`,
		Args:              arguments("RUN", "[PLAN]"),
		ValidArgsFunction: a.completeRuns(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if len(args) == 1 && len(files.population)+len(files.added) == 0 && !files.revises() && !request.NewModel {
				return fault.BadInputf("there is nothing to amend").
					WithFix("name a PLAN, a --population or an --update")
			}
			if len(files.retractions) > 0 && strings.TrimSpace(request.Reason) == "" {
				return fault.BadInputf("a retraction needs a reason").
					WithFix("say with --reason why the facts were wrong")
			}
			request.Run = args[0]
			if len(args) > 1 {
				files.plan = args[1]
			}
			return a.amend(cmd, request, files, noWait, dryRun)
		},
	}
	flags := cmd.Flags()
	flags.StringArrayVar(&files.population, "population", nil,
		"the whole new population, in which those who remain keep their updates: "+populationHelp)
	flags.StringArrayVar(&files.added, "add-population", nil,
		"keep the population, and add the resolvers of each such `FILE`")
	flags.StringArrayVar(&files.updates, "update", nil,
		"an inventory `FILE` whose rows add facts about the same ids; new ids are added")
	flags.StringArrayVar(&files.retractions, "retract", nil,
		"take back the facts that the rows of this `FILE` gave, or its promises, before any --update")
	flags.StringVar(&request.Reason, "reason", "",
		"the `TEXT` that says why facts are retracted, or resolvers, users or an irreversible action are dropped")
	cmd.MarkFlagsMutuallyExclusive("population", "add-population", "update")
	cmd.MarkFlagsMutuallyExclusive("population", "add-population", "retract")
	flags.BoolVar(&request.NewModel, "new-model", false, "carry a run from another release over to this one's model")
	flags.StringVar(&request.Note, "note", "", "keep this `TEXT` in the journal")
	flags.BoolVar(&noWait, "no-wait", false, "return once the amendment is saved")
	flags.BoolVar(&dryRun, "dry-run", false,
		"save nothing, and show the changed values, lost facts, changed decisions and the gate's objections")
	cmd.MarkFlagsMutuallyExclusive("no-wait", "dry-run")
	return cmd
}

// amendedFiles names what an operator gives to amend.
type amendedFiles struct {
	plan                                    string
	population, added, updates, retractions []string
}

func (f *amendedFiles) revises() bool { return len(f.updates)+len(f.retractions) > 0 }

func sourcesOf(files []string) (sources []population.Source) {
	for _, file := range files {
		sources = append(sources, population.Source{Name: file})
	}
	return sources
}

func (a *app) amend(cmd *cobra.Command, request service.AmendRequest, files amendedFiles, noWait, dryRun bool) error {
	p, document, err := readOptionalPlan(files.plan)
	if err != nil {
		return err
	}
	request.Plan = document
	var resolvers *population.Population
	if len(files.population) > 0 {
		resolvers, err = a.readPopulation(cmd.Context(), files.population, nil)
		if err != nil {
			return err
		}
	}
	return a.withService(cmd, func(ctx context.Context, svc service.Service) error {
		var run journal.Run
		var revised revision
		tried := &previewer{Service: svc}
		if dryRun {
			svc = tried
		}
		if len(files.added) > 0 || files.revises() {
			run, revised, err = a.saveRevision(ctx, svc, request, p, files)
		} else {
			run, err = a.saveAmendment(ctx, svc, request, p, resolvers)
		}
		if err != nil {
			return err
		}
		if dryRun {
			return a.print(tried.preview, func(s *screen) { a.drawPreview(s, tried.preview) })
		}
		a.notef("The amendment is saved.")
		run, err = a.awaitIfAdvancing(ctx, svc, run, noWait)
		if err != nil {
			return err
		}
		if files.revises() {
			return a.printUpdate(ctx, svc, run, revised.changes)
		}
		_, err = a.printReport(ctx, svc, run, "")
		return err
	})
}

// saveAmendment saves a request with its population, which is nil if that stays as it is.
func (a *app) saveAmendment(
	ctx context.Context, svc service.Service, request service.AmendRequest,
	p *plan.Plan, resolvers *population.Population,
) (_ journal.Run, err error) {
	if resolvers != nil {
		request.Population, err = a.uploadFor(ctx, svc, request.Run, p, resolvers)
		if err != nil {
			return journal.Run{}, err
		}
	}
	run, err := service.Resending(ctx, svc, resolvers, func() (journal.Run, error) { return svc.Amend(ctx, request) })
	if err == nil && request.NewModel && jobs.IsEarlier(run.Inputs) {
		err = fault.Unavailablef("an older replica took the write, so the run still has model %s", run.Model).
			WithFix("upgrade the replicas that `rollcall status` names, and repeat the command")
	}
	return run, err
}

// saveRevision starts again if another write changes the run's inputs first, or if an equal one is refused
// and takes this one with it. A refusal would be wrong then, since this may be the repeat of a command that was saved.
func (a *app) saveRevision(
	ctx context.Context, svc service.Service, request service.AmendRequest, p *plan.Plan, files amendedFiles,
) (journal.Run, revision, error) {
	base, err := svc.Run(ctx, request.Run)
	for err == nil {
		revised, reviseErr := a.revise(ctx, svc, base, files, request.NewModel)
		if fault.KindOf(reviseErr) == fault.BadInput && len(files.added) > 0 {
			request.Population, reviseErr = a.addedBefore(ctx, svc, base, files, reviseErr)
		} else if revised.repeats {
			revised.population = nil
			request.Population, reviseErr = svc.Blob(ctx, base.Population)
		}
		if reviseErr != nil {
			return journal.Run{}, revision{}, reviseErr
		}
		was := base
		request.Inputs = &was.Inputs
		saved, refusal := a.saveAmendment(ctx, svc, request, p, revised.population)
		if refusal == nil || fault.KindOf(refusal) != fault.Refused {
			return saved, revised, refusal
		}
		base, err = svc.Run(ctx, request.Run)
		raced := base.Inputs != was.Inputs || fault.CodeOf(refusal) == journal.ErrWithdrawn.Code
		if err == nil && (base.Created != was.Created || !raced) {
			err = refusal
		}
	}
	return journal.Run{}, revision{}, err
}

// addedBefore tells the repeat of an addition from one whose ids or names are taken. If one of the run's
// changes of population added just these files, it returns the population as it stands, and otherwise the mistake.
func (a *app) addedBefore(
	ctx context.Context, svc service.Service, run journal.Run, files amendedFiles, mistake error,
) (service.Document, error) {
	history, err := svc.Journal(ctx, run.Name)
	if err != nil {
		return nil, err
	}
	same := func(a, b journal.Entry) bool { return a.Population == b.Population }
	changes := slices.CompactFunc(history.Entries, same)
	for i := len(changes) - 1; i > 0; i-- {
		earlier := run
		earlier.Population = changes[i-1].Population
		// Each takes as long to try as the addition itself, and most only bring evidence.
		grew, byRows, err := populationGrew(ctx, svc, earlier.Population, changes[i].Population)
		if err != nil {
			return nil, err
		}
		if !grew {
			continue
		}
		revised, err := a.revise(ctx, svc, earlier, files, false)
		if fault.KindOf(err) == fault.BadInput {
			continue
		}
		if err != nil {
			return nil, err
		}
		earlier.Population = changes[i].Population
		if same, err := isSaved(ctx, svc, revised.population, earlier.Inputs); !same {
			return nil, cmp.Or(err, mistake)
		}
		mayRetract := func(e journal.Entry) bool { return e.Reason != "" }
		if byRows && slices.ContainsFunc(changes[i+1:], mayRetract) && !a.stillStand(ctx, svc, run, files.added) {
			return nil, mistake
		}
		return svc.Blob(ctx, run.Population)
	}
	return nil, mistake
}

// isSaved reports whether a population is that of some inputs, which an earlier release may have stored otherwise.
func isSaved(ctx context.Context, svc service.Service, p *population.Population, inputs journal.Inputs) (bool, error) {
	saved, err := jobs.Manifest(ctx, svc, inputs.Population)
	if err != nil || saved.IsLike(p.Manifest) {
		return err == nil, err
	}
	inputs.Model = jobs.Model
	job, err := records.LoadJob(ctx, svc, inputs)
	if err != nil || !job.Roster().IsOutdated() {
		return false, err
	}
	return job.Roster().HasFilesOf(ctx, p)
}

// stillStand reports whether some inventories would change no resolver as an update.
func (a *app) stillStand(ctx context.Context, svc service.Service, run journal.Run, files []string) bool {
	revised, err := a.revise(ctx, svc, run, amendedFiles{updates: files}, false)
	alters := func(c population.Change) bool { return c.Added || len(c.Fields) > 0 }
	return err == nil && !slices.ContainsFunc(revised.changes, alters)
}

// populationGrew also reports whether it gained rows, which are all that a retraction can take back.
func populationGrew(ctx context.Context, svc service.Service, from, to string) (grew, byRows bool, err error) {
	before, err := jobs.Manifest(ctx, svc, from)
	if err != nil {
		return false, false, err
	}
	after, err := jobs.Manifest(ctx, svc, to)
	if err != nil {
		return false, false, err
	}
	return after.Items() > before.Items(), listedIn(after.Groups) > listedIn(before.Groups), nil
}

func listedIn(groups []population.Group) (rows int) {
	for _, g := range groups {
		rows += g.Rows
	}
	return rows
}

// A revision is a run's population with more files, or with updates.
type revision struct {
	population *population.Population
	changes    []population.Change
	// repeats is set if the files only add mends that the population has already.
	repeats bool
}

func (a *app) revise(
	ctx context.Context, svc service.Service, run journal.Run, files amendedFiles, newModel bool,
) (revision, error) {
	inputs := run.Inputs
	inputs.Model = jobs.Model // A population reads the same under every model.
	job, err := records.LoadJob(ctx, svc, inputs)
	if err != nil {
		return revision{}, err
	}
	return limited(ctx, a, "reading the population", func(ctx context.Context) (r revision, err error) {
		roster := job.Roster()
		if newModel {
			roster, err = service.CarriedOver(ctx, svc, run, roster)
			if err != nil {
				return r, err
			}
		}
		if files.revises() {
			r.population, r.changes, err = roster.Revise(ctx, population.Revision{
				Retract: sourcesOf(files.retractions), Update: sourcesOf(files.updates), Now: time.Now(),
			})
		} else {
			r.population, err = roster.Extend(ctx, sourcesOf(files.added)...)
			r.repeats = err == nil && roster.RepeatedBy(r.population.Manifest)
		}
		return r, err
	})
}

// printUpdate prints who changed, and then the report.
func (a *app) printUpdate(
	ctx context.Context, svc service.Service, run journal.Run, changes []population.Change,
) error {
	result, err := service.ReportOf(ctx, svc, run)
	if err != nil {
		return err
	}
	document := struct {
		report.Report
		Changed []population.Change `json:"changed"`
	}{result, changes}
	if changes == nil {
		document.Changed = []population.Change{}
	}
	return a.print(document, func(s *screen) {
		drawChanges(s, changes)
		s.line()
		a.drawReport(run, reportView{screen: s, Report: result, whole: result})
	})
}

// drawChanges lists newcomers apart, since a mistyped id must not hide among the others.
func drawChanges(s *screen, changes []population.Change) {
	var altered, added, left, outranked changeList
	for _, c := range changes {
		altered.add(len(c.Fields) > 0, c.ID, c.Fields...)
		added.add(c.Added, c.ID, "added")
		left.add(c.Left, c.ID, "left")
		outranked.add(len(c.Outranked) > 0, c.ID, c.Outranked...)
	}
	if altered.count == 0 {
		s.textf("The update changes 0 resolvers.")
	}
	altered.draw(s, "The update changes %s.")
	added.draw(s, "It adds %s that the run did not know.")
	left.draw(s, "It takes out %s of which no fact is left.")
	outranked.draw(s, "For %s, a later or worse fact outranks it. If that fact is wrong, take it back with --retract.")
}

// A changeList counts some changes, and has a line for the first few.
type changeList struct {
	count int
	lines []string
}

func (l *changeList) add(applies bool, id string, words ...string) {
	const mostListed = 8
	if !applies {
		return
	}
	l.count++
	if l.count <= mostListed {
		l.lines = append(l.lines, id+": "+strings.Join(words, ", "))
	}
}

func (l *changeList) draw(s *screen, heading string) {
	if l.count > 0 {
		s.textf(heading, display.Plural(l.count, "resolver"))
	}
	for _, line := range l.lines {
		s.textf("  %s", line)
	}
	if more := l.count - len(l.lines); more > 0 {
		s.line(faint("  and " + display.Count(more) + " more, which --json lists"))
	}
}

// readOptionalPlan reads a plan and the document that carries it. Both are nil if no file is named.
func readOptionalPlan(file string) (*plan.Plan, service.Document, error) {
	if file == "" {
		return nil, nil, nil
	}
	p, err := plan.Read(file)
	if err != nil {
		return nil, nil, err
	}
	document, err := json.Marshal(p)
	return p, document, err
}

// uploadFor uploads a population for a run, whose own plan applies if p is nil.
// It checks the population here, where a mistake can be named by file and line.
func (a *app) uploadFor(
	ctx context.Context, svc service.Service, name string, p *plan.Plan, resolvers *population.Population,
) (service.Document, error) {
	run, err := svc.Run(ctx, name)
	if err != nil {
		return nil, err
	}
	if p == nil {
		p, err = jobs.Plan(ctx, svc, run.Plan)
		if err != nil {
			return nil, err
		}
	}
	check := func(context.Context) (any, error) { return nil, resolvers.Check(p) }
	if _, err := limited(ctx, a, "checking the population", check); err != nil {
		return nil, err
	}
	return service.Upload(ctx, svc, resolvers)
}

// awaitIfAdvancing waits for the report after a write that has succeeded whether or not the report arrives.
func (a *app) awaitIfAdvancing(
	ctx context.Context, svc service.Service, run journal.Run, noWait bool,
) (journal.Run, error) {
	if noWait {
		return run, nil
	}
	run, err := a.awaitSaved(ctx, svc, run, patience(ctx))
	if errors.Is(err, service.ErrStalled) {
		a.notef("But %v.", err)
		return run, nil
	}
	return run, err
}
