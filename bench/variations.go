package main

import (
	"context"
	"errors"
)

// storm matches the moment at which some of the example's resolvers all restart.
const storm = `\{at: \{uniform: \[2028-10-16T.*?\]\}\}`

// A variation is the example with one thing changed.
type variation struct {
	name             string
	plan, population edit
}

var variations = []variation{
	{name: "ttl-1h", plan: edit{`48h`, "1h"}},
	{name: "ttl-5m", plan: edit{`48h`, "5m"}},
	{name: "short-signatures", plan: edit{`21d(\s+resign_every:) 10d`, "3d$1 1d"}},
	{name: "fortnightly-zsk", plan: edit{`first_roll: .*10d`, "first_roll: 7d, roll_every: 14d, overlap: 2d"}},
	{name: "early-switch", plan: edit{`2028-07-11T16:00:00Z`, "2027-08-01"}},
	{name: "capacity-tenth", plan: edit{`(per_second: \d+)0`, "$1"}},
	{name: "capacity-hundredth", plan: edit{`(per_second: \d+)00`, "$1"}},
	{name: "islands-tcp-5", plan: edit{`tcp_per_second: 300,`, "tcp_per_second: 5,"}},
	{name: "islands-udp-20", plan: edit{`udp_per_second: 20000,`, "udp_per_second: 20,"}},
	{name: "north-out", plan: edit{`propagation: 1m`, "$0, outages: [{from: 2028-10-12, for: 10d}, {from: 100d, for: 60d}]"}},
	{name: "all-sites-out", plan: edit{`propagation: \d+m`, "$0, outages: [{from: 2028-07-12, for: 3d}]"}},
	{name: "bad-clocks", population: edit{`    users: 3\n`, "$0    clock_offset: {uniform: [-20d, 20d]}\n"}},
	{name: "lossy", population: edit{`loss: 0.2%`, "loss: 15%"}},
	{name: "two-hour-containers", population: edit{`mean_gap: 6d`, "mean_gap: 2h"}},
	{name: "monthly-storm", population: edit{`restarts: \[`, "$0{every: 30d, offset: {uniform: [0s, 30s]}}, "}},
	{name: "weekly-storm", population: edit{storm, "{every: 7d, offset: {uniform: [3h, 3h5s]}}"}},
	{name: "nightly-storm", population: edit{storm, "{every: 1d, offset: {uniform: [3h, 3h1m]}}"}},
}

func (b *bench) variation(ctx context.Context, v variation) error {
	planFile, planErr := b.rewrite(halvard.plan, v.plan)
	populationFile, err := b.rewrite(halvard.population, v.population)
	if err := errors.Join(planErr, err); err != nil {
		return err
	}
	return b.waits(ctx, v.name, inputs{planFile, populationFile})
}

func (b *bench) twentyMillion(ctx context.Context) error {
	return b.variation(ctx, variation{"twenty-million", edit{`per_second: \d+`, "${0}0"}, edit{`count: \d+`, "${0}0"}})
}

func (b *bench) variations(ctx context.Context) (err error) {
	for _, v := range variations {
		err = errors.Join(err, b.variation(ctx, v))
	}
	return err
}
