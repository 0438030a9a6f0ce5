package engine

import (
	"cmp"
	"slices"

	"halvard.example/rollcall/internal/base/draw"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/fastforward"
	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/internal/sim/resolver"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/profile"
	"halvard.example/rollcall/verdict"
)

// An excepted cause hides no other. So a resolver whose time the limits leave out is simulated again, as a twin without
// the excepted faults: its own, its caches' and the root's. What fails the twin in that time counts. No record changes.

// A twin plays those of the resolvers of one scene.
type twin struct {
	of      *fastforward.Scene
	player  fastforward.Player
	account resolver.Account
}

// uncover adds to an account what fails its behaviour's twin.
func (s *shardRecords) uncover(account *resolver.Account, b *population.Behaviour) error {
	j, t := s.job, &s.twin
	failures, excepted := account.Failures, j.frames[0].Excepted()
	for i := 0; i < len(account.Records) && excepted.Has(verdict.Offline); i++ {
		span := j.root.Phases[i].Span
		if account.Records[i].Cause == verdict.Offline && max(span.From, b.Born) < span.To {
			at, _ := slices.BinarySearchFunc(failures, span.From, func(f verdict.Failure, from int64) int {
				return int(f.From - from)
			})
			failures = slices.Insert(failures, at, verdict.Failure{Span: span, Cause: verdict.Offline})
		}
	}
	if !slices.ContainsFunc(failures, func(f verdict.Failure) bool { return mayHide(f, excepted) }) {
		return nil
	}
	if scene := s.player.Scene; t.of != scene {
		other, err := j.twins.Get(scene, func() (*fastforward.Scene, error) { return j.sceneWithout(scene) })
		if err != nil {
			return err
		}
		t.of, t.player.Scene = scene, other
		t.player.Interrupted, t.player.Allocate = s.player.Interrupted, s.player.Allocate
	}
	t.player.Account, t.account.Counted = &t.account, account.Counted
	twins, err := t.play(j, s.drawn.Key, j.behaviourWithout(excepted, b))
	account.Failures = overlay(failures, twins, excepted)
	return err
}

// play returns a twin's failures. If it still has an excepted cause, such as the lack of a key, no drop shows in them.
// So it is played once more with every key, and is in doubt wherever that fails of overload.
func (t *twin) play(j *Job, key draw.Key, b *population.Behaviour) ([]verdict.Failure, error) {
	excepted := j.Excepted()
	err := t.player.PlayWhileBelieved(key, b)
	hides := slices.ContainsFunc(t.account.Failures, func(f verdict.Failure) bool { return mayHide(f, excepted) })
	if err != nil || !hides {
		return t.account.Failures, err
	}
	failures := slices.Clone(t.account.Failures)
	err = t.player.PlayWhileBelieved(key, j.withEveryKey(b))
	var dropped []verdict.Failure
	for _, f := range t.account.Failures {
		if f.Cause == verdict.Overload {
			doubt := verdict.Failure{Span: f.Span, Cause: verdict.Timing, Maybe: verdict.SetOf(verdict.Overload)}
			dropped = append(dropped, doubt)
		}
	}
	return overlay(failures, dropped, excepted), err
}

// withEveryKey returns a behaviour with fixed anchors. Those of later phases do nothing, since its program takes any.
func (j *Job) withEveryKey(b *population.Behaviour) *population.Behaviour {
	return b.Altered(func(b *population.Behaviour) {
		b.Profile = j.soundProfile(b.Profile, ofTheProgram)
		b.Updates, b.AnchorRefresh = population.Manual, population.AnchorRefresh{}
		b.SetObservation(population.Observation{Anchors: j.root.OtherKey() - 1})
		b.SeenBefore, b.Installs = nil, slices.Clone(b.Installs)
		for i := range b.Installs {
			b.Installs[i].Anchors = b.Anchors
		}
	})
}

