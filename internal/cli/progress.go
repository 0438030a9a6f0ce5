package cli

import (
	"sync/atomic"
	"time"

	"github.com/vbauerster/mpb/v8"
	"github.com/vbauerster/mpb/v8/decor"

	"halvard.example/rollcall/internal/base/display"
)

// A progressBar shows work on standard error if that is a terminal, and is erased when it stops.
type progressBar struct {
	container *mpb.Progress
	bar       *mpb.Bar
	percent   atomic.Int64
	label     atomic.Value
}

const barSteps = 1000

func (a *app) startBar(label string) *progressBar {
	p := &progressBar{}
	p.label.Store(label)
	if !isTerminal(a.stderr) {
		return p
	}
	p.container = mpb.New(mpb.WithOutput(a.stderr), mpb.WithWidth(40), mpb.WithRefreshRate(100*time.Millisecond))
	p.bar = p.container.New(barSteps+1, mpb.BarStyle().Lbound("").Filler("█").Tip("█").Padding("░").Rbound(""),
		mpb.AppendDecorators(
			decor.Percentage(decor.WC{W: 5}),
			decor.Elapsed(decor.ET_STYLE_GO, decor.WCSyncSpace),
			decor.Any(func(decor.Statistics) string {
				return display.Safe(p.label.Load().(string))
			}, decor.WCSyncSpace)))
	return p
}

// set moves the bar to a fraction from 0 to 1.
func (p *progressBar) set(fraction float64, label string) {
	p.label.Store(label)
	p.percent.Store(int64(100 * fraction))
	if p.bar != nil {
		p.bar.SetCurrent(int64(fraction * barSteps))
	}
}

func (p *progressBar) stop() {
	if p.bar != nil {
		p.bar.Abort(true)
		p.container.Wait()
	}
}
