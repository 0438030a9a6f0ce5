package host

import (
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/miekg/dns"

	"halvard.example/rollcall/dnskey"
	"halvard.example/rollcall/internal/base/fault"
)

// scan reads the root's keys from records or XML. A line of 0 means that text is the whole file.
func (r *resolverDraft) scan(text, file string, line int) (keys []dnskey.Key) {
	r.folder.scans++
	if r.folder.scans > maxScans {
		r.doubtf("it is over the limit of %d anchors or anchor files", maxScans)
		return nil
	}
	contents, err := dnskey.Scan("", []byte(text))
	r.check(err, file, line)
	r.checkSpelling(text, file)
	if len(contents.Entries) > 0 {
		r.checkSpaces(text, file)
	}
	r.listed = append(r.listed, contents.Listed...)
	for _, entry := range contents.Entries {
		if !entry.Revoked && entry.ValidAt(r.At) {
			keys = append(keys, entry.Key)
		}
	}
	if len(keys) == 0 && len(contents.Unsupported) > 0 {
		r.remark("an anchor with an algorithm or digest type that is not supported was left out")
	}
	return keys
}

// trust adds configured anchors.
func (r *resolverDraft) trust(keys []dnskey.Key, updates string) {
	const mostAnchors = 256
	if len(keys) == 0 {
		return
	}
	r.setUpdates(updates)
	for _, key := range keys {
		// Digests of two types may have one tag and yet be of different keys.
		same := func(other dnskey.Key) bool {
			return key.Same(other) && (key.PublicKey+other.PublicKey != "" || key.Digest == other.Digest)
		}
		switch i := slices.IndexFunc(r.Anchors, same); {
		case len(r.Anchors) == mostAnchors:
			r.doubtf("it is over the limit of %d anchors", mostAnchors)
			return
		case i < 0:
			r.Anchors = append(r.Anchors, key)
		case key.PublicKey != "":
			r.Anchors[i] = key
		}
	}
}

// preferDigests takes each anchor whose digest is of a type below the given one by a stronger digest, or leaves it out.
func (r *resolverDraft) preferDigests(least uint8) {
	var kept []dnskey.Key
	for _, key := range r.Anchors {
		i := slices.IndexFunc(r.listed, func(e dnskey.Entry) bool { return e.Same(key) && e.Digest.Type >= least })
		switch {
		case key.PublicKey != "" || key.Digest.Type >= least:
			kept = append(kept, key)
		case i >= 0:
			kept = append(kept, r.listed[i].Key)
		default:
			r.remark("the anchor " + strconv.Itoa(int(key.Tag())) +
				" was left out, because the program uses only the stronger type of digest that another has")
		}
	}
	r.Anchors = kept
}

// passOverSHA1 does so beside a stronger digest (RFC 4509 section 3), or a whole key, which is kept as one.
func (r *resolverDraft) passOverSHA1() {
	stronger := func(e dnskey.Entry) bool { return e.PublicKey != "" || e.Digest.Type > dns.SHA1 }
	if slices.ContainsFunc(r.listed, stronger) {
		r.preferDigests(dns.SHA256)
	}
}

func (r *resolverDraft) setUpdates(updates string) {
	if r.Updates != "" && (r.Updates == Automatic) != (updates == Automatic) {
		note(&r.anchorDoubts, "it has both static and tracked anchors for the root, which most versions refuse")
	}
	r.Updates = updates
}

// forgetAnchors is for a statement that replaces all that came before.
func (r *resolverDraft) forgetAnchors() {
	r.Anchors, r.BuiltIn = nil, false
	r.Updates, r.State = "", nil
	r.anchorDoubts = nil
}

// trustRecord adds a static anchor that a setting spells out.
func (r *resolverDraft) trustRecord(s setting, record string) {
	r.trust(r.scan(record, s.file, s.line), Manual)
}

// trustFile adds the static anchors in the file that a setting names.
func (r *resolverDraft) trustFile(s setting) {
	r.anchorFiles(s, noWildcards, func(file source) { r.trustStatic(s, file, r.scan(file.text, file.name, 0)) })
}

// trustStatic adds some keys of such a file, which the program only reads.
func (r *resolverDraft) trustStatic(s setting, file source, keys []dnskey.Key) {
	r.trust(keys, staticUpdates(s.arg(0)))
	r.Fetched = r.Fetched || unboundState.matches(file.text)
}

func staticUpdates(onHost string) string {
	if strings.HasPrefix(onHost, "/usr/") {
		return Package
	}
	return Manual
}

// track reads a file that the program keeps up to date, which holds plain records until its first probe.
func (r *resolverDraft) track(file source) {
	if format := stateFormatOf(file.text); format != nil {
		r.useStates(format.read(r, file))
	} else {
		r.trust(r.scan(file.text, file.name, 0), Automatic)
	}
}

