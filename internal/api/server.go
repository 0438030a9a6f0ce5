package api

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"net/http"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/memory"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/journal/replica"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/transport/pki"
	"halvard.example/rollcall/internal/transport/wire"
	"halvard.example/rollcall/report"
)

// maxRequestBytes bounds a request that carries a plan, a population or blobs.
const maxRequestBytes = 32 << 20

// blocksBytes is about what a node holds to pass on the verdict blocks of one phase.
const blocksBytes = 16 << 20

// A route that reads a run's shares answers so many requests at once, each of which takes about so much.
const replaysAtOnce, replayBytes = 16, 16 << 20

// These wrap lists, so that every JSON body is an object.
type (
	runList struct {
		Runs []journal.Run `json:"runs"`
	}
	deletionList struct {
		Deletions []journal.Deletion `json:"deletions"`
	}
	hashList struct {
		Hashes []string `json:"hashes"`
	}
)

type readiness struct {
	Ready   bool   `json:"ready"`
	Version uint64 `json:"version"`
}

// Mount serves the public API. Operators may use every route, and viewers those that read a run.
// Planners may also write, as far as the ledger lets them.
func Mount(mux *wire.Mux, s service.Service) {
	readers := wire.Allow(pki.People()...)
	mountReads(mux, readers, s)
	mountLargeReads(mux, readers, s)
	mountWrites(mux, wire.Allow(pki.Operator, pki.Planner).Limit(maxRequestBytes), s)
	mountSize(mux, wire.Allow(pki.Operator, pki.Planner), s)
	mountSweep(mux, wire.Allow(pki.Operator, pki.Planner), s)
	mountBackup(mux, wire.Allow(pki.Operator), s)
}

func mountReads(mux *wire.Mux, readers wire.Rule, s service.Service) {
	handle(mux, "GET /v1/ready", readers, answer(func(r *http.Request) (readiness, error) {
		version, err := s.Version(r.Context())
		return readiness{Ready: true, Version: version}, err
	}))
	handle(mux, "GET /v1/status", readers, answer(func(r *http.Request) (service.Status, error) {
		return s.Status(r.Context())
	}))
	handle(mux, "GET /v1/runs", readers, answer(func(r *http.Request) (runList, error) {
		runs, err := s.Runs(r.Context())
		return runList{runs}, err
	}))
	handle(mux, "GET /v1/deletions", readers, answer(func(r *http.Request) (deletionList, error) {
		deletions, err := s.Deletions(r.Context())
		return deletionList{deletions}, err
	}))
	handle(mux, "GET /v1/runs/{run}", readers, answerRun(s.Run))
	handle(mux, "GET /v1/runs/{run}/report", readers, answerRun(s.Report))
	handle(mux, "GET /v1/runs/{run}/journal", readers, answerRun(s.Journal))
	handle(mux, "GET /v1/runs/{run}/signed-journal", readers, answerRun(s.Sign))
	mux.Handle("GET /v1/runs/{run}/progress", readers, answer(func(r *http.Request) (service.Progress, error) {
		q := readQuery(r)
		after := q.number("after")
		if err := q.err(); err != nil {
			return service.Progress{}, err
		}
		return s.Watch(r.Context(), r.PathValue("run"), after)
	}))
	handle(mux, "GET /v1/reports/{hash}", readers, answer(func(r *http.Request) (report.Phase, error) {
		// Reports are cached, and its run may have been deleted.
		if _, err := s.Blob(r.Context(), r.PathValue("hash")); err != nil {
			return report.Phase{}, err
		}
		return s.SealedReport(r.Context(), r.PathValue("hash"))
	}))
}

func mountLargeReads(mux *wire.Mux, readers wire.Rule, s service.Service) {
	blocks := answerBlobs(true, func(r *http.Request) ([][]byte, error) {
		return s.Blocks(r.Context(), r.PathValue("run"), r.FormValue("phase"), r.FormValue("digest"))
	})
	handle(mux, "GET /v1/runs/{run}/blocks", readers, newLine(32, blocksBytes).admit(blocks), "phase", "digest")
	shares := answerBytes(func(r *http.Request) ([]byte, error) {
		shares, err := s.Shares(r.Context(), r.PathValue("run"))
		return joinBlobs(shares), err
	})
	handle(mux, "GET /v1/runs/{run}/cutoffs", readers, newLine(replaysAtOnce, replayBytes).admit(shares))
	mountHoldings(mux, readers, s)
	mountBlobs(mux, readers, s)
}

// answerRun makes a handler of a question about the run in the path.
func answerRun[T any](ask func(ctx context.Context, run string) (T, error)) wire.Handler {
	return answer(func(r *http.Request) (T, error) { return ask(r.Context(), r.PathValue("run")) })
}

// answerSearch makes a handler of work that adds runs to a sweep in the sender's name, until that is cancelled.
func answerSearch[T any](
	s service.Service, search func(context.Context, service.Service, *http.Request) (T, error),
) wire.Handler {
	return answer(func(r *http.Request) (result T, err error) {
		ctx := service.WithActor(fromSender(r), wire.Caller(r.Context()).Name)
		err = service.Cancellable(ctx, s, func(ctx context.Context, s service.Service) (err error) {
			result, err = search(ctx, s, r)
			return err
		})
		return result, err
	})
}

