package observe

import (
	"cmp"
	"slices"

	"halvard.example/rollcall/internal/importer/signals"
)

// sourcesOf returns the log's sources that a resolver stands for.
func (c *comparing) sourcesOf(id string) []int { return c.sources.Append(nil, []byte(id)) }

// sentBy returns the signals of some sources, in order of their days.
func (c *comparing) sentBy(sources []int) (sent []signals.Signal) {
	for _, source := range sources {
		sent = append(sent, c.log.Of(source)...)
	}
	slices.SortStableFunc(sent, func(a, b signals.Signal) int { return cmp.Compare(a.Day, b.Day) })
	return sent
}