// readAnchorFile reads a file that comes without its configuration.
func (r *resolverDraft) readAnchorFile(file source) {
	r.UnnamedForwarder = true
	switch format := stateFormatOf(file.text); {
	case format != nil:
		r.Software = format.software
		r.useStates(format.read(r, file))
	case isUnboundKeyList(file.text):
		r.Software = unbound.software
		r.readKeyList(file, "")
	case !mentionsKeyRecords(file.text):
		r.check(fault.BadInputf("this is not a configuration or anchor file of a known resolver").
			WithFix("give it its usual name, or see `rollcall import state --help`"), file.name, 0)
	default:
		contents, err := dnskey.Scan("", []byte(file.text))
		if err == nil {
			_, err = contents.Usable("")
		}
		if r.check(err, file.name, 0) {
			r.trust(r.scan(file.text, file.name, 0), "")
		}
	}
	if r.State == nil && len(r.Anchors) == 0 {
		r.doubtf("%s has no key for the root, so it may not validate, or may have a key in its configuration",
			file.name)
	}
}

func mentionsKeyRecords(text string) bool {
	return dnskey.IsXML([]byte(text)) || slices.ContainsFunc(strings.Fields(text), func(word string) bool {
		return strings.EqualFold(word, "DS") || strings.EqualFold(word, "DNSKEY")
	})
}

// State is a program's record of the keys that it tracks.
type State struct {
	// view is the name of the view of BIND that it belongs to, if the file says so.
	view string
	// Keys leaves out the revoked and removed ones.
	Keys []HeldKey
	// Each time is zero if the file does not give it.
	LastProbe, LastSuccess, NextProbe time.Time
	// Failing is set if the last probe brought no set that it could verify.
	Failing bool
}

// plausible reports whether every timer is about within the 32 bits that the programs keep it in.
func (s *State) plausible() bool {
	times := []time.Time{s.LastProbe, s.LastSuccess, s.NextProbe}
	for _, key := range s.Keys {
		times = append(times, key.Since)
	}
	return !slices.ContainsFunc(times, func(t time.Time) bool {
		return !t.IsZero() && (t.Year() < 1969 || t.Year() > 2106)
	})
}

// HeldKey is a trusted or pending key. BIND's status shows only its tag and algorithm, so it need not be Real.
type HeldKey struct {
	dnskey.Key
	// Since is when it was first seen if it is Pending, and otherwise when it became trusted, or zero.
	Since   time.Time
	Pending bool
	// SeenOnce is set for a pending key that the program will not trust unless it sees it again.
	SeenOnce bool
	// Unconfirmed is set if the file calls a key trusted as soon as its timer has run out, although the program takes
	// it only from a set that it verifies after that, or at its next start.
	Unconfirmed bool
}

// A stateFormat is the way in which one program writes its State. A file has one for each view with a key for the root.
type stateFormat struct {
	software string
	matches  func(text string) bool
	read     func(r *resolverDraft, file source) []*State
}

func stateFormatOf(text string) *stateFormat {
	for _, format := range []*stateFormat{&unboundState, &knotState, &bindState, &bindStatus} {
		if format.matches(text) {
			return format
		}
	}
	return nil
}

// useStates takes the state that all of a resolver's views share, with the worst of their timers.
func (r *resolverDraft) useStates(states []*State) {
	standing := func(s *State) (tags []int) {
		for _, key := range s.Keys {
			tags = append(tags, int(key.Tag()))
			if key.Pending {
				tags[len(tags)-1] -= 1 << 16
			}
		}
		return slices.Sorted(slices.Values(tags))
	}
	for _, state := range states {
		switch {
		case !state.plausible():
			note(&r.anchorDoubts, "its state has a timer that is not between 1969 and 2106")
		case r.State == nil:
			r.setUpdates(Automatic)
			r.State = state
		case !slices.Equal(standing(state), standing(r.State)):
			note(&r.anchorDoubts, "its state files or views disagree about the root's keys")
		default:
			r.State.takeWorst(state)
		}
	}
}

// takeWorst takes the earlier probe and the later hold-downs of two states that have the same keys.
func (s *State) takeWorst(other *State) {
	if other.NextProbe.Before(s.NextProbe) {
		s.NextProbe = other.NextProbe
	}
	for i, key := range s.Keys {
		for _, theirs := range other.Keys {
			if theirs.Tag() == key.Tag() && theirs.Since.After(s.Keys[i].Since) {
				s.Keys[i].Since = theirs.Since
			}
		}
	}
}

// hold adds the key in one record of a state file, with what else the file says of it.
func (r *resolverDraft) hold(state *State, record, file string, line int, held HeldKey) {
	for _, held.Key = range r.scan(record, file, line) {
		state.Keys = append(state.Keys, held)
	}
}

// numberAfter returns the digits that follow a label, or -1.
func numberAfter(text, label string) int64 {
	const mostDigits = 11
	_, rest, _ := strings.Cut(text, label)
	rest = strings.TrimLeft(rest, " ")
	digits := rest[:len(rest)-len(strings.TrimLeft(rest, "0123456789"))]
	if digits == "" || len(digits) > mostDigits {
		return -1
	}
	number, _ := strconv.ParseInt(digits, 10, 64)
	return number
}

// timeAfter returns the Unix time that follows a label, or the zero time.
func timeAfter(text, label string) time.Time {
	if seconds := numberAfter(text, label); seconds >= 0 {
		return time.Unix(seconds, 0)
	}
	return time.Time{}
}
