package journal

import (
	"cmp"
	"slices"
	"strings"

	"halvard.example/rollcall/report"
)

// rootChanges tells which looks were held against the same root.
type rootChanges struct {
	// SameRoot lists the amendments whose new plan asks nothing else of the root.
	SameRoot []int `json:"same_root,omitempty"`
}

// noteRoot follows the entry of an amendment.
func (b *runRecord) noteRoot(request Amend) {
	if request.KeepsRoot {
		b.SameRoot = append(slices.Clip(b.SameRoot), len(b.Entries))
	}
}

// A savedLook is a look with the entry that brought it.
type savedLook struct {
	report.Look
	entry *Entry
	// root counts the earlier changes of plan that asked something else of the root.
	root int
}

// looks returns all that a run has saved, in that order.
func (b *runRecord) looks() (looks []savedLook) {
	var root int
	for i := range b.Entries {
		if i > 0 && b.Entries[i].Plan != b.Entries[i-1].Plan && !slices.Contains(b.SameRoot, b.Entries[i].Seq) {
			root++
		}
		for _, look := range b.Entries[i].Watch {
			looks = append(looks, savedLook{look, &b.Entries[i], root})
		}
	}
	return looks
}

func (s savedLook) departs() bool { return len(s.Departures) > 0 }

// isDrill reports whether the look was saved before its time.
func (s savedLook) isDrill() bool { return IsAhead(s.At, s.entry.came()) }

// compare puts the looks that carry on earlier jumps last, in the order of their saving.
func (s savedLook) compare(other savedLook) int {
	turn := func(look savedLook) int { return min(look.Follows, 1) * look.entry.Seq }
	return cmp.Or(
		strings.Compare(s.Site, other.Site), turn(s)-turn(other), s.At.Compare(other.At), s.entry.Seq-other.entry.Seq)
}

// outranks reports whether a look would have found what an older one did, if that were still so.
// One that carries on a list of jumps has. Any other goes by its time. If it was saved first, it must not owe that to
// a fast clock, nor have been held against other inputs.
func (s savedLook) outranks(older savedLook) bool {
	switch {
	case s.Site != older.Site || s.compare(older) <= 0 || s.Follows > 0 && s.entry.Seq < older.entry.Seq:
		return false
	case s.Follows > 0 && older.Jumped != "":
		return true
	case s.At.Before(older.At) || !s.IsAsThorough(older.Look) || s.isDrill() && !older.isDrill():
		return false
	}
	sameUsers := s.Site != "" || s.Jumped != "" || s.entry.Population == older.entry.Population
	sameInputs := s.root == older.root && sameUsers
	wasPast := s.entry.came().After(older.At) && (older.entry.Clock.IsZero() || !s.At.After(older.entry.Clock))
	return s.entry.Seq > older.entry.Seq || sameInputs && (older.isDrill() || wasPast)
}

// unlifted returns the departures that no good news outranks, by subject and time.
func unlifted(looks []savedLook) []savedLook {
	good := slices.DeleteFunc(slices.Clone(looks), savedLook.departs)
	slices.Reverse(good)
	looks = slices.DeleteFunc(slices.Clone(looks), func(look savedLook) bool {
		return !look.departs() || slices.ContainsFunc(good, func(news savedLook) bool { return news.outranks(look) })
	})
	slices.SortFunc(looks, savedLook.compare)
	return looks
}

// standingLooks returns, for each subject, its unlifted departures that no other tells of, or else its latest look.
func standingLooks(looks []savedLook) (standing report.Watch) {
	bySite := map[string][]savedLook{}
	for _, look := range looks {
		bySite[look.Site] = append(bySite[look.Site], look)
	}
	for _, look := range looks {
		if own := bySite[look.Site]; own != nil {
			standing = append(standing, standingAtOne(own)...)
			delete(bySite, look.Site)
		}
	}
	return standing
}

// standingAtOne is standingLooks for one subject. The newest comes first.
func standingAtOne(looks []savedLook) (standing report.Watch) {
	var kept []savedLook
	departures := unlifted(looks)
	for _, look := range slices.Backward(departures) {
		tellsOfIt := func(newer savedLook) bool {
			return newer.DepartsLike(look.Look) || newer.outranks(look) && newer.Departures[0].Shows == ""
		}
		if !slices.ContainsFunc(kept, tellsOfIt) {
			standing, kept = append(standing, lastSavedLike(look, departures)), append(kept, look)
		}
	}
	if standing == nil {
		return report.Watch{slices.MaxFunc(looks, savedLook.compare).Look}
	}
	return standing
}

func lastSavedLike(look savedLook, looks []savedLook) report.Look {
	for _, other := range looks {
		if other.entry.Seq > look.entry.Seq && other.DepartsLike(look.Look) {
			look = other
		}
	}
	return look.Look
}
