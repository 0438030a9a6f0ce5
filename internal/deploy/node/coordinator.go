package node

import (
	"context"
	"io"
	"net/http"
	"runtime"
	"slices"
	"time"

	"halvard.example/rollcall/internal/api"
	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/cluster/coordinator"
	"halvard.example/rollcall/internal/cluster/link"
	"halvard.example/rollcall/internal/deploy/config"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/study/observe"
	"halvard.example/rollcall/internal/transport/pki"
	"halvard.example/rollcall/internal/transport/wire"
)

// The paths at which workers and other coordinators open their links.
const (
	workerPath = "/internal/link/worker"
	peerPath   = "/internal/link/peer"
)

type coordinatorPart struct {
	*coordinator.Coordinator
	*revocationList
	replicas  *wire.Client
	journal   *api.JournalClient
	jury      *jury
	directory *config.Directory
	peers     func() []string
}

func newCoordinator(f *frame) (part, error) {
	replicas := wire.NewClient(f.Identity, pki.Replica).After(f.revoked.check)
	jury := majorityJury(f.Member)
	f.revoked.read, f.revoked.distance = jury.hear, jury.distance
	peers := func() []string {
		return config.Addresses(slices.DeleteFunc(f.Directory().Layout().Clone().Coordinators,
			func(peer config.Endpoint) bool { return peer.Name == f.Name }))
	}
	journal := api.NewJournalClient(replicas, f.Directory().Voters())
	journal.Follow(f.Directory().Voters)
	c, err := coordinator.New(coordinator.Config{
		Name: f.Name, Dir: f.Dir, Log: f.Log, Metrics: f.metrics, Memory: f.memory, Embedded: f.Embedded,
		Journal: journal, Threads: runtime.GOMAXPROCS(0), Stolen: f.stolen(), Together: f.Together,
		Peers: peers(),
		Dial:  dialCoordinator(&f.revoked, jury, peerPath),
	})
	if err != nil {
		return nil, err
	}
	api.MountRelay(f.mux, journal)
	api.MountCompute(f.mux, c)
	api.MountAnswers(f.mux, api.AnswerFrom(c, c))
	api.MountReviews(f.mux, observe.NewReviewer(c))
	f.mux.Handle("GET "+workerPath, wire.Allow(pki.Worker), acceptLink(c.ServeWorker))
	f.mux.Handle("GET "+peerPath, wire.Allow(pki.Coordinator), acceptLink(c.ServePeer))
	return coordinatorPart{c, &f.revoked, replicas, journal, jury, f.Directory(), peers}, nil
}

// dialCoordinator returns a dialer whose links are used only once the list shows that the other end is not revoked.
// It reads the list when somebody has answered, so that dialling a dead coordinator costs the replicas nothing.
func dialCoordinator(list *revocationList, jury *jury, path string) link.Dialer {
	client := wire.NewClient(list.id, pki.Coordinator)
	return func(ctx context.Context, address string) (io.ReadWriteCloser, error) {
		stream, err := client.Upgrade(ctx, address, path, func(ctx context.Context) error {
			jury.answered.Store(&address)
			if deadline, set := ctx.Deadline(); set { // It was set before the distance was known.
				var cancel context.CancelFunc
				ctx, cancel = wire.Within(context.WithoutCancel(ctx), time.Until(deadline),
					func() time.Duration { return wire.Afar(address) })
				defer cancel()
			}
			return list.check(ctx)
		})
		if err != nil && fault.KindOf(err) == fault.Forbidden {
			list.reread() // This node may be revoked, which only the replicas can tell it.
		}
		return stream, err
	}
}

// admit keeps a worker waiting while there is no quorum. One that was turned away would dial again at once, whereas
// one whose dial times out waits longer each time. And it is let in the moment that the quorum is back.
func (c coordinatorPart) admit(r *http.Request) error {
	err := c.revocationList.admit(r)
	if err == nil || r.URL.Path != workerPath {
		return err
	}
	for parallel.Sleep(r.Context(), leastGap/2) {
		if c.fresh() {
			return nil
		}
	}
	return err
}

func acceptLink(serve func(context.Context, *link.Link)) wire.Handler {
	return wire.Accept(func(ctx context.Context, stream io.ReadWriteCloser) { serve(ctx, link.Over(stream)) })
}

func (c coordinatorPart) run(ctx context.Context) error {
	defer c.replicas.Close()
	defer c.jury.dismiss()
	go c.keepFresh(ctx)
	go c.keepTelling(ctx)
	go c.tellMove(ctx)
	go c.followPeers(ctx)
	return c.Run(ctx)
}

func (c coordinatorPart) followPeers(ctx context.Context) {
	for listed := []string(nil); c.directory.AwaitOtherCoordinators(ctx, listed); {
		listed = c.directory.Coordinators()
		c.SetPeers(c.peers())
	}
}

func (c coordinatorPart) describe(report *selfReport) {
	report.Leader, report.Computing = len(c.Leading()) > 0, c.Computing()
	for _, activity := range c.Activities() {
		report.Runs = append(report.Runs, describeRun(report.Name, activity))
	}
	for _, w := range c.Workers() {
		worker := service.Node{
			Name: w.Name, Role: Kind(pki.Worker), Instance: w.Instance, PID: w.PID, Data: w.Data, Up: w.Up,
		}
		if mismatch := w.Mismatch(); mismatch != "" {
			worker.Note(service.OtherRelease, "gets no work: "+mismatch)
		}
		report.Workers = append(report.Workers, worker)
	}
}
