package resolver

import (
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/keyset"
)

// A Sight is what the rules read of an observation that a resolver awaits, apart from its dates. A stand-in is given
// observations with the same Sights. The zero value is none, and two can be compared.
type Sight struct {
	// keys is what it is seen to trust. The others are zero unless it tracks keys: earlier is what the observation
	// before has left in its state.
	keys, image, earlier keyset.Keys
	traits               sightTraits
}

type sightTraits uint32

const (
	isDue sightTraits = 1 << iota
	isFirst
	hasNewImage
	hasLearned
	hasAccepted
	hasPending
	// isOwn is set if the rules read more than a Sight tells.
	isOwn
)

func (s *Sight) has(t sightTraits) bool { return s.traits&t != 0 }

func (s *Sight) note(t sightTraits, applies bool) {
	if applies {
		s.traits |= t
	}
}

// sight returns that of the i-th observation.
func (r *Resolver) sight(i int) Sight {
	b := r.behaviour
	o := b.Observation(i)
	s := Sight{keys: r.keysShown(o), traits: isDue}
	s.note(isFirst, i == 0)
	// A Sight can describe only dated observations in strict order, of a resolver without mends whose first install
	// follows both its birth and its first observation.
	s.note(isOwn, !o.Observed || len(r.mends) > 0 ||
		i > 0 && b.SeenBefore[i-1].At >= o.At || i < len(b.SeenBefore) && b.Observation(i+1).At <= o.At ||
		len(b.Installs) > 0 && (b.Installs[0].At <= b.Born || i == 0 && b.Installs[0].At <= o.At))
	if !r.tracksKeys() {
		return s
	}
	accepted, pending := o.Stored()
	s.image = o.Anchors
	s.note(hasLearned, o.HasLearned)
	s.note(hasAccepted, accepted != 0)
	s.note(hasPending, pending != 0)
	s.note(isOwn, pending != 0 && accepted == 0)
	s.note(hasNewImage, i > 0 && o.Anchors != b.SeenBefore[i-1].Anchors)
	if i > 0 && b.State != population.Lost {
		s.earlier = r.keysShown(b.SeenBefore[i-1])
		s.note(isOwn, s.earlier == 0)
	}
	return s
}

// Looks is how far a resolver has come through its observations.
type Looks struct {
	// next is when the one at the place awaited is due, or keyset.Never.
	next    int64
	awaited int
}

// Next returns the second of the next observation.
func (l *Looks) Next() int64 { return l.next }

// Looks returns a copy of the resolver's.
func (r *Resolver) Looks() Looks { return r.looks }

// PassLook moves past the observation that is next. It returns the Sight of the one after, if a stand-in can have that.
func (r *Resolver) PassLook(l *Looks) (then Sight, ok bool) {
	l.next, l.awaited = keyset.Never, l.awaited+1
	if l.awaited <= len(r.behaviour.SeenBefore) {
		l.next, then = r.behaviour.Observation(l.awaited).At, r.sight(l.awaited)
	}
	return then, !then.has(isOwn)
}

// observations is room for those of a stand-in: the last, the awaited one, and the one after.
type observations struct {
	all     [3]population.Observation
	learned [3][2]population.Learned
}

// await gives a stand-in the observation that its State awaits at a second, and perhaps another after that.
func (s *StandIn) await(at int64, then Sight) {
	r, b := &s.r, &s.behaviour
	awaited := r.evidence.sight
	r.looks = Looks{next: keyset.Never}
	if !r.evidence.awaited {
		return
	}
	all := s.observations.all[:0]
	add := func(at int64, like Sight) {
		o := population.Observation{At: at, Observed: true, Anchors: like.keys, HasLearned: like.has(hasLearned)}
		o.Learned = s.observations.learned[len(all)][:0]
		if like.has(hasAccepted) {
			o.Anchors = like.image
			o.Learned = append(o.Learned, population.Learned{Key: like.keys, PendingSince: keyset.Always})
		}
		if like.has(hasPending) {
			o.Learned = append(o.Learned, population.Learned{Key: ^like.keys, PendingSince: ahead})
		}
		all = append(all, o)
	}
	if !awaited.has(isFirst) {
		last := Sight{keys: awaited.earlier, image: awaited.image, traits: hasLearned | hasAccepted}
		if awaited.has(hasNewImage) {
			last.image = ^last.image
		}
		add(passed, last)
	}
	r.looks = Looks{at, len(all)}
	add(at, awaited)
	if then.has(isDue) {
		add(ahead, then)
	}
	own := all[len(all)-1]
	b.SeenBefore, b.Observed = all[:len(all)-1], true
	b.ObservedAt, b.Anchors = own.At, own.Anchors
	b.Learned, b.HasLearned = own.Learned, own.HasLearned
}
