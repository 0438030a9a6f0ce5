package judge

import (
	"halvard.example/rollcall/report"
	"halvard.example/rollcall/verdict"
)

// RestsOnOverload reports whether a no-go would be none without the failures that a lottery may be behind.
// That includes those of a cache's clients.
func (f *Frame) RestsOnOverload(t *Tally) bool {
	lenient := *f
	lenient.excepted[verdict.Overload], lenient.excepted[verdict.UpstreamFailing] = true, true
	judged := f.empty()
	lenient.judge(&judged, t)
	return judged.Decision != report.NoGo
}
