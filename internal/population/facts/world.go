package facts

import (
	"math/bits"
	"slices"
	"sort"
	"strings"

	"halvard.example/rollcall/internal/population/value"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/profile"
)

// OtherKey is how a population names an anchor that matches no key of the plan.
const OtherKey = "other"

// An Outline is all that deriving a row can know of the plan. A row holds for every phase, so a later date in it can
// change an earlier report. The key of every phase therefore covers the whole value.
type Outline struct {
	// Start is the plan's, in seconds since 1970. The other times count from there.
	Start int64
	// Names has those of the plan's keys, and Published when each first is.
	Names     []string
	Published []int64
	// Image has the default anchors, and Other stands for OtherKey.
	Image, Other keyset.Keys
	Signers      []Signers
	// Stolen has the keys that any step compromises.
	Stolen keyset.Keys
	// Revoked has when each stolen key is, by its position. It is keyset.Always if there is no revocation to wait for.
	Revoked map[int]int64 `json:",omitempty"`
	// MaxReply is the most that any site sends over UDP.
	MaxReply int
}

// Signers are the keys that sign the key set from some time on, without those that are revoked.
type Signers struct {
	From int64
	Keys keyset.Keys
}

// OutlineOf sums a timeline up. Its origin makes no difference.
func OutlineOf(t *keyset.Timeline) Outline {
	o := Outline{Start: t.Start.Unix(), Image: t.InitialSigners, Other: t.OtherKey()}
	o.Stolen, o.Revoked = t.Phases[len(t.Phases)-1].Stolen, map[int]int64{}
	for i, key := range t.Keys {
		since := key.PublishedSince
		first := slices.IndexFunc(t.Sets, func(set keyset.KeySet) bool { return set.Published&(1<<i) != 0 })
		if since == keyset.Never && first >= 0 {
			since = t.Sets[first].From
		}
		o.Names, o.Published = append(o.Names, key.Name), append(o.Published, since)
		if o.Stolen&(1<<i) != 0 {
			o.Revoked[i] = revocationOf(t, 1<<i)
		}
	}
	for _, since := range append([]int64{keyset.Always}, slices.Sorted(slices.Values(o.Published))...) {
		if since < 0 {
			o.Signers = append(o.Signers, Signers{since, signersOf(t.AsOf(t.Sets[t.SetAt(-1)], since))})
		}
	}
	for _, set := range t.Sets[t.SetAt(-1)+1:] {
		o.Signers = append(o.Signers, Signers{set.From, signersOf(set)})
	}
	o.Signers = slices.CompactFunc(o.Signers, func(a, b Signers) bool { return a.Keys == b.Keys })
	for i := range t.Sites {
		o.MaxReply = max(o.MaxReply, t.Sites[i].MaxReply)
	}
	// No row can tell any other change, so that leaves the phases their keys.
	if o.MaxReply <= wholeOverIPv6 && FragmentsFrom(t) != keyset.Never {
		o.MaxReply = keyset.MaxReplyBytes
	}
	return o
}

func revocationOf(t *keyset.Timeline, key keyset.Keys) int64 {
	if i := slices.IndexFunc(t.Sets, func(set keyset.KeySet) bool { return set.Revoked&key != 0 }); i >= 0 {
		return max(t.Sets[i].From, 0)
	}
	return keyset.Always
}

// FragmentsFrom returns since when a site may send replies that do not fit a usual packet, or keyset.Never.
func FragmentsFrom(t *keyset.Timeline) int64 {
	for _, layout := range t.Layouts {
		if slices.ContainsFunc(layout.Sites, func(s keyset.Site) bool { return s.MaxReply > wholeOverIPv6 }) {
			return layout.From
		}
	}
	return keyset.Never
}

func signersOf(set keyset.KeySet) keyset.Keys { return (set.Signers | set.BadSigners) &^ set.Revoked }

