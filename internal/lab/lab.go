// Package lab checks the model against real resolvers.
//
// A Case is one resolver with the model's record for each phase. It comes from a
// generated Scenario or from a user's own rehearsal. Run takes cases through the
// real programs (package rig), and sets the two outcomes side by side.
package lab

import (
	"context"
	"encoding/json"
	"errors"
	"net/url"
	"os"
	"path/filepath"

	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/lab/rig"
)

// Options adjusts Run.
type Options struct {
	// Parallel is how many cases run at once.
	Parallel int
	// Keep names an empty folder for each case's inputs, log and observations.
	Keep string
	// Done, if set, is called after each case, from any goroutine.
	Done func()
}

// Run takes each case through the real programs.
func Run(ctx context.Context, r *rig.Rig, cases []Case, options Options) (*Report, error) {
	for _, c := range cases {
		if err := r.Require(c.Trial); err != nil {
			return nil, err
		}
	}
	results := make([]Result, len(cases))
	err := parallel.Limited(ctx, len(cases), options.Parallel, func(ctx context.Context, i int) error {
		c := cases[i]
		histories, log, err := r.Run(ctx, c.Trial)
		switch {
		case errors.Is(err, rig.ErrStopped):
			results[i] = c.result()
			results[i].Error = err.Error()
		case err != nil:
			return err
		default:
			results[i] = c.compare(histories[len(histories)-1])
		}
		results[i].Caveats = append(results[i].Caveats, c.releaseCaveats(r.Release())...)
		if options.Done != nil {
			options.Done()
		}
		return c.keep(options.Keep, histories, log)
	})
	if err != nil {
		return nil, err
	}
	return summarise(results), nil
}

// keep saves what is needed to look into a case, or to rehearse it again.
func (c *Case) keep(parent string, histories []rig.History, log []byte) error {
	if parent == "" {
		return nil
	}
	folder := filepath.Join(parent, url.QueryEscape(c.Name)+".lab")
	observed, err := json.Marshal(histories)
	if err != nil {
		return err
	}
	files := map[string][]byte{"log.txt": log, "observed.json": observed}
	if c.scenario != nil {
		files["plan.yaml"], files["population.yaml"] = []byte(c.scenario.Plan), []byte(c.scenario.Population)
	}
	err = os.MkdirAll(folder, 0o750)
	for name, data := range files {
		err = errors.Join(err, os.WriteFile(filepath.Join(folder, name), data, 0o600))
	}
	return err
}
