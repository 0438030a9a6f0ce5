package populationtest

import (
	"fmt"

	"halvard.example/rollcall/internal/base/input"
)

// earlierSettings is a settings_before in which anything may have been better or worse.
func (g *generator) earlierSettings() string {
	return g.some(3, func() string {
		first, second := g.date(), g.moment()
		since := "at: " + input.FormatDuration(min(first, second)) + ", "
		if first%8 == 1 {
			since = ""
		}
		return fmt.Sprintf("{%schanged_by: %s%s}", since, input.FormatDuration(max(first, second)),
			g.settings()+g.maybe(30, "edns", pick(g, "512", "1232", "4096"))+g.maybe(20, "mtu", pick(g, "900", "null"))+
				g.maybe(20, "software", pick(g, g.software...))+g.maybe(20, "updates", pick(g, "manual", "automatic")))
	})
}
