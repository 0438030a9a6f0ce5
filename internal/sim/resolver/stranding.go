package resolver

import (
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/keyset"
)

// stranding is whether it has come to ask its caches only over TCP, which does not get through (stays_on_tcp).
// That is sure once one was silent, and a matter of luck once one was slow.
type stranding struct{ stranded, mayBeStranded bool }

func (r *Resolver) canStrand(cacheLacksTCP bool) bool {
	return r.profile.StaysOnTCP && (!r.behaviour.TCP || cacheLacksTCP)
}

// Outages by mean_gap have always gone on, and a stranding outlasts them. So a prelude finds it from the last outage,
// whether or not that was simulated.

// Silences holds the last outages before the origin, and before the first date.
type Silences [2]silence

// silence holds when the last outage ends that leaves a cache's clients without a reply, and the last that only may
// have: one of a cache above it, or from over keyset.MaxPast before the start. Each may be keyset.Always.
type silence struct{ own, above int64 }

// Silences implements Upstream.
func (r *Resolver) Silences() (all Silences) {
	for i, before := range [...]int64{r.World.Origin, r.World.FirstDate} {
		above := r.silenceOfCaches(i)
		all[i] = silence{own: keyset.Always, above: max(above.own, above.above)}
		for _, outage := range r.behaviour.Outages {
			if outage.From < before {
				all[i].own = outage.To
			}
		}
		if all[i].own < min(before, 0)-keyset.MaxPast {
			all[i] = silence{own: keyset.Always, above: max(all[i].own, all[i].above)}
		}
		if r.behaviour.Born >= before {
			all[i].own = r.behaviour.Born
		}
		if r.profile.PassesOnSilence && !r.hasSeveralServers() {
			all[i].own = max(all[i].own, above.own)
		}
	}
	return all
}

func (r *Resolver) silenceOfCaches(i int) silence {
	last := silence{keyset.Always, keyset.Always}
	for _, cache := range r.Upstreams {
		if cache != nil {
			s := cache.Silences()[i]
			last = silence{max(last.own, s.own), max(last.above, s.above)}
		}
	}
	return last
}

// oldStranding returns what outages have done to the resolver by the end of a prelude. One above its caches may or may
// not have kept it waiting.
func (r *Resolver) oldStranding(until int64) stranding {
	b, w := r.behaviour, r.World
	if !r.profile.StaysOnTCP || b.Born > until || until != w.Origin-1 && until != w.FirstDate-1 {
		return stranding{}
	}
	noTCP := false
	for _, cache := range r.Upstreams {
		if cache != nil {
			cache.Answer(until, &r.answer)
			noTCP = noTCP || r.answer.NoTCP
		}
	}
	if !r.canStrand(noTCP) {
		return stranding{}
	}
	last, since := r.silenceOfCaches(0), b.Born
	if until >= w.Origin {
		last = r.silenceOfCaches(1)
	}
	if b.State == population.Lost {
		since = r.lastBoot(until)
	}
	return stranding{stranded: last.own > since, mayBeStranded: last.above > since}
}

// strand adds to the resolver's.
func (f *stranding) strand(more stranding) {
	*f = stranding{f.stranded || more.stranded, f.mayBeStranded || more.mayBeStranded}
}