// A World is what deriving a row needs to know of the plan and the profiles. It is safe for concurrent use.
type World struct {
	// Promises is set if the population has any, so that the dates of settings matter.
	Promises bool
	// BlurredUntil is set if an update may have repeated a registered row, or a fact up to then, and left no trace.
	BlurredUntil *int64

	plan Outline
	// start is the outline's.
	start int64
	// stored has the names of the plan's keys, and OtherKey.
	stored       []string
	profileNamed func(software string) *profile.Profile
	// usual holds how each set of the first few keys is stored, as anchors and as a state. Nearly every look is one.
	usual []struct{ anchors, learned string }
}

// NewWorld takes what finds a profile by its name, and the default by none.
func NewWorld(plan Outline, profileNamed func(software string) *profile.Profile) *World {
	w := &World{plan: plan, start: plan.Start, profileNamed: profileNamed}
	for _, name := range plan.Names {
		w.stored = append(w.stored, value.Name(name))
	}
	w.stored = append(w.stored, value.Name(OtherKey))
	const fewKeys = 3
	for keys := range keyset.Keys(1) << min(len(plan.Names), fewKeys) {
		w.usual = append(w.usual, struct{ anchors, learned string }{w.asAnchors(keys), w.asLearned(keys, 0, 0)})
	}
	return w
}

// Outline returns that which the world was given.
func (w *World) Outline() *Outline { return &w.plan }

// date reads a stored time. It returns noDate for one that is drawn or not given.
func (w *World) date(stored string) int64 {
	switch in := value.CursorAt(stored); value.Op(in.Byte()) {
	case value.OpNumber:
		return w.start + in.Int()
	case value.OpDate:
		return in.Int()
	default:
		return noDate
	}
}

// key looks up a stored name. It returns no key for a draw, or for a name that binding will refuse.
func (w *World) key(stored string) keyset.Keys {
	if i := slices.Index(w.stored, stored); i >= 0 {
		return 1 << i
	}
	name := nameIn(stored)
	if i := value.IndexOf(name, w.plan.Names); i >= 0 {
		return 1 << i
	}
	if strings.EqualFold(name, OtherKey) {
		return w.plan.Other
	}
	return 0
}

// nameIn returns the text of a stored name, or nothing for any other value.
func nameIn(stored string) string {
	if in := value.CursorAt(stored); value.Op(in.Byte()) == value.OpName {
		return in.Text()
	}
	return ""
}

// anchors reads a stored list of them. plain is false if any is drawn.
func (w *World) anchors(stored string) (keys keyset.Keys, plain bool) {
	if stored == "" {
		return w.plan.Image, true
	}
	for i := range w.usual {
		if w.usual[i].anchors == stored {
			return keyset.Keys(i), true
		}
	}
	items, plain := value.Split(make([]string, 0, 8), value.OpList, stored)
	for _, item := range items {
		key := w.key(item)
		keys, plain = keys|key, plain && key != 0
	}
	return keys, plain
}

// A state is what a stored list of learned keys shows.
type state struct {
	accepted, pending keyset.Keys
	// timer is when the last hold-down began, or noDate.
	timer int64
	drawn bool
}

func (w *World) state(stored string) state {
	for i := range w.usual {
		if stored == "" || w.usual[i].learned == stored {
			return state{accepted: keyset.Keys(i), timer: noDate}
		}
	}
	entries, plain := value.Split(make([]string, 0, 8), value.OpList, stored)
	s := state{timer: noDate, drawn: !plain}
	for _, entry := range entries {
		var fields [value.LearnedAsForecast + 1]string
		_, plain := value.Split(fields[:0], value.OpRecord, entry)
		switch key, since := w.key(fields[value.LearnedKey]), fields[value.LearnedPendingSince]; {
		case !plain || key == 0:
			s.drawn = true
		case key&(s.accepted|s.pending) != 0: // Only a key's first entry counts.
		case fields[value.LearnedAsForecast] == yes:
		case given(since) == "":
			s.accepted |= key
		default:
			s.pending, s.timer = s.pending|key, max(s.timer, w.date(since))
		}
	}
	return s
}

