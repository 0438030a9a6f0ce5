package cli

import (
	"cmp"
	"context"
	"errors"
	"net"
	"net/http"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/base/memory"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/importer/traffic"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/study/watch"
)

// watching is the command watch, with its flags.
type watching struct {
	*app
	watch.Watcher
	metrics         watch.Metrics
	captures        captureFlags
	folder, listen  string
	once, save, all bool
	every           time.Duration
	at              time.Time
}

func (a *app) watchCommand() *cobra.Command {
	w := &watching{app: a}
	cmd := &cobra.Command{
		Use:   "watch RUN --server SITE=HOST:PORT...",
		Short: "Compare the real root with a run's record",
		Long: `Ask each server for the key set over UDP and TCP, and compare its keys, signers, size and expiry with
the steps that the run has saved. Only the addresses that you give are asked.

With --traffic it also reads the captures in a folder, and lists the sources whose key queries have
jumped, as those of a stranded resolver do. That is a departure if they have more users than the plan's limit.

It goes on until it is stopped, and prints each change. With --once, a departure gives exit code 3.
While a saved departure stands, an irreversible step of a real rollover needs --reason.`,
		Example: `  rollcall watch real --server north=192.0.2.1:53 --server south=192.0.2.2:53 --once
  rollcall watch real --server north=192.0.2.1:53 --traffic captures --save --listen 127.0.0.1:9153`,
		Args: cobra.MatchAll(arguments("RUN"), func(*cobra.Command, []string) error { return w.checkFlags() }),
		RunE: func(cmd *cobra.Command, args []string) error {
			w.prepare(args[0])
			if w.once {
				return a.limited(cmd.Context(), w.lookOnce)
			}
			return w.keepLooking(cmd.Context())
		},
	}
	flags := cmd.Flags()
	flags.Var(repeated(&w.Servers, watch.ParseServer), "server", "ask this `SITE=HOST:PORT`; may be repeated")
	flags.StringVar(&w.folder, "traffic", "", "read the captures in this `DIR`, and new ones as they come")
	w.captures.addPortTo(cmd)
	addKeyFlag(cmd, &w.Tags)
	flags.BoolVar(&w.once, "once", false, "look once, and exit 3 on a departure")
	flags.BoolVar(&w.save, "save", false, "enter the findings in the run's journal")
	flags.BoolVar(&w.all, "all", false, "list every source and owner")
	flags.DurationVar(&w.every, "every", 30*time.Second, "wait this long between rounds")
	flags.StringVar(&w.listen, "listen", "", "serve metrics on this `HOST:PORT` (default: no port)")
	flags.Var(parsed(&w.at, input.ParseDate), "at", "for a drill, take it to be this `TIME` (default now)")
	return cmd
}

func (w *watching) checkFlags() error {
	for i, server := range w.Servers {
		if slices.Contains(w.Servers[:i], server) {
			return errors.New("a --server is given twice")
		}
	}
	switch {
	case len(w.Servers) == 0 && w.folder == "":
		return errors.New("there is nothing to watch: give --server or --traffic")
	case w.save && !w.at.IsZero():
		return errors.New("--save goes by the real clock, so leave out --at")
	case w.once && w.listen != "":
		return errors.New("--once ends before anybody could read --listen")
	case w.every < 100*time.Millisecond:
		return errors.New("--every must be at least 100ms")
	}
	return nil
}

func (w *watching) prepare(run string) {
	w.Run, w.Now = run, func() time.Time { return cmp.Or(w.at, time.Now()) }
	if w.folder != "" {
		w.Traffic = &traffic.Folder{Path: w.folder, Ports: w.captures.allPorts()}
		for _, server := range w.Servers {
			w.Traffic.Ports = append(w.Traffic.Ports, server.Address.Port())
		}
	}
}

