//go:build dev

package play

import (
	"fmt"
	"os"
	"time"

	"halvard.example/rollcall/internal/sim/troupe"
)

var Last *Play
var Total troupe.Findings
var trace, then = os.Getenv("TR") != "", time.Now()

func debug(p *Play, cue *troupe.Cue, f *troupe.Findings, answers []*troupe.Answer) {
	Last = p
	Total.Add(f)
	if !trace {
		return
	}
	w := ""
	for _, o := range cue.Sites {
		w += fmt.Sprint(o.Pages(), ",")
	}
	fmt.Printf("%5.1fms F %dd%05d W+%d A+%d first+%d chk+%d | fl %d work %dk again %dk log %d wat %d pts %d rev %d | %s\n", float64(time.Since(then).Microseconds())/1000, cue.Frontier/86400, cue.Frontier%86400, cue.Window-cue.Frontier, cue.Ahead-cue.Frontier, f.First-cue.Frontier, f.Checked-cue.Frontier, f.Flips, f.Work/1000, f.Again/1000, f.Logged, f.Watched, answers[0].Points(), len(cue.Revisions), w)
	then = time.Now()
}
