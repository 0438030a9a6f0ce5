package coordinator

import (
	"context"
	"os"

	"halvard.example/rollcall/internal/sim/engine"
)

// spareCrews meets slow workers with a second crew, in place of moving their troupes. It is off since it is on trial:
// see journal/crews.md.
var spareCrews = os.Getenv("ROLLCALL_SPARE_CREWS") != ""

// playTwice gives a play to two crews, which share its threads. The first answer counts.
func (c *Coordinator) playTwice(
	ctx context.Context, model ledPlay, from *engine.Play, audience engine.Audience,
) (*engine.Play, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type outcome struct {
		play *engine.Play
		err  error
	}
	outcomes := make(chan outcome, 2)
	for _, name := range []string{"first", "spare"} {
		p := model
		p.key = name
		go func() {
			play, err := c.play(ctx, &p, from, audience)
			outcomes <- outcome{play, err}
		}()
	}
	first := <-outcomes
	if first.err != nil {
		first = <-outcomes
	}
	return first.play, first.err
}
