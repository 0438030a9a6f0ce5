package main

import (
	"fmt"
	"io"
)

const head = `| Phase | Began | Took | Workers | Half | 90% | Last | Core-seconds ` +
	`| Computing | Kernel and network | Disk | Stolen | Waiting for work | For others | The last tenth |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|---|`

// printTable writes Markdown. Times are in seconds, from the first phase's beginning or from their own phase's.
func printTable(w io.Writer, phases []phase) {
	fmt.Fprintf(w, "%s\n", head)
	for _, p := range phases {
		u := p.use
		fmt.Fprintf(w, "| %s | %.2f | %.2f | %d | %.2f | %.2f | %.2f | %.1f |", p.name,
			p.from.Sub(phases[0].from).Seconds(), p.length().Seconds(), p.workers,
			p.half.Seconds(), p.most.Seconds(), p.last.Seconds(), u[computing]*tick.Seconds())
		for _, ticks := range append(u[:idle:idle], p.unassigned, u[idle]-p.unassigned) {
			fmt.Fprintf(w, " %.0f%% |", 100*ticks/max(u.total(), 1))
		}
		fmt.Fprintf(w, " %s |\n", p.tail)
	}
}
