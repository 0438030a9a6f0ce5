package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
)

// with prepares a workload, and a cluster of the usual size.
func (t trial) with(
	ctx context.Context, workload string, use func(cluster, rehearsal) (figure, error),
) (figure, error) {
	r, err := t.prepare(workload)
	if err != nil {
		return figure{}, err
	}
	return t.onCluster(ctx, usualSize, func(c cluster) (figure, error) { return use(c, r) })
}

func (t trial) rehearse(ctx context.Context, workload string) (figure, error) {
	return t.with(ctx, workload, func(c cluster, r rehearsal) (figure, error) { return c.watchLeader(ctx, r) })
}

func rehearsalRow(workload string) row {
	return row{workload, func(ctx context.Context, t trial) (figure, error) { return t.rehearse(ctx, workload) }}
}

func randomRehearsal(ctx context.Context, t trial) (figure, error) {
	workload := fmt.Sprint("random-", t.first+uint64(t.turn))
	f, err := t.rehearse(ctx, workload)
	f.note = workload
	return f, err
}

// cold rehearses a workload without a cluster, in a new data folder. A wrapper is a command that runs the binary.
func cold(workload string, wrapper ...string) measure {
	return func(ctx context.Context, t trial) (figure, error) {
		r, err := t.prepare(workload)
		if err != nil {
			return figure{}, err
		}
		args := slices.Concat(wrapper, []string{t.binary}, t.embedded(r))
		_, f, err := t.execute(ctx, args[0], args[1:]...)
		return f, err
	}
}

func (t trial) embedded(r rehearsal) []string {
	return r.args("--data", filepath.Join(t.scratch, "embedded"))
}

// crowd gives the example to 1,000 worker processes, and checks its digests against embedded mode.
func crowd(ctx context.Context, t trial) (figure, error) {
	r, err := t.prepare(example)
	if err != nil {
		return figure{}, err
	}
	alone, _, err := t.execute(ctx, t.binary, t.embedded(r)...)
	if err != nil {
		return figure{}, err
	}
	return t.onCluster(ctx, size{coordinators: 10, workers: 1000}, func(c cluster) (figure, error) {
		f, err := c.measure(ctx, r.args())
		if err != nil {
			return f, err
		}
		report, _, err := c.command(ctx, "report", r.name, "--json")
		return f, errors.Join(err, sameDigests(report, alone))
	})
}

func sameDigests(report, other []byte) error {
	var a, b struct{ Phases []struct{ Digest string } }
	if err := errors.Join(json.Unmarshal(report, &a), json.Unmarshal(other, &b)); err != nil {
		return err
	}
	if len(a.Phases) == 0 || a.Phases[0].Digest == "" || !slices.Equal(a.Phases, b.Phases) {
		return fmt.Errorf("the digests differ: %v and %v", a.Phases, b.Phases)
	}
	return nil
}
