package census

import (
	"math"
	"slices"

	"halvard.example/rollcall/internal/base/draw"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/fastforward"
	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/internal/sim/resolver"
	"halvard.example/rollcall/keyset"
)

// A Taker notes what the sample sends, in one shard after another. Use one for each goroutine.
type Taker struct {
	// player is the one at work: the usual one, or one apart, which is nil until it is needed.
	player, usual, apart *fastforward.Player
	grains               []int64
	// views holds those of the look that are not empty. It logs from the second from, and stops at each of stops.
	views []View
	from  int64
	stops []int64
	// patience is how many entries a resolver logs before it may be left out, and most how many it may now.
	patience, most int
	log            load.Log
	drawn          population.Resolver
	sheet          sheet
	// before holds the sheet's columns as they were before the behaviour at hand.
	before []column
	// anything says, by a cache's index, whether it is opaque and has no candidates.
	anything map[int]bool
}

// NewTaker returns one for a sample. The player must have no Account.
func NewTaker(player *fastforward.Player, sample Sample) *Taker {
	const entriesInAll = 1 << 24
	t := &Taker{
		player: player, usual: player, grains: sample.grains(player.Scene.Timeline), anything: map[int]bool{},
		patience: entriesInAll / min(max(sample.Resolvers, 1), largest),
	}
	switch {
	case sample.Patient:
		t.patience = math.MaxInt32
	case sample.Closer != 0:
		t.patience *= 2
	}
	t.planStops(sample.Views)
	player.Eager, player.Rough = true, !Everybody(sample.Resolvers)
	t.log.Grown = func(_ int, at int64) {
		if t.isFull() {
			t.player.Shorten(at + 1)
		}
	}
	return t
}

// planStops has each resolver stop at the end of each phase and view, so that no later one bears on how that is told.
func (t *Taker) planStops(views []View) {
	scene := t.player.Scene
	t.views = slices.DeleteFunc(slices.Clone(views), func(v View) bool { return v == View{} })
	span := keyset.Span{From: scene.Shares.FirstLottery(), To: scene.Until}
	if len(t.views) > 0 {
		span = keyset.Span{From: t.views[0].From, To: min(t.views[len(t.views)-1].To, scene.Until)}
	}
	for _, phase := range scene.Phases {
		t.stops = append(t.stops, min(phase.To, span.To))
	}
	for _, v := range t.views {
		t.stops = append(t.stops, min(v.To, span.To))
	}
	slices.Sort(t.stops)
	t.from, t.stops = span.From, slices.Compact(t.stops)
}

// Take returns a shard's sheet, for Tally.
func (t *Taker) Take(shard *population.Shard) ([]byte, error) {
	lottery := t.player.Scene.Shares.Lottery
	t.sheet.reset(len(t.grains))
	sampled := func() bool {
		for k := range t.drawn.Behaviours {
			if t.weigh(&t.drawn.Behaviours[k]).floods > 0 {
				return true
			}
		}
		return false
	}
	for i := range shard.Len() {
		shard.Outline(i, &t.drawn)
		counted := sampled()
		if counted {
			shard.Complete(i, &t.drawn)
		}
		behaviours := len(t.drawn.Behaviours)
		t.sheet.candidates = max(t.sheet.candidates, behaviours)
		t.sheet.opaque = t.sheet.opaque || t.drawn.HasCandidates()
		narrowing, err := t.narrowing()
		if err != nil {
			return nil, err
		}
		t.sheet.narrowing = max(t.sheet.narrowing, narrowing)
		if behaviours == 0 && lottery.Most {
			t.sheet.unknown += resolver.MostOfUnknown(t.drawn.Users)
		}
		for k := 0; k < behaviours && counted; k++ {
			if !lottery.Counts(k, behaviours) {
				continue
			}
			if err := t.follow(&t.drawn.Behaviours[k], k > 0); err != nil {
				return nil, err
			}
		}
	}
	return t.sheet.encode(), nil
}

// A weight is how many resolvers one's tries and floods stand for. Either is zero if they are left out.
// The grain is how many ordinary ones would make as much noise.
type weight struct{ tries, floods, grain int64 }

