package clients

import (
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"

	"halvard.example/rollcall/test/faults/record"
)

var questions = []record.Kind{record.Remedy, record.Observe, record.Explain, record.Owners}

// newStudy returns a whole rehearsal that has limits, and the newcomers who break them.
func (l *Load) newStudy(job string) record.Call {
	call := l.newRehearsal(job, l.Files.Script.Last())
	call.Inputs.Plan, call.Inputs.Population = l.Files.Script.Limited(), 1
	return call
}

// study asks every question about a run of its own. It sets no timeout, so each search lives through its faults.
func (p *player) study(ctx context.Context) {
	defer Sleep(ctx, p.upTo(p.Timeout/3))
	if rehearsal := p.insist(ctx, p.load.newStudy("studied")); rehearsal.Outcome == record.Done {
		for _, i := range p.random.Perm(len(questions)) {
			p.Command(ctx, record.Call{Kind: questions[i], Run: rehearsal.Run})
		}
	}
}

func (p *player) archive(ctx context.Context) {
	Sleep(ctx, p.upTo(p.Timeout/2))
	p.Export(ctx, p.chooseRun(), p.oneIn(4))
}

// Export takes a run's audit record, and may also compute its reports again. It counts as
// a read of the journal, and is broken unless it verifies against the cluster's certificate.
func (c Client) Export(ctx context.Context, run string, rehearse bool) *record.Call {
	file := filepath.Join(filepath.Dir(c.Files.signals), "record-"+rand.Text()+".json")
	call := c.Command(ctx, record.Call{Kind: record.ReadJournal, Run: run}, "--export", file)
	if call.Outcome != record.Done {
		return call
	}
	head := call.Journal.Entries[len(call.Journal.Entries)-1].Hash
	args := []string{"journal", "--verify", file, "--ca", c.member.Authority, "--head", head}
	if rehearse && slices.ContainsFunc(call.Journal.Entries, func(e record.Entry) bool { return e.Kind == "report" }) {
		args = append(args, "--rehearse")
	}
	if output, err := exec.Command(c.Binary, args...).CombinedOutput(); err != nil {
		call.Outcome, call.Message = record.Broken, fmt.Sprintf("its export does not verify: %v: %s", err, output)
	} else if text, err := os.ReadFile(file); err == nil {
		call.Kind = record.ReadSigned
		readAnswer(call, text)
	}
	return call
}
