package simulation_test

import (
	"flag"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// This shows that the fault test can fail for each rule of a long-lived cluster. It is off because each
// one is a build and a cluster of its own. Turn it on after a change to those tests. See journal/changing-members.md.
var sabotageProcesses = flag.Bool("sabotage-processes", false,
	"rebuild the binary with each of some deliberate bugs, and expect the fault test to fail")

const (
	inApprovals  = "-run TestApprovals -schedules 1"
	inChange     = "-run TestTheRulesOfAChange"
	inRecovery   = "-run TestRecovery -recoveries 1 -seed 2"
	inGrown      = "-run TestRecovery -recoveries 1 -seed 1"
	inShares     = "-run TestFairShares"
	inMonitoring = "-run TestMonitoring"
	inRepeats    = "-run TestEveryResultArrivesTwice"

	countedTwice = "fault-free|cover the same shard"
)

var hearTwice = bug{
	name: "hear a troupe's answer twice", file: "cluster/crew/company.go", from: "c.learn(x, answers)",
	to: "answers = append(answers, answers[0])", caughtAs: countedTwice,
}

// joinNothing keeps a range that is vacant twice from being mended.
var joinNothing = bug{
	file: "cluster/crew/deal.go", from: "dispatch.JoinRanges(c.vacant)", to: "[]dispatch.Range(c.vacant)",
}

// processBugs have the flags of the fault test that must catch them. One without a file is that of bugs by its name.
var processBugs = []struct {
	flags string
	bug
}{
	{"-run TestADeposedLeadersSeal/sealing", bug{name: "drop the epoch fence", caughtAs: "a deposed leader has sealed"}},
	{"-run TestADeposedLeadersSeal/playing", bug{name: "drop the epoch fence", caughtAs: "a deposed leader has sealed"}},
	// Its heartbeats also commit entries that a follower lacks, at which Raft panics.
	{"-run OnlyItsLeaderHolds/200ms", bug{
		name: "commit on the leader's disk alone", caughtAs: "only its leader holds was acknowledged|ended by itself",
	}},
	{"-run HasForgottenAStep/200ms", bug{name: "let a rolled-back replica vote", caughtAs: "was elected"}},
	{"-run HasMissedAStep/200ms", bug{ // With no barrier at all, the coordinators keep the founders from beginning.
		name: "read without a barrier once caught up", file: "journal/replica/requests.go",
		from: "ready := r.confirmed && r.index <= c.applied", to: "ready := c.caughtUp", caughtAs: "saved steps stay",
	}},
	{inRepeats, bug{name: "count a repeated result", caughtAs: countedTwice}},
	{inRepeats, bug{name: "hand the leader a repeated result", caughtAs: countedTwice}},
	{inRepeats, hearTwice},
	{"-run ThatConducts/killed", hearTwice},
	{"-run WithASpare/killed", bug{
		name: "cast a troupe again that a spare has taken over", file: "cluster/crew/spare.go",
		from: "x.pass(s, h)", to: "x.pass(s, h)\nc.vacant = append(c.vacant, s.Shards)",
		caughtAs: countedTwice, also: &joinNothing,
	}},
	{"-run ThatAddsUp/killed", bug{
		name: "add a repeated answer to a sum", file: "cluster/crew/gather.go", from: "troupe.Sum(answers)",
		to: "troupe.Sum(append(answers, answers[0]))", caughtAs: countedTwice,
	}},
	{"-run TwoWorkersHold", bug{name: "count a range that two workers hold twice", caughtAs: countedTwice}},
	{"-run TroupesAreCastTwice", bug{
		name: "keep a troupe that was given up", file: "cluster/crew/company.go",
		from: "c.vacant = append(c.vacant, s.Shards)", to: "c.vacant = append(c.vacant, s.Shards, s.Shards)",
		caughtAs: countedTwice, also: &joinNothing,
	}},
	{inApprovals, bug{name: "count one's own approval", caughtAs: "step of .* must be refused"}},
	{inApprovals, bug{name: "count the approval of another reason", caughtAs: "step of .* must be refused"}},
	{inApprovals, bug{name: "keep an approval across an amendment", caughtAs: "step of .* must be refused"}},
	{inApprovals, bug{name: "keep the approval of a revoked key", caughtAs: "step of .* must be refused"}},
	{inApprovals, bug{name: "let a planner write to a real rollover", caughtAs: "rehearse of .* must be refused"}},
	{inApprovals, bug{name: "let a planner change a colleague's run", caughtAs: "delete of .* must be refused"}},
	{inApprovals, bug{
		name: "make do with one approval", file: "journal/approval.go",
		from: "has >= b.ApprovalsNeeded", to: "has > 0", caughtAs: "step of .* must be refused",
	}},
	{inApprovals, bug{
		name: "keep an approval across a change of the seal", file: "journal/approval.go",
		from: "ofReport(entry.Approves) == seal", to: `seal != ""`, caughtAs: "step of .* must be refused",
	}},
	{inApprovals, bug{
		name: "approve an outdated seal", file: "journal/approval.go",
		from: "!b.hasSeal(c, request.Seal)", to: "false", caughtAs: "approve of .* must be refused",
	}},
	{inApprovals, bug{
		name: "keep an approval that was taken back", file: "journal/approval.go",
		from: "l.void(b, c, own)", to: "", caughtAs: "step of .* must be refused",
	}},

	{inChange, bug{name: "promote a learner that has not caught up", caughtAs: "it has never started"}},
	{inChange, bug{name: "remove a replica that the quorum needs", caughtAs: "loses the quorum is not refused"}},
	{inChange, bug{name: "promote the fifth replica behind a voter's back", caughtAs: "never heard of it"}},
	{inChange, bug{name: "trust an authority after its overlap", caughtAs: "old authority is not shut out"}},
	{inChange, bug{
		name: "keep an approval across a rotation", file: "journal/approval.go",
		from: " && !retired\n", to: " || retired\n", caughtAs: "step of .* must be refused",
	}},
	{inChange, bug{name: "take anybody's endorsement", caughtAs: "endorsement is taken"}},
	{"-run MayHaveBeenPromoted", bug{
		name: "leave a promoted replica out of all replicas", caughtAs: "go on without the new one",
	}},
	{"-run ForARemovedReplica", bug{name: "learn of a change only from a leader", caughtAs: "did not become healthy"}},
	{"-run TestTwoChangesAtOnce", bug{
		name: "commit two changes from one roster", file: "journal/replica/change.go",
		from: "c.changing != changing{state.GetTerm(), c.store.roster.Version}", to: "true", caughtAs: "both removals",
		also: &bug{ // Raft has the same rule, and by itself would only make the second change wait for its repeat.
			file: "journal/replica/core.go",
			from: "AsyncStorageWrites: true,", to: "AsyncStorageWrites: true, DisableConfChangeValidation: true,",
		},
	}},

	{inShares, bug{
		name: "put all operators in one line", file: "cluster/lead/workload.go",
		from: "queue{r.CreatedBy, priority}", to: "queue{r.CreatedBy[:0], priority}", caughtAs: "her share|starves",
	}},
	{inShares, bug{
		name: "give places to sweeps, not operators", file: "cluster/lead/workload.go",
		from: "sharers == 1 && ", to: "", caughtAs: "her share",
	}},
	{inMonitoring, bug{
		name: "call a replica healthy that has no leader", file: "deploy/node/replica.go",
		from: `case status.Leader == "":`, to: "case false:", caughtAs: "the health 503 no-leader",
	}},
	{inMonitoring, bug{
		name: "tell a probe more than the condition", file: "deploy/node/health.go",
		from: "string(condition), http", to: "f.report().Detail, http", caughtAs: "the health port of",
	}},
	{inMonitoring, bug{
		name: "give a queued run no place", file: "cluster/lead/charges.go",
		from: "c.Place = lengths[q]", to: "", caughtAs: "status makes no sense",
	}},
	{inMonitoring, bug{
		name: "hide that there is no worker", file: "deploy/node/activity.go",
		from: "case a.Unstaffed:", to: "case false:", caughtAs: "the stage no-worker",
	}},
	{inMonitoring, bug{
		name: "leave a run's workers out", file: "deploy/node/activity.go",
		from: "Workers: a.Workers, ", to: "", caughtAs: "the stage computing",
	}},
	{inMonitoring, bug{
		name: "time no write", file: "deploy/node/replica_metrics.go",
		from: "defer prometheus.NewTimer(l.writes).ObserveDuration()", to: "", caughtAs: "the metric write_seconds",
	}},

	{inGrown, bug{name: "vote for a log without the known roster", caughtAs: "between the loss and the recovery"}},
	{inRecovery, bug{name: "go on with a majority of empty disks", caughtAs: "between the loss and the recovery"}},
	{inRecovery, bug{name: "take a disk from before a recovery", caughtAs: "disk from before the recovery"}},
	{inRecovery, bug{name: "keep an approval across a recovery", caughtAs: "step of .* must be refused"}},
	{inGrown, bug{
		name: "recover from the first survivor", file: "deploy/folder/recover.go",
		from: "return a.Compare(b.Survivor)", to: "return 0", caughtAs: "the longest journal lacks just",
	}},
	{inRecovery, bug{
		name: "leave the missing steps out of the journal", file: "journal/recovery.go",
		from: " MayLack: gap.MayLack,", to: "", caughtAs: "does not say what the command did",
	}},
	{inRecovery, bug{
		name: "leave the old replicas their keys", file: "deploy/folder/recover.go",
		from: "Keys: keys}", to: "Keys: keys[:0]}", caughtAs: "replica-1 is not shut out",
	}},
	{inRecovery, bug{
		name: "forget a revocation that the survivor has missed", file: "deploy/folder/recover.go",
		from: "Keys: revoked}", to: "Keys: revoked[:0]}", caughtAs: "guest is not shut out",
	}},
	{inRecovery, bug{
		name: "use the lost versions again", file: "journal/recovery.go",
		from: "l.version = (Era(l.version) + max(c.Recoveries, 1)) * eraVersions", to: "",
		caughtAs: "no progress",
	}},
}

func TestTheFaultTestCatchesEachBug(t *testing.T) {
	for _, b := range processBugs {
		t.Run(b.name, func(t *testing.T) {
			patch := b.bug
			if patch.file == "" {
				patch = bugs[slices.IndexFunc(bugs, func(other bug) bool { return other.name == b.name })]
			}
			overlay := patch.overlay(t)
			if !*sabotageProcesses {
				t.Skip("the bug still applies; to run the fault test with it, give -sabotage-processes")
			}
			command := exec.CommandContext(t.Context(), "go",
				append([]string{"test", "../faults", "-vet=off"}, strings.Fields(b.flags)...)...)
			command.Env = append(os.Environ(), "GOFLAGS=-pgo=off -overlay="+overlay, "TMPDIR="+t.TempDir())
			output, _ := command.CombinedOutput() // It must fail, and the output says whether for the right reason.
			found := regexp.MustCompile(`_test\.go:\d+: .*(` + b.caughtAs + `)`).Find(output)
			if found == nil {
				t.Fatalf("want a failure like %q, got:\n%s", b.caughtAs, output)
			}
			t.Logf("%s", found)
		})
	}
}
