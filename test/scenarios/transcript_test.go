package scenarios_test

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/rogpeppe/go-internal/txtar"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/profile"
	"halvard.example/rollcall/rfc5011"
)

// TestTranscripts plays each section of each file in testdata/anchors. These are the commands:
//
//	> start unbound A B         a first start with these keys; "ds" makes them digests,
//	                            and "stored" the state of an earlier run
//	> 30d probe {Ar,B}/Ar,B     a fetched set and its signers; Ar is A revoked
//	> 30d probe {A}/A expired   the same, with signatures out of date
//	> 30d query {A}/A           a fetch that a client causes
//	> 30d restart
//
// The indented line after a command says how the set is judged, which keys are in
// which state, and when the running timers end. No program can verify the key U.
func TestTranscripts(t *testing.T) {
	eachArchive(t, "testdata/anchors/*.txt", func(t *testing.T, archive *txtar.Archive) {
		for _, story := range archive.Files {
			t.Run(story.Name, func(t *testing.T) {
				want := string(story.Data)
				if diff := cmp.Diff(want, play(t, want)); diff != "" {
					t.Errorf("the transcript differs (-want +got):\n%s", diff)
				}
			})
		}
	})
}

func eachArchive(t *testing.T, pattern string, test func(*testing.T, *txtar.Archive)) {
	t.Helper()
	paths := must.Have(filepath.Glob(pattern))
	if len(paths) == 0 {
		t.Fatalf("nothing matches %s", pattern)
	}
	for _, path := range paths {
		name := strings.TrimSuffix(filepath.Base(path), filepath.Ext(path))
		t.Run(name, func(t *testing.T) { test(t, must.Have(txtar.ParseFile(path))) })
	}
}

func play(t *testing.T, script string) string {
	t.Helper()
	var r resolver
	var transcript strings.Builder
	for line := range strings.Lines(script) {
		if !strings.HasPrefix(line, "  ") {
			transcript.WriteString(line)
		}
		command, ok := strings.CutPrefix(line, "> ")
		if !ok {
			continue
		}
		if words := strings.Fields(command); words[0] == "start" {
			r.start(t, words[1], words[2:])
		} else {
			transcript.WriteString("  " + r.perform(t, must.Have(input.ParseDuration(words[0])),
				words[1], words[2:]) + "\n")
		}
	}
	return transcript.String()
}

// resolver is a trust point with no cache, clock or network around it.
type resolver struct {
	rfc5011.Store
	profile *profile.Profile
}

func (r *resolver) start(t *testing.T, software string, words []string) {
	t.Helper()
	p, ok := profile.Builtin(software)
	if !ok {
		t.Fatalf("no profile %s", software)
	}
	var anchors keyset.Keys
	for _, word := range words {
		if word != "ds" && word != "stored" {
			anchors |= keyNamed(word)
		}
	}
	*r = resolver{profile: p}
	r.Seed(p, ^keyNamed("U"), anchors, slices.Contains(words, "ds"))
	if slices.Contains(words, "stored") {
		r.Resume()
	}
}

func (r *resolver) perform(t *testing.T, now int64, verb string, words []string) string {
	t.Helper()
	if verb == "restart" {
		r.Restart(now)
		return r.describe("restarted", now)
	}
	if verb != "probe" && verb != "query" {
		t.Fatalf("no command %s", verb)
	}
	set, timely := parseSet(words[0]), !slices.Contains(words, "expired")
	if verb == "probe" || r.profile.ClientFetchesAreSeen {
		r.Observe(set, timely, now)
	}
	switch {
	case r.Off:
		return r.describe("insecure", now)
	case timely && r.Verifies(set):
		return r.describe("secure", now)
	}
	return r.describe("bogus", now)
}

func (r *resolver) describe(outcome string, now int64) string {
	if r.Off {
		return outcome + "; trust point deleted"
	}
	parts := []string{outcome}
	add := func(label string, words []string) {
		if len(words) > 0 {
			parts = append(parts, label+" "+strings.Join(words, " "))
		}
	}
	add("valid", keyNames(r.Trusted&^r.Missing))
	add("missing", keyNames(r.Missing))
	add("pending", keyNames(r.Pending))
	add("revoked", keyNames(r.Revoked))
	var timers []string
	for at := r.NextDeadline(now); at != keyset.Never; at = r.NextDeadline(at) {
		timers = append(timers, input.FormatDuration(at))
	}
	add("timers", timers)
	return strings.Join(parts, "; ")
}

// parseSet reads the notation {Ar,B}/Ar,B.
func parseSet(text string) *keyset.KeySet {
	members, signers, _ := strings.Cut(strings.TrimPrefix(text, "{"), "}/")
	isComma := func(r rune) bool { return r == ',' }
	var set keyset.KeySet
	for name := range strings.FieldsFuncSeq(members, isComma) {
		if strings.HasSuffix(name, "r") {
			set.Revoked |= keyNamed(name)
		} else {
			set.Published |= keyNamed(name)
		}
	}
	for name := range strings.FieldsFuncSeq(signers, isComma) {
		set.Signers |= keyNamed(name)
	}
	return &set
}

func keyNamed(name string) keyset.Keys { return 1 << (name[0] - 'A') }

func keyNames(keys keyset.Keys) (names []string) {
	for letter := 'A'; letter <= 'Z'; letter++ {
		if keys&keyNamed(string(letter)) != 0 {
			names = append(names, string(letter))
		}
	}
	return names
}
