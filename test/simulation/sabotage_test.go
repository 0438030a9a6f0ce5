package simulation_test

import (
	"cmp"
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// This shows that the checks can fail: of the first 17 deliberate bugs, random schedules missed three. It is off
// because each bug is a build of its own. CI turns it on, and so should a change to the checks. See
// journal/fault-simulation.md.
var sabotage = flag.Bool("sabotage", false, "rebuild the simulation with each deliberate bug, and expect it to fail")

// A bug replaces a piece of the product's source. It exists only in an overlay given to the compiler.
type bug struct {
	name, file string
	from, to   string
	caughtAs   string // a regular expression for the violation
	// schedules names the test that must catch it, if that is not TestSchedules.
	schedules string
	// script names a test of the replica package, for a bug that needs a story too rare to draw at random.
	script string
	// unit names a test beside the file, for a rule that the simulation's operators do not meet.
	unit string
	// also is a part of it in another place.
	also *bug
}

const lostOrForked = "promise 1|stale read|panic"

var bugs = []bug{
	{
		name: "acknowledge before a majority", file: "journal/replica/flush.go",
		from: "			c.lineUp(m, ready.MustSync)",
		to: `			c.lineUp(m, ready.MustSync)
			for _, e := range ready.Entries {
				if p, _ := decodeEntry(e.GetData()); p.kind == commandEntry && p.boot == c.boot && !c.alone() {
					c.finishProposal(p.serial, nil)
				}
			}`,
		caughtAs: "promise 1: .* acknowledged",
	},
	{
		name: "commit on the leader's disk alone", file: "journal/replica/startup.go",
		from:     "index := max(min(p.withheld.acked, c.harmless()), p.withheld.trusted);",
		to:       "index := max(p.withheld.acked, c.store.lastIndex()*min(p.withheld.trusted, 1));",
		caughtAs: "promise 1: a command took effect when only",
	},
	{
		name: "acknowledge entries that are not saved yet", file: "journal/replica/messages.go",
		from: " || kind == raftpb.MsgAppResp {", to: " {",
		caughtAs: "promise 1: a command took effect when only",
	},
	{
		name: "count the leader's own entries before they are saved", file: "journal/replica/saving.go",
		from: "case response.GetType() == raftpb.MsgPreVoteResp:", to: "case response.GetFrom() == c.id:",
		caughtAs: "promise 1: a command took effect when only",
	},
	{
		name: "go by an answer to an earlier poll", file: "journal/replica/poll.go",
		from: " && said.poll.answers >= r.serial", to: "",
		schedules: "TestDistantReplicas", caughtAs: "stale read",
	},
	{
		name: "let a rolled-back replica answer a poll", file: "journal/replica/poll.go",
		from: " || p.recovering", to: "", script: "PollOfADeposedLeader", caughtAs: "among ABC",
	},
	{
		name: "count a later term's answer to a poll", file: "journal/replica/poll.go",
		from: " || last.term > r.leader.term", to: "", script: "PollOfADeposedLeader", caughtAs: "among ABD",
	},
	{
		name: "pledge nothing", file: "journal/replica/pledge.go",
		from: "		c.pledged = asked\n", to: "", schedules: "TestCrampedDisks", caughtAs: "no progress",
	},
	{
		name: "ask for no pledge after a recovery", file: "journal/replica/pledge.go",
		from: " && c.cfg.Identity.Era == 0:", to: ":", script: "RecoveryBesideAFullDisk", caughtAs: "no read",
	},
	{
		name: "lead with a part of a recovered journal", file: "journal/replica/members.go",
		from: "c.store.origin.Copied &&", to: "false &&", script: "PartOfARecovered", caughtAs: "the survivor says",
	},
	{
		name: "read before the new leader's first commit", file: "journal/replica/requests.go",
		from:   "c.raft.ReadIndex(r.token)",
		to:     "r.leader = pollWord{term: now.term, commit: c.applied, roster: c.store.roster.Version}; c.poll()",
		script: "GuessesWhatTheLostLeader", caughtAs: "a read gives",
	},
	{
		name: "vote against a pledge", file: "journal/replica/startup.go",
		from: " || c.breaksPledge(m)", to: "", script: "PledgeElectsNo", caughtAs: "violation",
	},
	{
		name: "stand against a pledge", file: "journal/replica/election.go",
		from: " && !c.owesPledge()", to: "", script: "StandsOnlyWithWhat", caughtAs: "violation",
	},
	{
		name: "count a repeated result", file: "cluster/dispatch/round.go",
		from:     "			r.doubles = append(r.doubles, double[R]{pc.shards, pc.result, result})\n",
		to:       "			pc.result = pc.result.Join(result)\n",
		caughtAs: "promises? [23]",
	},
	{
		name: "hand the leader a repeated result", file: "cluster/dispatch/round.go",
		from:     "			r.doubles = append(r.doubles, double[R]{pc.shards, pc.result, result})\n",
		to:       "			p.actions.Part = append(p.actions.Part, Part[R]{Round: r.id, Result: result})\n",
		caughtAs: "promises? [23]",
	},
	{
		name: "count a result that leaves out shards given back", file: "cluster/dispatch/help.go",
		from: "		p.withdraw(pc)\n", to: "",
		caughtAs: "promises? [23]",
	},
	{
		name: "leave a gap between the shards that workers hold", file: "cluster/dispatch/held.go",
		from: "		p.leaveOpen(pc, Range{rest.From, s.shards.From})\n", to: "",
		caughtAs: "promises? [23]",
	},
	{
		name: "count a range that two workers hold twice", file: "cluster/dispatch/held.go",
		from: "s.shards.From < rest.From || ", to: "",
		caughtAs: "promises? [23]",
	},
	{
		name: "seal a cancelled run", file: "journal/ledger.go",
		from: ` || b.refuses(c)`, to: "",
		caughtAs: "cancelled",
	},
	{
		name: "keep a deleted run in the checkpoint", file: "journal/delete.go",
		from: "l.dirty[runPrefix+name] = true", to: "_ = name",
		caughtAs: "deleted|another outcome",
	},
	{
		name: "apply the write of a revoked key", file: "journal/revocation.go",
		from: `revoked && key != ""`, to: "revoked && false",
		caughtAs: "revocation",
	},
	{
		name: "apply a write to a later run of the same name", file: "journal/namesake.go",
		from: "c.Format < formatSameRun || c.Attempt.Since == 0", to: "true || c.Attempt.Since == 0",
		caughtAs: "identity",
	},
	{
		name: "forget a request that changed nothing", file: "journal/ledger.go",
		from: "l.remember(c, c.Run)", to: "",
		caughtAs: "final answer",
	},
	{
		name: "let a copy outlive the answer to its repeat", file: "journal/attempt.go",
		from: "case known && max(a.Refused, a.Bystanders[c.Actor]) >= c.Attempt.Since:", to: "case false:",
		caughtAs: "final answer",
	},
	{
		name: "take another operator's step for a copy", file: "journal/attempt.go",
		from: "case done && !own && l.losesWording(c, a):", to: "case false:",
		caughtAs: "lost note",
	},
	{
		name: "correct a step that is not saved", file: "journal/correct.go",
		from: "case phase < 1 || phase > r.Saved:", to: "case phase < 1:",
		caughtAs: "no saved step",
	},
	{
		name: "apply an update to a population that has changed", file: "journal/amend.go",
		from:     "if request.After != b.Position() {",
		to:       "if request.After != b.Position() && !(request.Exempt && request.Plan == b.Plan) {",
		caughtAs: "lost update",
	},
	{
		name: "free a chunk that a newer run has", file: "journal/delete.go",
		from:     "len(c.Delete.Chunks) > 0 && !slices.Contains(c.Delete.Kept, population)",
		to:       `population == ""`,
		caughtAs: "freed a chunk",
	},
	{
		name: "pass the gate while signals lag", file: "journal/objections.go",
		from: "if signals.Lags() {", to: "if false {",
		caughtAs: "signals lagged",
	},
	{
		name: "keep the other seeds' reports across an amendment", file: "journal/seeds.go",
		from:     "keepReports(seeds[i].Phases, earlier)",
		to:       "slices.Concat(earlier, seeds[i].Phases[min(len(earlier), len(seeds[i].Phases)):])",
		caughtAs: "other seeds",
	},
	{
		name: "leave a twin with the old inputs", file: "journal/seeds.go",
		from: "case twin.Inputs != outline.Inputs:", to: "case false:",
		caughtAs: "other inputs|wrong report",
	},
	{
		name: "drop the gate", file: "journal/record.go",
		from: "if next.Irreversible && !b.Complete() {", to: "if next.Irreversible && false {",
		caughtAs: "promise 4",
	},
	{
		name: "keep a seal across an amendment", file: "journal/register.go",
		from: " && earlier[i].Key == phases[i].Key {", to: " {",
		caughtAs: "promise [24]",
	},
	{
		name: "amend from a stale position", file: "journal/amend.go",
		from: "if request.After != b.Position() {", to: "if false {",
		caughtAs: "promise 1: the plan",
	},
	{
		name: "drop the epoch fence", file: "journal/seal.go",
		from: "if epoch == 0 || epoch != b.Epoch {", to: "if false {",
		caughtAs: "fence",
	},
	{
		name: "let a rolled-back replica vote", file: "journal/replica/startup.go",
		from: "c.screenGrant(p, m, suspect)", to: "c.screenGrant(p, m, false)",
		caughtAs: lostOrForked,
	},
	{
		name: "count a rolled-back replica's acknowledgement", file: "journal/replica/startup.go",
		from: "c.screenAcknowledgement(p, m, suspect)", to: "c.screenAcknowledgement(p, m, false)",
		script: "DeposedLeaderWrite", caughtAs: "A committed a fork",
	},
	{
		name: "let a rolled-back replica confirm a read", file: "journal/replica/startup.go",
		from: "m.Context = nil", to: "",
		script: "DeposedLeaderRead", caughtAs: "A answered without the step",
	},
	{
		name: "take a message for an earlier boot", file: "journal/replica/startup.go",
		from: "return m.ToBoot == c.boot", to: "return true",
		caughtAs: lostOrForked,
	},
	{
		name: "keep counting across a peer's restart", file: "journal/replica/startup.go",
		from: "c.restartRaft()", to: "",
		caughtAs: lostOrForked,
	},
	{
		name: "keep leading and counting across a follower's restart", file: "journal/replica/startup.go",
		from: "c.forgetProgress(p)", to: "",
		caughtAs: lostOrForked,
	},
	{
		name: "keep leading when most voters have restarted", file: "journal/replica/startup.go",
		from: "o != p && o.counts()", to: "true",
		script: "OutlastMostOfItsVoters", caughtAs: "without a word",
	},
	{
		name: "elect a rolled-back leader in its old term", file: "journal/replica/startup.go",
		from: "if !senderRecovering || m", to: "if true || m",
		script: "CannotWinItsTermAgain", caughtAs: "violation: first",
	},
	{
		name: "catch up without a marker", file: "journal/replica/startup.go",
		from:     "if c.caughtUp || c.requests.marking {",
		to:       "if c.caughtUp = c.caughtUp || c.raft.BasicStatus().Lead != 0; c.caughtUp || c.requests.marking {",
		caughtAs: lostOrForked,
	},
	{
		name: "begin a change during another", file: "journal/replica/change.go",
		from: "c.changing != changing{state.GetTerm(), c.store.roster.Version}", to: "true",
		script: "ChangesTakeTurns", caughtAs: "two changes at once",
	},
	{
		name: "leave a promoted replica out of all replicas", file: "journal/replica/members.go",
		from: ", c.store.newestRoster().Names(Voter)", to: "",
		script: "MayHaveBeenPromoted", caughtAs: "C leads without the step",
	},
	{
		name: "promote the fifth replica behind a voter's back", file: "journal/replica/change.go",
		from: "len(voters)%2 == 0 &&", to: "false &&",
		script: "TwoOldDisksAndALaggard", caughtAs: "a leader of their own is true",
	},
	{
		name: "promote a learner that has not caught up", file: "journal/replica/change.go",
		from: "slices.DeleteFunc(c.others(roster.Names(Learner)), unready)", to: "c.others(roster.Names(Learner))",
		script: "VotesOnlyOnceItHasCaughtUp", caughtAs: "has the voters ABCD",
	},
	{
		name: "remove a replica that the quorum needs", file: "journal/replica/change.go",
		from: "if 2*len(absent) < len(voters) {", to: "if true {",
		script: "WouldLoseTheQuorum", caughtAs: "removing B",
	},
	{
		name: "send a marker before the first commit", file: "journal/replica/members.go",
		from: "kind == markerEntry && !c.hasBegun()", to: "false",
		script: "SurvivorOfTheFirstStart", caughtAs: "the survivor says",
	},
	{
		name: "vote for a log without the known roster", file: "journal/replica/history.go",
		from: "log.rosters.newest >= c.knownRoster && !c.startsOver(log)", to: "true",
		script: "DoNotReviveTheOldCluster", caughtAs: "a second history",
	},
	{
		name: "learn of a change only from a leader", file: "journal/replica/messages.go",
		from: "c.learnCommit(theirs.rosters.at)", to: "",
		script: "DoesNotWaitForARemovedReplica", caughtAs: "wait for E",
	},
	{
		name: "go on with a majority of empty disks", file: "journal/replica/startup.go",
		from: "if c.majorityLost() {", to: "if false {",
		script: "EmptyReplacementsOfAMajority", caughtAs: "the survivor says",
	},
	{
		name: "take a disk from before a recovery", file: "journal/replica/replica.go",
		from: "if id.Era > 0 {", to: "if false {",
		script: "EarlierEraIsRefused", caughtAs: "the start gave",
	},
	{
		name: "count one's own approval", file: "journal/approval.go",
		from: `entry.Actor != actor && `, to: "",
		unit: "NeedsOtherOperators", caughtAs: "ann approves",
	},
	{
		name: "count the approval of another reason", file: "journal/approval.go",
		from: `reason == entry.Reason`, to: "true",
		unit: "NeedsOtherOperators", caughtAs: "steps wh",
	},
	{
		name: "keep an approval across an amendment", file: "journal/approval.go",
		// An amendment changes both the inputs and the seal.
		from: ` || entry.Inputs != b.Inputs {`, to: " {\nbreak\n}\nif entry.Approves = seal; false {",
		unit: "NeedsOtherOperators", caughtAs: "amends",
	},
	{
		name: "keep the approval of a revoked key", file: "journal/revocation.go",
		from: `l.voidApprovalsBy(fresh, c)`, to: "",
		unit: "NeedsOtherOperators", caughtAs: "shuts-out",
	},
	{
		name: "keep an approval across a recovery", file: "journal/recovery.go",
		from: `l.void(b, c, b.approvalEntries())`, to: "",
		unit: "NeedsOtherOperators", caughtAs: "recovers",
	},
	{
		name: "let a planner write to a real rollover", file: "journal/planner.go",
		from: `case l.touchesRollover(c):`, to: "case false:",
		unit: "APlanner", caughtAs: "forbidden",
	},
	{
		name: "let a planner change a colleague's run", file: "journal/planner.go",
		from: `s.createdBy != actor`, to: "false",
		unit: "APlanner", caughtAs: "forbidden",
	},
	{
		name: "trust an authority after its overlap", file: "transport/pki/revoked.go",
		from: " h.Issuer,", to: "",
		unit: "AcrossRotations", caughtAs: "once it is revoked",
	},
	{
		name: "take anybody's endorsement", file: "transport/pki/credentials.go",
		from: `chain[i].CheckSignatureFrom(c.authorities[0]) == nil`, to: "true",
		unit: "AcrossRotations", caughtAs: "endorsement",
	},
	{
		name: "share a worker between runs, not operators", file: "cluster/worker/share.go",
		from: "[c.Operator] = append(urgent[c.Operator]", to: `[""] = append(urgent[""]`,
		unit: "ShareAWorkerEvenly", caughtAs: "became",
	},
	{
		name: "read without a barrier", file: "journal/replica/requests.go",
		from: "ready := r.confirmed && r.index <= c.applied", to: "ready := true",
		caughtAs: "stale read",
	},
	{
		name: "append a forwarded proposal twice", file: "journal/replica/requests.go",
		from: "a.serials[e.serial] = true", to: "",
		caughtAs: "applied twice",
	},
	{
		name: "send a new leader a proposal that it holds", file: "journal/replica/requests.go",
		from: "!logged[p.serial]", to: "true",
		caughtAs: "applied twice",
	},
	{
		name: "send a new leader a proposal before its log is known", file: "journal/replica/requests.go",
		from: "lastTerm != term ||", to: "lastTerm > term ||",
		caughtAs: "applied twice",
	},
	{
		name: "commit a change while a checkpoint is encoded", file: "journal/replica/startup.go",
		from: " || change > c.applied && c.saving.encoding", to: "",
		script: "WhileItsLeaderEncodes", caughtAs: "C has the voters AB",
	},
	{
		name: "apply entries while a checkpoint is encoded", file: "journal/replica/flush.go",
		from: "if c.saving.encoding {", to: "if false {",
		script: "DuringACheckpointOutlast", caughtAs: "A holds",
	},
	{
		name: "keep the entries that wait across Raft's restart", file: "journal/replica/core.go",
		from: "s.restarting, s.unapplied = s.pending(), nil", to: "s.restarting = s.pending()",
		script: "StepsDownDuringACheckpoint", caughtAs: "A has applied",
	},
	{
		name: "forget a peer without a stand-in", file: "journal/replica/startup.go",
		from: "change(join, standIn)", to: "",
		script: "NoQuorumShrinks", caughtAs: "only A and C",
	},
	{
		name: "keep leading when an earlier boot comes back", file: "journal/replica/startup.go",
		from: "!slices.Contains(p.outlasted, p.boot) && ", to: "",
		caughtAs: "applied twice",
	},
	{
		name: "found a journal that a coordinator remembers", file: "journal/replica/history.go",
		from: " || len(c.cfg.RememberedBy()) > 0", to: "",
		schedules: "TestSlips", caughtAs: "new machines have begun a second history",
	},
	{
		name: "keep a leader that saves nothing", file: "journal/replica/headway.go",
		from: "if h.stalled &&", to: "if false &&",
		schedules: "TestSieges", caughtAs: "caught up and in touch",
	},
	{
		name: "call no removed replica", file: "journal/replica/startup.go",
		from: "c.remind()", to: "",
		script: "RemovedFoundersAreStillCalled", caughtAs: "answers with",
	},
	{
		name: "never offer a checkpoint again", file: "journal/replica/checkpoint.go",
		from: "c.raft.ReportSnapshot(p.id, raft.SnapshotFailure)", to: "_ = raft.None",
		caughtAs: "no progress",
	},
}

// TestTheBugsStillApply notices when a change to the product leaves a bug with nothing to replace.
func TestTheBugsStillApply(t *testing.T) {
	for _, b := range bugs {
		b.overlay(t)
	}
}

func TestEachBugIsCaught(t *testing.T) {
	if !*sabotage {
		t.Skip("this recompiles the product for each bug; run it with -sabotage")
	}
	for _, b := range bugs {
		t.Run(b.name, func(t *testing.T) {
			t.Parallel()
			target := []string{
				"-run", cmp.Or(b.schedules, "TestSchedules"), ".", "-schedules", "1000", "-look-for", b.caughtAs,
			}
			if b.script != "" {
				target = []string{"-run", b.script, "../../internal/journal/replica"}
			}
			if b.unit != "" {
				target = []string{"-run", b.unit, "../../internal/" + filepath.Dir(b.file)}
			}
			command := exec.CommandContext(t.Context(), "go",
				append([]string{"test", "-vet=off", "-overlay", b.overlay(t)}, target...)...)
			output, _ := command.CombinedOutput() // It must fail, and the output says whether for the right reason.
			complaint := `(seed \d+ at|violation:) `
			if b.unit != "" {
				complaint = `_test\.go:\d+: `
			}
			// A bug can cause several complaints, in any order.
			complaints := regexp.MustCompile(complaint+".*").FindAll(output, -1)
			at := slices.IndexFunc(complaints, regexp.MustCompile(b.caughtAs).Match)
			if at < 0 {
				t.Fatalf("want a violation like %q, got:\n%s", b.caughtAs, output)
			}
			t.Logf("%s", complaints[at])
		})
	}
}

// overlay writes the altered source, and returns the file for the go command's -overlay flag.
func (b bug) overlay(t *testing.T) string {
	t.Helper()
	altered := map[string]string{}
	for part := &b; part != nil; part = part.also {
		path, err := filepath.Abs(filepath.Join("../../internal", part.file))
		check(t, err)
		source, err := os.ReadFile(cmp.Or(altered[path], path))
		check(t, err)
		if n := strings.Count(string(source), part.from); n != 1 {
			t.Fatalf("the bug %q must replace one place in %s, but matches %d; update it in sabotage_test.go",
				b.name, part.file, n)
		}
		altered[path] = filepath.Join(t.TempDir(), "altered.go")
		check(t, os.WriteFile(altered[path], []byte(strings.Replace(string(source), part.from, part.to, 1)), 0o600))
	}
	overlay := filepath.Join(t.TempDir(), "overlay.json")
	replacements, err := json.Marshal(map[string]map[string]string{"Replace": altered})
	check(t, err)
	check(t, os.WriteFile(overlay, replacements, 0o600))
	return overlay
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
