package node

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"time"

	"halvard.example/rollcall/internal/api"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/base/steal"
	"halvard.example/rollcall/internal/cluster/link"
	"halvard.example/rollcall/internal/cluster/worker"
	"halvard.example/rollcall/internal/deploy/config"
	"halvard.example/rollcall/internal/transport/pki"
	"halvard.example/rollcall/internal/transport/wire"
)

// workerRereadAfter is long, since there may be a thousand workers. They also read the list for each new link,
// and when a replica has news.
const workerRereadAfter = 30 * time.Second

// mostNewsPause bounds the wait before the next replica is asked for news. It doubles while all of them fail,
// unless none can be reached: their replacements must hear from a worker while they listen.
const mostNewsPause = 8 * time.Second

// newsPingAfter is longer than a server waits before it pings, which is then all that the wait for news costs.
const newsPingAfter = 6 * time.Second

type workerPart struct {
	*worker.Worker
	directory *config.Directory
	revoked   *revocationList
	jury      *jury
}

func newWorker(f *frame) (part, error) {
	jury := majorityJury(f.Member)
	f.revoked.read = func(ctx context.Context) ([]string, error) {
		defer jury.hangUp()
		return jury.hear(ctx)
	}
	w, err := worker.New(worker.Config{
		Name: f.Name, Dir: f.Dir, Threads: f.Threads, DiskBudget: f.DiskBudget, Turns: f.Turns,
		Log: f.Log, Metrics: f.metrics, Stolen: f.stolen(), Listen: parallel.Listener(),
		Memory: f.memory, Portions: f.Portions, Resting: f.Resting,
	})
	return workerPart{w, f.Directory(), &f.revoked, jury}, err
}

// stolen is nil where all nodes are on one machine.
func (c Config) stolen() func() float64 {
	if !c.apart() || c.Turns != nil || c.Portions != nil {
		return nil
	}
	return new(steal.Meter).Share
}

func (w workerPart) run(ctx context.Context) error {
	defer w.Close()
	defer w.jury.dismiss()
	go w.revoked.follow(ctx, func() time.Duration { return workerRereadAfter })
	go w.followNews(ctx)
	dial := dialCoordinator(w.revoked, w.jury, workerPath)
	for ctx.Err() == nil {
		if err := w.serveListed(ctx, dial); err != nil {
			return err
		}
	}
	return nil
}

// followNews reads the list as soon as one replica's has changed. That is only a hint, so any replica will do.
func (w workerPart) followNews(ctx context.Context) {
	client := wire.NewClient(w.revoked.id, pki.Replica).Unhurried(newsPingAfter)
	defer client.Close()
	known := len(w.revoked.id.Revoked.Keys())
	reached := false
	for turn, pause := rand.Uint(), rereadAfter; ctx.Err() == nil; {
		replicas := w.directory.Voters()
		count, err := api.AwaitRevocationNews(ctx, client, replicas[turn%uint(len(replicas))], known)
		if err == nil && count != known {
			err = w.revoked.awaitRead(ctx, time.Now())
		}
		if err == nil {
			known, pause = count, rereadAfter
			continue
		}
		turn++
		reached = reached || !errors.Is(err, wire.ErrUnreachable)
		client.Close()
		parallel.Sleep(ctx, pause)
		if turn%uint(len(replicas)) != 0 {
			continue
		}
		pause = min(2*pause, mostNewsPause)
		if !reached {
			pause = rereadAfter
		}
		reached = false
	}
}

// serveListed serves the coordinators that are listed now, until there are others.
func (w workerPart) serveListed(ctx context.Context, dial link.Dialer) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	listed := w.directory.Coordinators()
	go func() {
		defer cancel()
		w.directory.AwaitOtherCoordinators(ctx, listed)
	}()
	return w.Run(ctx, listed, dial)
}

// admit goes by the last list if no fresh one is to be had at once: a worker serves only what needs no quorum.
func (w workerPart) admit(r *http.Request) error {
	ctx, cancel := context.WithTimeout(r.Context(), answerWithin/2)
	defer cancel()
	_ = w.revoked.awaitFresh(ctx)
	return nil
}

// describe adds nothing: whether a worker is of use is for its coordinator to say.
func (workerPart) describe(*selfReport) {}
