package lab

import (
	"fmt"
	"strings"

	"halvard.example/rollcall/internal/lab/rig"
	"halvard.example/rollcall/plan"
)

// trouble is the text that a plan gains in its ZSK, its zone and its sites.
type trouble struct {
	zsk, zone string
	// sites holds the fields of each.
	sites []string
}

// siteList writes the plan's sites, given those that a trouble calls for. It may add sound ones,
// and draws what each does with a large reply.
func (g *generator) siteList(sites []string) string {
	if len(sites) == 0 {
		for i := range pick(g.wire, 1, 1, 1, 1, 2, 4, 5, 6, 7, 9, rig.MostSites, rig.MostSites) {
			sites = append(sites, fmt.Sprint("name: site-", i+1))
		}
	}
	server := func() string {
		fields := pick(g.wire, "", "", ", max_reply: 4096", ", max_reply: 4096", ", max_reply: 1450")
		g.sendsLarge = g.sendsLarge || fields != ""
		return fields + pick(g.wire, "", ", cookies: false")
	}
	usual, mixed := server(), g.wire.percent(25)
	var text strings.Builder
	for _, site := range sites {
		if mixed {
			usual = server()
		}
		fmt.Fprintf(&text, "  - {%s%s}\n", site, usual)
	}
	return "sites:\n" + text.String()
}

// rootTrouble draws at most one thing that changes the root's answers between the plan's steps.
func (g *generator) rootTrouble() trouble {
	g.sites = []string{"sound", "troubled", "troubled"}
	switch chance := g.IntN(100); {
	case g.lag > 0:
		return g.twoSites("propagation: " + duration(g.lag))
	case len(g.caches) > 0 && g.rare.percent(10):
		return g.lateSigner()
	case chance < 5:
		if outage, ok := g.period(3*day, 6*day); ok {
			return trouble{sites: []string{"name: only, " + g.outageField(outage)}}
		}
	case chance < 8:
		if outage, ok := g.period(3*day, 20*day); ok {
			return g.twoSites(g.outageField(outage))
		}
	case chance < 10:
		g.expires = true
		g.pinned = false // The steps would reach it at times that the calendar knows nothing of.
		return g.twoSites("propagation: " + duration(g.validity+5*day))
	case chance < 15:
		if freeze, ok := g.standstill(); ok {
			return g.twoSites(fmt.Sprintf("frozen: [{%s}]", freeze))
		}
	case chance < 18:
		if stop, ok := g.standstill(); ok {
			return signerFault(stop, "signer-stopped")
		}
	case chance < 21:
		if fault, ok := g.period(3*day, 6*day); ok {
			return signerFault(fault, pick(g.wire, plan.BadSignatures, plan.BadDataSignatures))
		}
	case chance < 45:
		return trouble{zsk: g.zskRoll()}
	default:
		return g.rareTrouble()
	}
	return trouble{}
}

// rareTrouble may draw most sites out, a site that is frozen across a ZSK roll, or a ZSK that is removed too soon.
func (g *generator) rareTrouble() trouble {
	chance := g.rare.IntN(100)
	if chance >= 12 {
		return trouble{}
	}
	from, length, ok := g.bookSpan(5*day, 6*day, g.end)
	switch period := periodFields(from, length); {
	case !ok:
		return trouble{}
	case chance < 4:
		sites := []string{"name: sound"}
		for i := range pick(g.rare, 3, 6, 9, rig.MostSites-1) {
			sites = append(sites, fmt.Sprintf("name: out-%d, outages: [{%s}]", i+1, period))
		}
		return trouble{sites: sites}
	case chance < 8:
		t := g.twoSites(fmt.Sprintf("frozen: [{%s}]", period))
		t.zsk = fmt.Sprintf(", rolls: [%s], overlap: %s", duration(from+length/2), duration(length/2-hour))
		g.expires = true // A freeze uses up some of a signature's life.
		return t
	}
	return trouble{zsk: fmt.Sprintf(", rolls: [{from: %s, at: %s, until: %s}]",
		duration(from), duration(from+length-6*hour), duration(from+length))}
}

func signerFault(period, kind string) trouble {
	return trouble{zone: fmt.Sprintf("\n  faults: [{%s, kind: %s}]", period, kind)}
}

func (g *generator) twoSites(second string) trouble {
	return trouble{sites: []string{"name: sound, share: 30%", "name: troubled, share: 70%, " + second}}
}

func (g *generator) outageField(period string) string {
	return fmt.Sprintf("outages: [{%s%s}]", period, pick(g.wire, "", "", "", ", transport: tcp", ", transport: udp"))
}

func (g *generator) period(shortest, longest int64) (fields string, ok bool) {
	from, length, ok := g.bookSpan(shortest, longest, g.end)
	return periodFields(from, length), ok
}

func periodFields(from, length int64) string {
	return fmt.Sprintf("from: %s, for: %s", duration(from), duration(length))
}

// standstill draws a period in which the key set is not renewed, and books the moment at which its signatures run out.
func (g *generator) standstill() (fields string, ok bool) {
	booked := len(g.moments)
	for range 20 {
		g.moments = g.moments[:booked]
		from, length, ok := g.bookSpan(g.validity/2, 2*g.validity, g.end)
		if !ok {
			continue
		}
		if expiry := g.expiry(from); g.isClear(expiry) {
			g.moments, g.expires = append(g.moments, expiry), true
			return periodFields(from, length), true
		}
	}
	g.moments = g.moments[:booked]
	return "", false
}

// expiry returns when the last signatures run out that were made before a moment.
func (g *generator) expiry(moment int64) int64 {
	signed := moment - 1 - ((moment-1)%g.resignEvery+g.resignEvery)%g.resignEvery
	for _, at := range append([]int64{g.published}, g.stepTimes...) {
		if at < moment {
			signed = max(signed, at)
		}
	}
	return signed + g.validity
}

// lateSigner draws a signer that resumes hours before its signatures run out. Only a cache then has an expired set.
func (g *generator) lateSigner() trouble {
	booked := len(g.moments)
	for range 20 {
		g.moments = g.moments[:booked]
		from, ok := g.book(0, g.end-g.validity)
		if resumes := g.expiry(from) - 4*hour; ok && resumes < g.end && g.isClear(resumes) {
			g.nearMiss, g.expires = g.extend(from, resumes-from), true
			return signerFault(periodFields(from, resumes-from), "signer-stopped")
		}
	}
	g.moments = g.moments[:booked]
	return trouble{}
}

// zskRoll draws one ZSK roll, during which the response is larger.
func (g *generator) zskRoll() string {
	from, length, ok := g.bookSpan(10*day, 20*day, g.end)
	if !ok {
		return ""
	}
	return fmt.Sprintf(", rolls: [%s], overlap: %s", duration(from+length/2), duration(length/2))
}
