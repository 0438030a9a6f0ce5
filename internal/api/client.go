package api

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"time"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/journal/replica"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/sim/engine"
	"halvard.example/rollcall/internal/transport/wire"
	"halvard.example/rollcall/report"
)

// A Client is an operator's way to a cluster. It implements service.Service.
//
// It repeats a call until a replica answers or the context ends. Each write
// gets a request id first, so that a repeat cannot undo what others did since.
type Client struct{ replicas *peers }

// NewClient calls the replicas at the given host:port addresses.
func NewClient(client *wire.Client, replicas []string) *Client {
	return &Client{newPeers(client, replicas, "journal replica", "/v1/ready")}
}

func runPath(run string) string { return "/v1/runs/" + url.PathEscape(run) }

// getRun reads something about one run.
func getRun[T any](ctx context.Context, c *Client, run, rest string) (result T, err error) {
	if err := journal.CheckName(run); err != nil {
		return result, err
	}
	return get[T](ctx, c.replicas, runPath(run)+rest)
}

// sendable is a pointer to a write's request.
type sendable interface{ Delivered() *service.Delivery }

// write sends a request with the journal's version, and with an id, for which it has the request's field.
// However long a copy is then held up, the journal can tell that it was sent before any repeat that has been answered.
func (c *Client) write(ctx context.Context, path string, request sendable, id *string) (journal.Run, error) {
	if err := request.Delivered().Begin(ctx, c); err != nil {
		return journal.Run{}, err
	}
	*id = cmp.Or(*id, journal.NewRequestID(request.Delivered().Since))
	return post[journal.Run](ctx, c.replicas, path+since(request), request)
}

func since(request sendable) string { return fmt.Sprint("?since=", request.Delivered().Since) }

// Version implements service.Service.
func (c *Client) Version(ctx context.Context) (uint64, error) {
	ready, err := get[readiness](ctx, c.replicas, "/v1/ready")
	return ready.Version, err
}

func (c *Client) writeRun(ctx context.Context, run, rest string, request sendable, id *string) (journal.Run, error) {
	if err := journal.CheckName(run); err != nil {
		return journal.Run{}, err
	}
	return c.write(ctx, runPath(run)+rest, request, id)
}

// Rehearse implements service.Service.
func (c *Client) Rehearse(ctx context.Context, request service.RehearseRequest) (journal.Run, error) {
	return c.write(ctx, "/v1/runs", &request, &request.RequestID)
}

// Step implements service.Service.
func (c *Client) Step(ctx context.Context, request service.StepRequest) (journal.Run, error) {
	return c.writeRun(ctx, request.Run, "/steps", &request, &request.RequestID)
}

// TryStep implements service.Service.
func (c *Client) TryStep(ctx context.Context, request service.StepRequest) (service.Trial, error) {
	if err := journal.CheckName(request.Run); err != nil {
		return service.Trial{}, err
	}
	return post[service.Trial](ctx, c.replicas, runPath(request.Run)+"/dry-runs"+since(&request), request)
}

// Approve implements service.Service.
func (c *Client) Approve(ctx context.Context, request service.ApproveRequest) (journal.Run, error) {
	return c.writeRun(ctx, request.Run, "/approvals", &request, &request.RequestID)
}

// SaveSignals implements service.Service.
func (c *Client) SaveSignals(ctx context.Context, request service.SignalsRequest) (journal.Run, error) {
	return c.writeRun(ctx, request.Run, "/signals", &request, &request.RequestID)
}

// SaveWatch implements service.Service.
func (c *Client) SaveWatch(ctx context.Context, request service.WatchRequest) (journal.Run, error) {
	return c.writeRun(ctx, request.Run, "/looks", &request, &request.RequestID)
}

// Amend implements service.Service.
func (c *Client) Amend(ctx context.Context, request service.AmendRequest) (journal.Run, error) {
	return c.writeRun(ctx, request.Run, "/amendments", &request, &request.RequestID)
}

// TryAmend implements service.Service.
func (c *Client) TryAmend(ctx context.Context, request service.AmendRequest) (service.Preview, error) {
	if err := journal.CheckName(request.Run); err != nil {
		return service.Preview{}, err
	}
	return post[service.Preview](ctx, c.replicas, runPath(request.Run)+"/amendments/dry-runs"+since(&request), request)
}

// Branch implements service.Service.
func (c *Client) Branch(ctx context.Context, request service.BranchRequest) (journal.Run, error) {
	return c.writeRun(ctx, request.Run, "/branches", &request, &request.RequestID)
}

// KeepStudy implements service.Service.
func (c *Client) KeepStudy(ctx context.Context, request service.StudyRequest) (journal.Run, error) {
	return c.writeRun(ctx, request.Run, "/studies", &request, &request.RequestID)
}

// Cancel implements service.Service.
func (c *Client) Cancel(ctx context.Context, request service.RunRequest) (journal.Run, error) {
	return c.writeRun(ctx, request.Run, "/cancellation", &request, &request.RequestID)
}

// Delete implements service.Service.
func (c *Client) Delete(ctx context.Context, request service.RunRequest) (journal.Run, error) {
	return c.writeRun(ctx, request.Run, "/deletion", &request, &request.RequestID)
}

