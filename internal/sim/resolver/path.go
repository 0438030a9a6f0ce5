package resolver

import (
	"halvard.example/rollcall/internal/base/draw"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/population"
	"halvard.example/rollcall/verdict"
)

type delivery uint8

const (
	delivered delivery = iota
	truncated
	undelivered
)

// carry says what the resolver's path does to a response of the given size, if UDP takes no more than buffer.
func (r *Resolver) carry(a *asker, bytes, buffer int) delivery {
	b := r.behaviour
	if a.timeouts > 0 && r.profile.ShrinksOnTimeout {
		buffer = min(buffer, keyset.UnfragmentedBytes)
	}
	switch {
	case a.overTCP:
		return delivered
	case bytes > buffer && b.TCP:
		a.overTCP = true
		return truncated
	case bytes > buffer:
		a.hit(verdict.ResponseTooLarge)
		if r.asksRoot(a.try) || !b.ForwardFirst {
			a.try = r.tries() - 1 // the remaining tries go over TCP, and reach nobody
		}
		return undelivered
	case bytes > keyset.UnfragmentedBytes && !b.Fragments:
		a.hit(verdict.FragmentsLost)
		return undelivered
	}
	return delivered
}

// takesAnySize reports whether a response of any size gets through in the second in which it is asked for.
func (r *Resolver) takesAnySize() bool {
	b := r.behaviour
	return b.TCP && (b.Fragments || b.EDNS <= keyset.UnfragmentedBytes)
}

// truncates reports whether the home site's answer is too large for the resolver's buffer, and until when that stays so.
func (r *Resolver) truncates(now int64) (truncated bool, until int64) {
	w := r.env.World
	delay := w.Sites[r.home].Propagation
	set := w.setAt(now - delay)
	return w.Sets[set].Bytes > r.behaviour.EDNS, w.alikeUntil(set, r.behaviour.EDNS) + delay
}

func (r *Resolver) pickSites() {
	w, key := r.env.World, r.key.For(purposeSite)
	home := r.behaviour.Site
	if home == population.None {
		home = w.pickSite(key, 0, population.None)
	}
	r.home, r.detour = uint8(home), uint8(w.pickSite(key, 1, home))
}

func (r *Resolver) lane(a *asker) Lane {
	if a.overTCP {
		return LaneOf(r.site(a.try), keyset.TCP)
	}
	return LaneOf(r.site(a.try), keyset.UDP)
}

// site returns where a try goes: home, then each other site in turn from the detour.
func (r *Resolver) site(try uint8) int {
	if r.env.Upstream != nil {
		try--
	}
	if try == 0 || r.behaviour.Site != population.None {
		return int(r.home)
	}
	sites := len(r.env.World.Sites)
	turn := int(try) % sites
	if turn == 0 {
		return int(r.home)
	}
	site := int(r.detour)
	for ; turn > 1; turn-- {
		if site = (site + 1) % sites; site == int(r.home) {
			site = (site + 1) % sites
		}
	}
	return site
}

// findDetour returns a site that is in service, for a resolver whose tries met only outages.
func (r *Resolver) findDetour(a *asker, now int64) uint8 {
	sites := r.env.World.Sites
	for i := range sites {
		site := (int(r.detour) + i) % len(sites)
		udpOut, udpUntil := keyset.Within(sites[site].Outages[keyset.UDP], now)
		tcpOut, tcpUntil := keyset.Within(sites[site].Outages[keyset.TCP], now)
		a.calm = min(a.calm, udpUntil, tcpUntil)
		if site != int(r.home) && !udpOut && (!tcpOut || !a.overTCP) {
			if site != int(r.detour) {
				r.unsettle()
			}
			return uint8(site)
		}
	}
	return r.detour
}

// drawNextLoss picks the asker's next fetch that loses every try. A fetch that
// loses fewer is only a few seconds late, which the model leaves out.
func (r *Resolver) drawNextLoss(a *asker) {
	loss := r.behaviour.LossPPB
	allLost := loss
	for try := 1; try < r.profile.Tries && allLost > 0; try++ {
		allLost = allLost * loss / draw.Billion
	}
	if allLost == 0 {
		a.untilLoss = keyset.Never
		return
	}
	a.losses++
	a.untilLoss = r.key.For(purposeLoss).Geometric(int64(a.losses)*int64(askerKinds)+int64(a.kind), allLost)
}
