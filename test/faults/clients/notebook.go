package clients

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"

	"halvard.example/rollcall/test/faults/record"
)

const studyKind = "notes"

// notebook is the run beside which the author keeps a study. Only the author uses more than its name.
type notebook struct {
	run      string
	position struct {
		Plan       string `json:"plan"`
		Population string `json:"population"`
		Seed       uint64 `json:"seed"`
		Model      string `json:"model"`
		Saved      int    `json:"saved"`
	}
	kept int // the last edition that was acknowledged
}

// revise sends the next edition of the study to any replica. Without an answer, the next turn repeats the request.
func (p *player) revise(ctx context.Context) {
	defer Sleep(ctx, p.upTo(p.Timeout/10))
	book := p.load.notebook.Load()
	if book == nil {
		p.openNotebook(ctx)
		return
	}
	call := &record.Call{Kind: record.KeepStudy, Run: book.run, Edition: book.kept + 1}
	request, err := json.Marshal(map[string]any{
		"kind": studyKind, "of": book.position, "result": call.Edition,
		"request_id": fmt.Sprint(book.run, "-", call.Edition),
	})
	if err != nil {
		panic(err)
	}
	briefly, cancel := context.WithTimeout(ctx, p.upTo(p.Timeout))
	defer cancel()
	p.record(call, func() {
		_, done := p.member.exchange(briefly, call, http.MethodPost, p.anyReplica(), route(call, ""), request)
		if done {
			book.kept++
		}
	})
}

func (p *player) openNotebook(ctx context.Context) {
	creation := p.insist(ctx, p.load.newRehearsal("noted", 0))
	book := &notebook{run: creation.Run}
	for creation.Outcome == record.Done && ctx.Err() == nil {
		briefly, cancel := context.WithTimeout(ctx, p.Timeout/3)
		status, body, err := p.member.Get(briefly, p.anyReplica(), "/v1/runs/"+book.run)
		cancel()
		if err == nil && status == http.StatusOK && json.Unmarshal(body, &book.position) == nil {
			p.load.notebook.Store(book)
			return
		}
		Sleep(ctx, p.Timeout/100)
	}
}

func (p *player) review(ctx context.Context) {
	if book := p.load.notebook.Load(); book != nil {
		p.look(ctx, record.Call{Kind: record.ReadStudy, Run: book.run})
	}
	Sleep(ctx, p.upTo(p.Timeout/10))
}

// readStudy fetches the document that a run names, from the same replica.
func (m *Member) readStudy(ctx context.Context, replica string, call *record.Call) {
	fetch := func(path string, into any) bool {
		body, done := m.exchange(ctx, call, http.MethodGet, replica, path, nil)
		if err := json.Unmarshal(body, into); done && err != nil {
			call.Outcome, call.Message = record.Broken, err.Error()
		}
		return call.Outcome == record.Done
	}
	var run struct {
		Studies map[string]struct{ Document string }
	}
	if !fetch("/v1/runs/"+call.Run, &run) || run.Studies[studyKind].Document == "" {
		return
	}
	document := run.Studies[studyKind].Document
	if fetch("/v1/blobs/"+document, &call.Edition) || call.Outcome != record.Refused {
		return
	}
	// A document may be freed once a newer one has replaced it.
	missing := call.Message
	if fetch("/v1/runs/"+call.Run, &run) {
		call.Outcome, call.Message = record.Unknown, missing
		if run.Studies[studyKind].Document == document {
			call.Outcome = record.Refused
		}
	}
}

// auditStudy reads the study at each replica, whatever has happened to its disk.
func (l *Load) auditStudy(ctx context.Context) error {
	book, auditor := l.notebook.Load(), l.Client("auditor", 0)
	if book == nil {
		return nil
	}
	for _, replica := range auditor.member.Replicas {
		err := auditor.until(ctx, replica, record.Call{Kind: record.ReadStudy, Run: book.run}, anyAnswer)
		if err != nil {
			return err
		}
	}
	return nil
}