// Deletions implements service.Service.
func (c *Client) Deletions(ctx context.Context) ([]journal.Deletion, error) {
	list, err := get[deletionList](ctx, c.replicas, "/v1/deletions")
	return list.Deletions, err
}

// Withdraw implements service.Service.
func (c *Client) Withdraw(ctx context.Context, requestID string) (journal.Run, error) {
	path := "/v1/requests/" + url.PathEscape(requestID) + "/withdrawal"
	return decode[journal.Run](c.replicas.call(ctx, http.MethodPost, path, nil))
}

// Runs implements service.Service.
func (c *Client) Runs(ctx context.Context) ([]journal.Run, error) {
	list, err := get[runList](ctx, c.replicas, "/v1/runs")
	return list.Runs, err
}

// Run implements service.Service.
func (c *Client) Run(ctx context.Context, name string) (journal.Run, error) {
	return getRun[journal.Run](ctx, c, name, "")
}

// Watch implements service.Service.
func (c *Client) Watch(ctx context.Context, name string, after uint64) (service.Progress, error) {
	return getRun[service.Progress](ctx, c, name, fmt.Sprint("/progress?after=", after))
}

// Report implements service.Service.
func (c *Client) Report(ctx context.Context, name string) (report.Report, error) {
	return getRun[report.Report](ctx, c, name, "/report")
}

// SealedReport implements service.Service.
func (c *Client) SealedReport(ctx context.Context, hash string) (report.Phase, error) {
	return get[report.Phase](ctx, c.replicas, "/v1/reports/"+url.PathEscape(hash))
}

// Journal implements service.Service.
func (c *Client) Journal(ctx context.Context, name string) (journal.History, error) {
	return getRun[journal.History](ctx, c, name, "/journal")
}

// Sign implements service.Service.
func (c *Client) Sign(ctx context.Context, name string) (service.SignedHistory, error) {
	return getRun[service.SignedHistory](ctx, c, name, "/signed-journal")
}

// Blocks implements service.Service.
func (c *Client) Blocks(ctx context.Context, name, step, digest string) ([][]byte, error) {
	query := url.Values{"phase": {step}, "digest": {digest}}
	return getBlobs(ctx, c.replicas, runPath(name)+"/blocks?"+query.Encode())
}

// Shares implements service.Service.
func (c *Client) Shares(ctx context.Context, name string) ([][]byte, error) {
	return getBlobs(ctx, c.replicas, runPath(name)+"/cutoffs")
}

// Explain implements service.Service.
func (c *Client) Explain(ctx context.Context, name, resolver string) (*engine.Story, error) {
	return getRun[*engine.Story](ctx, c, name, "/replay?resolver="+url.QueryEscape(resolver))
}

// MissingBlobs implements service.Service.
func (c *Client) MissingBlobs(ctx context.Context, hashes []string) ([]string, error) {
	list, err := post[hashList](ctx, c.replicas, "/v1/blobs/missing", hashList{hashes})
	return list.Hashes, err
}

// PutBlobs implements service.Service.
func (c *Client) PutBlobs(ctx context.Context, blobs [][]byte) error {
	_, err := c.replicas.call(ctx, http.MethodPost, "/v1/blobs", joinBlobs(blobs))
	return err
}

// Blob implements service.Service.
func (c *Client) Blob(ctx context.Context, hash string) ([]byte, error) {
	return c.replicas.call(ctx, http.MethodGet, "/v1/blobs/"+url.PathEscape(hash), nil)
}

// Ready implements service.Service.
func (c *Client) Ready(ctx context.Context) error {
	_, err := c.replicas.call(ctx, http.MethodGet, "/v1/ready", nil)
	return err
}

// Status implements service.Service.
func (c *Client) Status(ctx context.Context) (service.Status, error) {
	return get[service.Status](ctx, c.replicas, "/v1/status")
}

// Computing implements service.Service.
func (c *Client) Computing(ctx context.Context) bool {
	status, err := c.Status(ctx)
	return err == nil && status.Computing()
}

// Backup implements service.Service.
// If a replica fails, it turns to the next, unless w has taken bytes that it cannot Reset.
func (c *Client) Backup(ctx context.Context, w io.Writer) error {
	const mostTries, pause = 10, 300 * time.Millisecond // enough for a replica to mend its blobs
	for tries := 1; ; tries++ {
		if err := c.Ready(ctx); err != nil {
			return err
		}
		address, passOver := c.replicas.favourite()
		written, err := c.backupFrom(ctx, address, w)
		buffer, resets := w.(interface{ Reset() })
		if fault.KindOf(err) != fault.Unavailable || written > 0 && !resets || tries == mostTries ||
			!parallel.Sleep(ctx, pause) {
			return err
		}
		if resets {
			buffer.Reset()
		}
		passOver()
	}
}

func (c *Client) backupFrom(ctx context.Context, address string, w io.Writer) (written int64, err error) {
	path := "/v1/backup"
	if replica.AllowsIncomplete(ctx) {
		path += "?incomplete=true"
	}
	backup, err := c.replicas.client.Stream(ctx, http.MethodGet, address, path, nil)
	if err != nil {
		return 0, err
	}
	defer backup.Close()
	return io.Copy(w, backup)
}