func mayHide(f verdict.Failure, excepted verdict.CauseSet) bool {
	if f.Cause != verdict.Offline && f.Cause.IsDoubt() {
		return f.Maybe != 0 && f.Maybe&verdict.AnyFailure&^excepted == 0
	}
	return excepted.Has(f.Cause) && f.Also&^excepted == 0 && !f.Movable
}

// overlay gives each excepted failure the causes that the twin has meanwhile. Time offline goes as the twin's does.
func overlay(own, twins []verdict.Failure, excepted verdict.CauseSet) (all []verdict.Failure) {
	for _, rest := range own {
		for rest.From < rest.To {
			for len(twins) > 0 && twins[0].To <= rest.From {
				twins = twins[1:]
			}
			part := rest
			switch {
			case len(twins) == 0 || !mayHide(rest, excepted):
			case twins[0].From > rest.From:
				part.To = min(rest.To, twins[0].From)
			default:
				part.To = min(rest.To, twins[0].To)
				part = withCausesOf(part, twins[0])
			}
			if part.Cause != verdict.Offline {
				all = append(all, part)
			}
			rest.From = part.To
		}
	}
	return all
}

func withCausesOf(f, other verdict.Failure) verdict.Failure {
	switch {
	case f.Cause == verdict.Offline:
		other.Span = f.Span
		return other
	case other.Movable, other.Cause.IsFailure() && f.Cause.IsDoubt():
		f.Maybe |= verdict.SetOf(other.Cause) | other.Also
	case other.Cause.IsFailure():
		f.Also |= verdict.SetOf(other.Cause) | other.Also
	case other.Maybe == 0: // That stands for anything.
		f.Maybe |= verdict.AnyFailure | verdict.SetOf(other.Cause)
	}
	f.Maybe |= other.Maybe
	return f
}

// A soundRoot lacks the excepted faults. Its shares are nil if they are those of the scene that has the faults.
type soundRoot struct {
	*fastforward.Root
	shares *load.Shares
}

func (j *Job) newSoundRoot() (soundRoot, error) {
	sound, causes := soundRoot{Root: j.root}, j.Excepted()
	if p, differs := planWithout(causes, j.plan); differs {
		timeline, err := keyset.BuildFromOrigin(p, j.root.FirstDate)
		if err != nil {
			return sound, err
		}
		sound.Root = rootFor(p, timeline)
	}
	if causes.Has(verdict.Overload) {
		sound.shares = load.NewShares(load.NewAmpleSchedule(sound.Timeline))
	} else if causes&ofTheRoot != 0 { // Even if it has no such fault: one in a later phase must not bear on this one.
		sound.shares = load.Alone(sound.Timeline)
	}
	return sound, nil
}

// sceneWithout returns a scene whose root and caches lack the excepted faults.
func (j *Job) sceneWithout(s *fastforward.Scene) (*fastforward.Scene, error) {
	sound, err := j.soundRoot()
	if err != nil {
		return nil, err
	}
	other := &fastforward.Scene{Root: sound.Root, Shares: cmp.Or(sound.shares, s.Shares), Until: s.Until}
	other.Cache = func(index int) (*population.Resolver, error) {
		cache, err := s.Cache(index)
		if err != nil {
			return nil, err
		}
		cache = new(*cache)
		cache.Behaviours = slices.Clone(cache.Behaviours)
		for k := range cache.Behaviours {
			cache.Behaviours[k] = *j.cacheWithout(j.Excepted(), &cache.Behaviours[k])
		}
		return cache, nil
	}
	return other, nil
}

var ofTheRoot = verdict.SetOf(verdict.RootOutage, verdict.SignatureExpired, verdict.BadSignatures)