func mountWrites(mux *wire.Mux, writers wire.Rule, s service.Service) {
	in := newIntake(memory.Budget())
	mux.Handle("POST /v1/runs", writers,
		command(in, s, s.Rehearse, func(r *service.RehearseRequest) *string { return &r.Run }))
	mux.Handle("POST /v1/runs/{run}/steps", writers,
		command(in, s, s.Step, func(r *service.StepRequest) *string { return &r.Run }))
	mux.Handle("POST /v1/runs/{run}/dry-runs", writers,
		command(in, nil, s.TryStep, func(r *service.StepRequest) *string { return &r.Run }))
	mux.Handle("POST /v1/runs/{run}/approvals", writers,
		command(in, s, s.Approve, func(r *service.ApproveRequest) *string { return &r.Run }))
	mux.Handle("POST /v1/runs/{run}/signals", writers,
		command(in, s, s.SaveSignals, func(r *service.SignalsRequest) *string { return &r.Run }))
	mux.Handle("POST /v1/runs/{run}/looks", writers,
		command(in, s, s.SaveWatch, func(r *service.WatchRequest) *string { return &r.Run }))
	mux.Handle("POST /v1/runs/{run}/amendments", writers,
		command(in, s, s.Amend, func(r *service.AmendRequest) *string { return &r.Run }))
	mux.Handle("POST /v1/runs/{run}/amendments/dry-runs", writers,
		command(in, nil, s.TryAmend, func(r *service.AmendRequest) *string { return &r.Run }))
	mux.Handle("POST /v1/runs/{run}/branches", writers,
		command(in, s, s.Branch, func(r *service.BranchRequest) *string { return &r.Run }))
	mux.Handle("POST /v1/runs/{run}/studies", writers,
		command(in, s, s.KeepStudy, func(r *service.StudyRequest) *string { return &r.Run }))
	named := func(r *service.RunRequest) *string { return &r.Run }
	mux.Handle("POST /v1/runs/{run}/cancellation", writers, command(in, s, s.Cancel, named))
	mux.Handle("POST /v1/runs/{run}/deletion", writers, command(in, s, s.Delete, named))
	handle(mux, "POST /v1/requests/{id}/withdrawal", writers, answer(func(r *http.Request) (journal.Run, error) {
		if err := checkNoFields(r); err != nil {
			return journal.Run{}, err
		}
		return s.Withdraw(fromSender(r), r.PathValue("id"))
	}))
	missing := answerBody(func(r *http.Request, body []byte) (list hashList, err error) {
		err = wire.DecodeJSON(r, body, &list)
		if err == nil {
			list.Hashes, err = s.MissingBlobs(r.Context(), list.Hashes)
		}
		return list, err
	})
	handle(mux, "POST /v1/blobs/missing", writers, in.admit(nil, missing))
	put := func(_ http.ResponseWriter, r *http.Request, joined []byte) error {
		blobs, err := splitBlobs(joined)
		if err != nil {
			return err
		}
		return s.PutBlobs(r.Context(), blobs)
	}
	handle(mux, "POST /v1/blobs", writers, in.admit(nil, put))
}

// mountBackup gives backups a line of their own, so that viewers cannot hold one up. No guard interrupts them.
func mountBackup(mux *wire.Mux, operators wire.Rule, s service.Service) {
	backup := func(w http.ResponseWriter, r *http.Request) error {
		ctx, q := r.Context(), readQuery(r)
		if q.flag("incomplete") {
			ctx = replica.AllowIncomplete(ctx)
		}
		if err := q.err(); err != nil {
			return err
		}
		w.Header().Set("Content-Type", "application/octet-stream")
		return s.Backup(ctx, w)
	}
	hurried := func(w http.ResponseWriter, r *http.Request) error {
		_, err := hurry(r.Context(), backup, w, r)
		return err
	}
	mux.Handle("GET /v1/backup", operators, newLine(8, 8<<20).inTurn(hurried))
}

// command makes a handler of an operator's write. The run's name
// comes from the path if it is there, and the actor from the certificate.
// A request that cannot be read uses up its id in s, which is nil for a route that saves nothing.
func command[Request, Answer any, Write service.Write[Request]](
	in *intake, s service.Service, save func(context.Context, Request) (Answer, error), run func(*Request) *string,
) wire.Handler {
	return in.admit(s, answerBody(func(r *http.Request, body []byte) (none Answer, _ error) {
		var request Request
		q := readQuery(r)
		ctx, since := fromSender(r), q.number("since")
		unreadable := decodeRequest(r, body, &request)
		flaw := cmp.Or(q.err(), unreadable, nameRun(r, run(&request)))
		switch {
		case flaw != nil && s == nil:
			return none, flaw
		case errors.Is(unreadable, memory.ErrTooLarge):
			return none, service.RefuseUnread(ctx, s, findRequestID(r.Header, bytes.NewReader(body)), unreadable)
		case unreadable != nil:
			return none, service.Refuse(ctx, s, findRequestID(r.Header, bytes.NewReader(body)), flaw)
		}
		*Write(&request).Delivered() = service.Delivery{Since: since, Flaw: flaw}
		return save(service.WithActor(ctx, wire.Caller(ctx).Name), request)
	}))
}

// nameRun puts the run of the path, if it has one, into a request's field.
func nameRun(r *http.Request, field *string) error {
	name, given := r.PathValue("run"), *field
	*field = cmp.Or(name, given)
	if given != "" && given != *field {
		return fault.BadInputf("the path names run %q, and the body run %q", name, given)
	}
	return nil
}

// checkNoFields refuses any body but an empty one, or an empty object.
func checkNoFields(r *http.Request) error {
	if r.ContentLength == 0 {
		return nil
	}
	return wire.ReadJSON(r, new(struct{}))
}
