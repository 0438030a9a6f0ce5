package clients

import (
	"context"
	"time"

	"halvard.example/rollcall/test/faults/record"
)

// startRollover begins the record of a real rollover whenever the officers have reached the end of the last.
func (p *player) startRollover(ctx context.Context) {
	if r := p.load.rollover.Load(); r == nil || int(r.saved.Load()) == p.Files.Script.Last() {
		call := p.load.newRehearsal("real", 0)
		call.Actual, call.Inputs.Plan = true, p.Files.Script.Limited()
		if answer := p.insist(ctx, call); answer.Outcome == record.Done {
			p.load.rollover.Store(&race{run: answer.Run})
		}
	}
	Sleep(ctx, 50*time.Millisecond)
}

// officiate reads the record's report, and acts on it once another officer has had time to change it.
func (p *player) officiate(ctx context.Context) {
	r := p.load.rollover.Load()
	Sleep(ctx, p.upTo(p.Timeout/30))
	if r == nil {
		return
	}
	saw := p.insist(ctx, record.Call{Kind: record.ReadReport, Run: r.run}).Report
	if saw == nil {
		return
	}
	r.saved.Store(int64(len(saw.Phases) - 1))
	Sleep(ctx, p.upTo(p.Timeout/10))
	p.insist(ctx, p.chooseRecord(r.run, saw), "--no-wait")
}

func (p *player) chooseRecord(run string, saw *record.Report) record.Call {
	script := p.Files.Script
	next := min(len(saw.Phases), script.Last())
	timing := record.OnTime
	switch roll := p.random.IntN(20); {
	case roll < 3:
		return record.Call{
			Kind: record.Amend, Run: run, Inputs: record.Inputs{
				Plan: p.random.IntN(script.Plans()), Population: record.Keep,
			},
		}
	case roll < 6:
		return record.Call{
			Kind: record.Amend, Run: run, Inputs: record.Inputs{Plan: record.Keep, Population: p.random.IntN(2)},
		}
	case roll < 7:
		timing = record.BeforeTheStart
	case roll < 14 && script.Late(next) != 0:
		timing = record.AnHourLate
	}
	call := p.Files.Perform(run, next, timing, saw)
	if script.Irreversible[next] && p.oneIn(2) {
		call.Reason = "It cannot wait"
	}
	return call
}