func planWithout(causes verdict.CauseSet, p *plan.Plan) (_ *plan.Plan, differs bool) {
	other := *p
	other.Zone.Faults = slices.DeleteFunc(slices.Clone(p.Zone.Faults), func(f plan.Fault) bool {
		if f.Kind == plan.SignerStopped {
			return causes.Has(verdict.SignatureExpired)
		}
		return causes.Has(verdict.BadSignatures)
	})
	other.Sites, differs = slices.Clone(p.Sites), len(other.Zone.Faults) < len(p.Zone.Faults)
	for i := range other.Sites {
		site := &other.Sites[i]
		if causes.Has(verdict.RootOutage) && len(site.Outages) > 0 {
			site.Outages, differs = nil, true
		}
		if causes.Has(verdict.SignatureExpired) && len(site.Frozen) > 0 {
			site.Frozen, differs = nil, true
		}
	}
	return &other, differs
}

// behaviourWithout returns one that lacks its own faults behind some causes.
func (j *Job) behaviourWithout(causes verdict.CauseSet, b *population.Behaviour) *population.Behaviour {
	return b.Altered(func(b *population.Behaviour) {
		if causes&ofTheProgram != 0 {
			b.Profile = j.soundProfile(b.Profile, causes)
		}
		if causes.Has(verdict.ClockError) {
			b.ClockOffset, b.ClockDriftPPB = 0, 0
		}
		if causes.Has(verdict.PacketLoss) {
			b.LossPPB = 0
		}
		if causes.Has(verdict.ResponseTooLarge) {
			b.TCP, b.RefusesTCP = true, false
		}
		b.Fragments = b.Fragments || causes.Has(verdict.FragmentsLost)
		if causes.Has(verdict.ReadOnlyState) && b.State == population.ReadOnly ||
			causes.Has(verdict.LostState) && b.State == population.Lost && !b.TurnsReadOnly() {
			b.State = population.Kept
		}
		if causes.Has(verdict.ReadOnlyState) {
			b.ReadOnlyFrom = keyset.Always
		}
		if causes.Has(verdict.Offline) {
			b.Outages = slices.DeleteFunc(slices.Clone(b.Outages), func(outage keyset.Span) bool {
				return slices.ContainsFunc(j.root.Phases, func(p keyset.Phase) bool {
					from := max(p.From, b.Born)
					return outage.From <= from && from < p.To && p.To <= outage.To
				})
			})
		}
	})
}

var ofTheProgram = verdict.SetOf(verdict.UnsupportedAlgorithm, verdict.TooManyAnchors)

// A profileWithout names one that lacks the faults behind some causes.
type profileWithout struct {
	of     *profile.Profile
	causes verdict.CauseSet
}

// soundProfile keeps what it returns, since only those with one profile share a class.
func (j *Job) soundProfile(p *profile.Profile, causes verdict.CauseSet) *profile.Profile {
	return must.Have(j.soundProfiles.Get(profileWithout{p, causes}, func() (*profile.Profile, error) {
		sound := *p
		if causes.Has(verdict.UnsupportedAlgorithm) {
			sound.Algorithms, sound.NeedsEveryAlgorithm = ^profile.Algorithms(0), false
		}
		if causes.Has(verdict.TooManyAnchors) {
			sound.MostAnchors = 0
		}
		return &sound, nil
	}))
}

// cacheWithout returns a cache's behaviour that does not fail its clients with some causes.
func (j *Job) cacheWithout(causes verdict.CauseSet, b *population.Behaviour) *population.Behaviour {
	if causes.Has(verdict.UpstreamDown) {
		b = j.behaviourWithout(verdict.SetOf(verdict.ReadOnlyState), b).Altered(func(b *population.Behaviour) {
			b.Outages, b.Born = nil, keyset.Always
		})
	}
	if causes.Has(verdict.UpstreamFailing) {
		ofPath := verdict.SetOf(verdict.PacketLoss, verdict.ResponseTooLarge, verdict.FragmentsLost)
		b = j.behaviourWithout(ofPath, b).Altered(func(b *population.Behaviour) {
			if b.Validation == population.Enforcing { // It then hands on what it cannot validate.
				b.Validation = population.Permissive
			}
		})
	}
	return b
}
