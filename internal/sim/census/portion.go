package census

import (
	"bytes"
	"context"
	"encoding/gob"
	"maps"
	"slices"
	"sync"

	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/keyset"
)

// Adding up takes a second of processor time, while every worker waits. Entries hardly ever coincide, so sheets cannot
// be added up on their way. But no column bears on another, and so other machines each take some of those.

// A Helper has another process call AddUp. It may fail, or never answer.
type Helper func(ctx context.Context, portion []byte) ([]byte, error)

// A portion holds each sheet's part of some columns.
type portion map[int][][]byte

// An order is a portion on its way to a Helper.
type order struct {
	Sample Sample
	Played bool
	Parts  portion
}

// A sum is what is left of a cell once it has been read.
type sum struct {
	Grain, OverFrom, AlarmAt int64
	Alarm, Hidden            [keyset.Transports]load.Rate
	Slots                    [][keyset.Transports]load.Rate
	Meters                   load.Readings
}

// AddUp returns the answer to a Helper's portion, given the same Schedule.
func AddUp(ctx context.Context, s *load.Schedule, encoded []byte) ([]byte, error) {
	var o order
	if err := gob.NewDecoder(bytes.NewReader(encoded)).Decode(&o); err != nil {
		return nil, err
	}
	cells, err := newTally(Sheets{Schedule: s, Played: o.Played, Sample: o.Sample}).addUpPortion(ctx, o.Parts)
	if err != nil {
		return nil, err
	}
	sums := map[int][]sum{}
	for column := range cells {
		for i := range cells[column] {
			c := &cells[column][i]
			sums[column] = append(sums[column],
				sum{c.grain, c.overFrom, c.gauge.AlarmAt, c.gauge.Alarm, c.hidden, c.slots, c.gauge.Meters})
		}
	}
	var answer bytes.Buffer
	err = gob.NewEncoder(&answer).Encode(sums)
	return answer.Bytes(), err
}

// addUpAll gives the tally the cells of all columns. Once its own are done, it races the Helpers for theirs.
func (t *tally) addUpAll(ctx context.Context, columns [][][]byte) error {
	portions, idle := deal(columns, len(t.Helpers)), make(chan struct{})
	found, group := make([]map[int][]cell, len(portions)), parallel.NewGroup()
	for i, p := range portions {
		group.Go(func() (err error) {
			if i == 0 {
				defer close(idle)
				found[i], err = t.addUpPortion(ctx, p)
			} else if len(p) > 0 {
				found[i], err = t.race(ctx, t.Helpers[i-1], p, idle)
			}
			return err
		})
	}
	err := group.Wait()
	t.cells = make([][]cell, len(columns))
	for _, some := range found {
		for column, cells := range some {
			t.cells[column] = cells
		}
	}
	return err
}

// deal returns this process's portion, and then each helper's. The largest columns go first, to whoever would be done
// soonest. Sending one takes about as long as adding it up.
func deal(columns [][][]byte, helpers int) []portion {
	const worthSending = 1 << 17
	sizes, order := make([]int, len(columns)), make([]int, len(columns))
	for i, parts := range columns {
		sizes[i], order[i] = bytesIn(parts), i
	}
	slices.SortStableFunc(order, func(a, b int) int { return sizes[b] - sizes[a] })
	portions, taken := make([]portion, 1+helpers), make([]int, 1+helpers)
	for i := range portions {
		portions[i] = portion{}
	}
	for _, column := range order {
		to, size := 0, sizes[column]
		if helpers > 0 && size >= worthSending {
			if least := slices.Min(taken[1:]); 2*(least+size) < taken[0]+size {
				to = 1 + slices.Index(taken[1:], least)
			}
		}
		portions[to][column], taken[to] = columns[column], taken[to]+size
	}
	return portions
}

func bytesIn(parts [][]byte) (size int) {
	for _, data := range parts {
		size += len(data)
	}
	return size
}

func (t *tally) addUpPortion(ctx context.Context, p portion) (map[int][]cell, error) {
	var mu sync.Mutex
	found, columns := map[int][]cell{}, slices.Sorted(maps.Keys(p))
	return found, parallel.Each(ctx, len(columns), func(i int) error {
		cells, err := t.addUp(ctx, columns[i], p[columns[i]])
		mu.Lock()
		defer mu.Unlock()
		found[columns[i]] = cells
		return err
	})
}

// race returns a portion's cells from a helper, or from this process if that is idle and quicker.
func (t *tally) race(ctx context.Context, helper Helper, p portion, idle <-chan struct{}) (map[int][]cell, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	theirs := make(chan map[int][]cell, 1)
	go func() {
		if cells, err := t.ask(ctx, helper, p); err == nil {
			theirs <- cells
			cancel()
		}
	}()
	select {
	case <-idle:
	case <-ctx.Done():
	}
	own, err := t.addUpPortion(ctx, p)
	if len(theirs) > 0 {
		return <-theirs, nil
	}
	return own, err
}

func (t *tally) ask(ctx context.Context, helper Helper, p portion) (map[int][]cell, error) {
	var encoded bytes.Buffer
	if err := gob.NewEncoder(&encoded).Encode(order{t.Sample, t.Played, p}); err != nil {
		return nil, err
	}
	answer, err := helper(ctx, encoded.Bytes())
	if err != nil {
		return nil, err
	}
	var sums map[int][]sum
	if err := gob.NewDecoder(bytes.NewReader(answer)).Decode(&sums); err != nil {
		return nil, err
	}
	found := map[int][]cell{}
	for column := range p {
		if len(sums[column]) != len(t.views) {
			return nil, errDamaged
		}
		for i, s := range sums[column] {
			gauge := load.NewGauge(t.gauged, column%len(t.grains), int64(t.Resolvers), s.Grain)
			gauge.Alarm, gauge.AlarmAt = s.Alarm, s.AlarmAt
			gauge.Meters = s.Meters
			found[column] = append(found[column], cell{
				view: t.viewOf(column%len(t.grains), i), grain: s.Grain, gauge: gauge, slots: s.Slots,
				overFrom: s.OverFrom, hidden: s.Hidden,
			})
		}
	}
	return found, nil
}
