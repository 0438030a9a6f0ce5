package engine

import (
	"halvard.example/rollcall/internal/sim/fastforward"
	"halvard.example/rollcall/internal/sim/resolver"
	"halvard.example/rollcall/keyset"
)

// A forwarder that does not validate takes what its caches accept. So it may be exposed by whatever they trust.

// trusted holds the stolen keys that may expose a resolver at the end of each phase.
type trusted []keyset.Keys

// cacheTrust holds that of each cache that has been asked about in one scene.
type cacheTrust struct {
	of    *fastforward.Scene
	known map[int]trusted
}

// noteTrust gives the resolver that was just played its mayTrust.
func (s *shardRecords) noteTrust() error {
	phases, accounts := s.job.root.Phases, s.accounts[:len(s.drawn.Behaviours)]
	s.mayTrust = resized(s.mayTrust, len(phases))
	clear(s.mayTrust)
	for phase := len(phases) - 1; phase >= 0 && phases[phase].Stolen != 0; phase-- {
		if phases[phase].To > s.player.Scene.Until {
			continue
		}
		s.mayTrust[phase] = resolver.MayTrust(accounts, phase) & phases[phase].Stolen
		for k := range accounts {
			for i := 0; i < len(s.drawn.Behaviours[k].Upstreams) && accounts[k].TakesOnTrust(phase); i++ {
				above, err := s.trustOf(s.drawn.Behaviours[k].Upstreams[i])
				if err != nil {
					return err
				}
				s.mayTrust[phase] |= above[phase]
			}
		}
	}
	return nil
}

func (s *shardRecords) trustOf(cache int) (trusted, error) {
	scene := s.player.Scene
	if s.caches.of != scene {
		s.caches = cacheTrust{scene, map[int]trusted{}}
	}
	if s.caches.known[cache] == nil {
		drawn, err := scene.Cache(cache)
		if err != nil {
			return nil, err
		}
		above := shardRecords{job: s.job, drawn: *drawn, caches: s.caches}
		above.player = fastforward.Player{Scene: scene, Interrupted: s.player.Interrupted, Allocate: s.player.Allocate}
		if err := above.play(); err != nil {
			return nil, err
		}
		s.caches.known[cache] = above.mayTrust
	}
	return s.caches.known[cache], nil
}