var purposeSample = draw.NewPurpose("load sample")

// weigh returns that of a behaviour of the resolver at hand. The louder its floods, the denser their sample.
func (t *Taker) weigh(b *population.Behaviour) (w weight) {
	var grain int64
	switch {
	case len(b.Upstreams) > 0:
		grain = slices.Min(t.grains)
	case b.Site != population.None:
		grain = t.grains[b.Site]
	default:
		grain = t.grains[t.player.Scene.HomeOf(t.drawn.Key)]
	}
	loud, lot := loudness(b), t.drawn.Key.For(purposeSample).At(0)
	if lot <= math.MaxUint64/uint64(grain) {
		w.tries = grain
	}
	if finer := max(grain/loud, 1); lot <= math.MaxUint64/uint64(finer) {
		w.floods, w.grain = finer, max(grain, loud)
	}
	return w
}

// loudness returns how many queries a second a behaviour's floods may come to. The margin in most allows for one.
func loudness(b *population.Behaviour) int64 {
	return max(int64((resolver.Loudest(b)+load.PerSecond-1)/load.PerSecond), 1)
}

// follow notes what a behaviour sends. The figures depend on how that is cut into series, and so on which events the
// automaton has. If that lacks room, which depends on who came first, the behaviour is therefore played with another.
func (t *Taker) follow(b *population.Behaviour, doubtful bool) error {
	scene, w := t.player.Scene, t.weigh(b)
	relays, loads, err := resolver.WayToRoot(scene.World, b, scene.Shares.Lottery, scene.Cache)
	if err != nil || !loads || w.floods == 0 {
		return err
	}
	t.player, t.before = t.usual, append(t.before[:0], t.sheet.columns...)
	for isNew := false; ; copy(t.sheet.columns, t.before) {
		err = t.player.Start(t.drawn.Key, b, t.logsFrom(b))
		if err == nil && (isNew || !t.player.Cramped()) {
			err = t.play(b, relays, w, doubtful)
		}
		if err != nil || isNew || !t.player.Cramped() {
			return err
		}
		isNew = t.apart == nil || t.apart == t.player
		if isNew {
			t.apart = t.usual.Apart()
		}
		t.player = t.apart
	}
}

// logsFrom returns a second so early that a behaviour then tells of every try that counts.
func (t *Taker) logsFrom(b *population.Behaviour) int64 {
	return max(t.from-resolver.LongestFetchOf(b), t.player.Scene.Origin)
}

// play takes the player's resolver to the end. Each time that its log has doubled beyond the patience, it has an even
// chance to be left out, and else counts double. That bounds the cost of the restless, and keeps their mean.
func (t *Taker) play(b *population.Behaviour, relays resolver.Relays, w weight, doubtful bool) error {
	scene := t.player.Scene
	from, until := t.logsFrom(b), t.stops[len(t.stops)-1]
	if err := t.player.Run(from); err != nil {
		return err
	}
	for doubled := int64(0); ; doubled++ {
		t.most = t.patience * int(loudness(b)) << max(doubled-1, 0)
		t.log.Open(scene.Shares, from)
		t.player.Connect(&t.log, relays, from)
		if err := t.run(); err != nil {
			return err
		}
		from = min(t.player.Next(), until)
		t.log.Close(from)
		sent := t.log.Sent()
		t.sheet.add(sent, t.views, w, doubtful)
		if from == until {
			return nil
		}
		w = weight{2 * w.tries, 2 * w.floods, 2 * w.grain}
		t.sheet.coarsen(sent, from, w.grain)
		if t.drawn.Key.For(purposeSample).At(1+doubled)%2 == 0 {
			return nil
		}
	}
}

func (t *Taker) isFull() bool { return len(t.log.Tries)+len(t.log.Draws) >= t.most }

// run plays on until the log is full.
func (t *Taker) run() error {
	for _, stop := range t.stops {
		if t.player.Next() >= stop {
			continue
		}
		if err := t.player.Run(stop); err != nil || t.isFull() {
			return err
		}
	}
	return nil
}