// connectWithin gives each use a connection of its own, which leaves a data folder free for other commands in between.
func (w *watching) connectWithin(ctx context.Context) {
	w.Connect = func(use func(context.Context, service.Service) error) error {
		ctx, cancel := w.bounded(ctx, time.Now()) // A running watch has no end, so its timeout is for each use.
		defer cancel()
		return w.useService(ctx, use)
	}
}

// look makes a round and saves it, if that is wanted. It returns the round even if the saving fails.
func (w *watching) look(ctx context.Context) (*watch.Round, error) {
	for {
		var round *watch.Round
		task := memory.Task{Doing: "watching", Fix: "keep fewer captures in the folder"}
		unseen := memory.Confine(ctx, task, func(ctx context.Context) (err error) {
			w.connectWithin(ctx)
			round, err = w.Look(ctx)
			return err
		})
		w.connectWithin(ctx) // What the servers have shown is saved even if the captures do not fit.
		if round == nil || !w.save || len(round.Looks) == 0 || !w.once && (round.Unread || !w.IsNews(round)) {
			return round, unseen
		}
		w.metrics.Show(round) // Saving may wait for a quorum.
		standing, err := w.Save(round)
		if errors.Is(err, watch.ErrOvertaken) {
			continue
		} else if err != nil {
			return round, err
		}
		w.notef("The finding is saved in run %s.", w.Run)
		if round.OK && standing.Departs() {
			w.notef("It does not lift an earlier one: %s.", standing)
		}
		return round, unseen
	}
}

func (w *watching) lookOnce(ctx context.Context) error {
	round, err := w.look(ctx)
	stopped := err != nil && (ctx.Err() != nil || errors.Is(err, memory.ErrTooLarge))
	if round == nil || stopped && round.OK { // A part must not pass for a calm root.
		return err
	}
	err = cmp.Or(w.show(round), err)
	switch {
	case err != nil && (round.OK || fault.KindOf(err) != fault.BadInput):
		return err
	case err != nil:
		return fault.Refusedf("the root departs from the record of run %s, and %s", w.Run, err.Error())
	case !round.OK:
		return fault.Refusedf("the root departs from the record of run %s", w.Run)
	case w.Traffic != nil && round.Traffic == nil && len(w.Servers) == 0:
		return fault.BadInputf("there was nothing to look at")
	}
	return nil
}

// keepLooking stops at an error only in the first round, where the cause is likely to be in the command.
func (w *watching) keepLooking(ctx context.Context) error {
	w.Patience = cmp.Or(w.timeout, service.Patience)
	if w.listen != "" {
		listener, err := new(net.ListenConfig).Listen(ctx, "tcp", w.listen)
		if err != nil {
			return fault.BadInputf("--listen: %w", err)
		}
		server := &http.Server{Handler: w.metrics.Handler(), ReadHeaderTimeout: 10 * time.Second}
		go func() { _ = server.Serve(listener) }() // It ends only when it is closed.
		defer server.Close()
		w.notef("Metrics: http://%s/metrics", listener.Addr())
	}
	var shown *watch.Round
	for going := true; going; going = parallel.Sleep(ctx, w.every) {
		round, err := w.look(ctx)
		switch {
		case ctx.Err() != nil:
			return nil
		case err != nil && shown == nil && (round == nil || !errors.Is(err, round.BadCapture)):
			return err
		case err != nil:
			w.notef("This round failed: %v", err)
		}
		w.metrics.SetFailed(err != nil)
		if round == nil {
			continue
		}
		w.metrics.Show(round)
		if shown == nil || round.DiffersFrom(shown) {
			if err := w.show(round); err != nil {
				return err
			}
			shown = round
		}
		for _, note := range round.Notes {
			if !slices.Contains(shown.Notes, note) {
				w.notef("%s", note)
			}
		}
		shown = round
	}
	return nil
}

func (w *watching) show(round *watch.Round) error {
	return w.print(round, func(s *screen) { drawRound(s, round, w.all) })
}
