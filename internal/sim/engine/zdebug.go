//go:build dev

package engine

import (
	"context"
	"fmt"

	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/internal/sim/play"
	"halvard.example/rollcall/keyset"
)

func Debug() string {
	p := play.Last
	if p == nil {
		return ""
	}
	return fmt.Sprintf("day %.2f ev %dM rounds %d flips %.2fM work %.0fM again %.0fM logged %dM watched %dM", float64(p.Reached)/86400, p.Events/1e6, p.Rounds, float64(p.Flips)/1e6, float64(play.Total.Work)/1e6, float64(play.Total.Again)/1e6, play.Total.Logged/1e6, play.Total.Watched/1e6)
}

func Survey(ctx context.Context, r *Rehearsal) string {
	c, err := r.survey(ctx)
	if err != nil {
		return err.Error()
	}
	ph, err := r.judge(ctx, r.Job.provisionalTask(r.Job.NewTask(nil, 0).shares, load.Lottery{}))
	if err != nil {
		return err.Error()
	}
	s := fmt.Sprintf("ttl %d sites %d ", r.Job.root.Sets[0].TTL, len(r.Job.root.Sites))
	for i, p := range ph {
		worst, mean, short := 0.0, 0.0, 0
		for _, site := range c.Sites[i] {
			sh := 0
			for t := range keyset.Transports {
				l := load.LaneOf(&site, t)
				if l.Capacity == nil {
					continue
				}
				worst = max(worst, float64(l.Peak)/float64(*l.Capacity))
				if l.Peak > *l.Capacity {
					sh = 1
				}
				mean = max(mean, float64(l.Offered)/float64(r.Job.root.Phases[i].To-r.Job.root.Phases[i].From)/float64(*l.Capacity))
			}
			short += sh
		}
		mark := ""
		if c.ShortFrom[1+i] != keyset.Never {
			mark = "*"
		}
		s += fmt.Sprintf("| %c%s %dd %.2g/%.2g/%d ", p.Decision[0], mark, (r.Job.root.Phases[i].To-r.Job.root.Phases[i].From)/86400, worst, mean, short)
	}
	return s
}
