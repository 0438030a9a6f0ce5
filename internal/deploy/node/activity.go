package node

import (
	"cmp"
	"slices"

	"halvard.example/rollcall/internal/cluster/coordinator"
	"halvard.example/rollcall/internal/cluster/lead"
	"halvard.example/rollcall/internal/service"
)

func describeRun(coordinatorName string, a coordinator.Activity) service.Activity {
	return service.Activity{
		Run: a.Name, Created: a.Created, Operator: a.CreatedBy, Coordinator: coordinatorName,
		Priority: a.Priority.String(), Stage: stageOf(a), Place: a.Place, Round: a.Round, Fraction: a.Fraction,
		Outlook: a.Outlook,
		Workers: a.Workers, Threads: a.Threads,
	}
}

// stageOf names the first thing that holds a run up.
func stageOf(a coordinator.Activity) service.Stage {
	switch {
	case a.Stranded:
		return service.StageNoJournal
	case a.Stage == lead.Sealing:
		return service.StageSealing
	case a.Stage == lead.Retrying:
		return service.StageRetrying
	case a.Stage == lead.Computing && a.Round == "":
		return service.StageAtLeader
	case a.Unstaffed:
		return service.StageNoWorker
	case a.Stage == lead.Queued:
		return service.StageQueued
	case a.Outranked:
		return service.StageGivingWay
	}
	return service.StageComputing
}

// combineRuns lists each run once. Where a partition has two coordinators tell of one, the one that gets on counts.
func combineRuns(reports []selfReport) []service.Activity {
	runs := []service.Activity{}
	for _, report := range reports {
		runs = append(runs, report.Runs...)
	}
	stalls := []service.Stage{service.StageQueued, service.StageNoWorker, service.StageNoJournal}
	stuck := func(a service.Activity) int { return slices.Index(stalls, a.Stage) }
	slices.SortStableFunc(runs, func(a, b service.Activity) int {
		return cmp.Or(cmp.Compare(a.Created, b.Created), cmp.Compare(a.Run, b.Run), cmp.Compare(stuck(a), stuck(b)))
	})
	return slices.CompactFunc(runs, func(a, b service.Activity) bool { return a.Run == b.Run })
}