// given returns a value of a record, or nothing if that is null.
func given(stored string) string {
	if stored == value.Default {
		return ""
	}
	return stored
}

// eachKey appends the stored item for each of some keys, by its position.
func eachKey(items []string, keys keyset.Keys, item func(i int) string) []string {
	for ; keys != 0; keys &= keys - 1 {
		items = append(items, item(bits.TrailingZeros32(uint32(keys))))
	}
	return items
}

func (w *World) asAnchors(keys keyset.Keys) string {
	if int(keys) < len(w.usual) {
		return w.usual[keys].anchors
	}
	return value.Join(value.OpList, eachKey(make([]string, 0, 8), keys, func(i int) string { return w.stored[i] })...)
}

// asLearned returns a state in which each pending key has been so since some date, or since its publication.
func (w *World) asLearned(accepted, pending keyset.Keys, since int64) string {
	if pending == 0 && int(accepted) < len(w.usual) {
		return w.usual[accepted].learned
	}
	return value.Join(value.OpList, eachKey(make([]string, 0, 8), accepted|pending, func(i int) string {
		if accepted&(1<<i) != 0 {
			return value.Join(value.OpRecord, w.stored[i], "")
		}
		return value.Join(value.OpRecord, w.stored[i],
			value.Number(value.OpDate, max(since, w.start+w.plan.Published[i])))
	})...)
}

// orOther returns some keys or, since an empty state would not say what is trusted, one that the plan lacks.
func (w *World) orOther(keys keyset.Keys) keyset.Keys {
	if keys == 0 {
		return w.plan.Other
	}
	return keys
}

// ofPlan leaves out OtherKey.
func (w *World) ofPlan(keys keyset.Keys) keyset.Keys { return keys &^ w.plan.Other }

// hasNewKey reports whether some keys include one of the plan's that no image has by default.
func (w *World) hasNewKey(keys keyset.Keys) bool {
	return w.ofPlan(keys)&^w.plan.Image != 0
}

// newerThan returns the keys that were published after all of some others, and by a date.
func (w *World) newerThan(held keyset.Keys, by int64) (keys keyset.Keys) {
	newest := keyset.Always
	for i, since := range w.plan.Published {
		if held&(1<<i) != 0 {
			newest = max(newest, since)
		}
	}
	for i, since := range w.plan.Published {
		if since >= newest && since > keyset.Always && since <= by-w.start {
			keys |= 1 << i
		}
	}
	return keys &^ held
}

// verifies reports whether one of some keys signs the key set on a date.
func (w *World) verifies(held keyset.Keys, at int64) bool {
	signers := w.plan.Signers
	later := sort.Search(len(signers), func(i int) bool { return signers[i].From > at-w.start })
	return signers[max(later-1, 0)].Keys&held != 0
}

// anyOutcome reports whether a test holds for some value that a stored mix can give, or else for the value itself.
func anyOutcome(stored string, test func(string) bool) bool {
	if stored == "" || value.Op(stored[0]) != value.OpMix {
		return test(given(stored))
	}
	branches, _ := value.Split(nil, value.OpList, stored[1:])
	return slices.ContainsFunc(branches, func(branch string) bool {
		var fields [2]string
		value.Split(fields[:0], value.OpRecord, branch)
		return anyOutcome(fields[value.BranchValue], test)
	})
}

func mayBe(stored, outcome string) bool {
	return anyOutcome(stored, func(other string) bool { return other == outcome })
}

// signalling reports whether some stored software may send signals, and whether it may send none.
func (w *World) signalling(software string) (sends, silent bool) {
	anyOutcome(software, func(outcome string) bool {
		does := outcome == "" || w.profileNamed(nameIn(outcome)).SendsSignals
		sends, silent = sends || does, silent || !does
		return sends && silent
	})
	return sends, silent
}
