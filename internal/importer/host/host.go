// Package host reads what one machine's files say about its resolver: the
// configuration, the files that it includes, and the state that the program keeps.
//
// Every syntax is parsed into the same tree of settings, and each program has a table of
// the few settings that can change a verdict. Nothing is executed, and nothing outside
// the given folder is opened. Whatever could matter and cannot be read becomes a doubt.
package host

import (
	"os"
	"path"
	"slices"
	"strings"
	"time"

	"halvard.example/rollcall/dnskey"
	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
)

// Resolver is what the files show. A zero field is the program's default.
type Resolver struct {
	// Software is the name of a built-in profile, or empty.
	Software string
	// Validation is empty, Permissive or Off.
	Validation string
	// Updates is Automatic, Package or Manual, or empty if the files do not show it.
	Updates string
	// Anchors are the configured keys for the root.
	Anchors []dnskey.Key
	// BuiltIn is set if it also trusts the keys that came with the program, which depend on its version.
	BuiltIn bool
	// State is nil unless the program's own record of its keys was found.
	State *State
	// NeedsEveryAlgorithm is set if it wants a signature for each algorithm among its anchors.
	NeedsEveryAlgorithm bool

	EDNS   int
	NoTCP  bool
	MaxTTL int64

	// Addresses are where it listens, and Forwarders where it sends every query.
	Addresses, Forwarders []string
	ForwardFirst          bool

	// Doubts are the reasons why no verdict can rest on the other fields.
	Doubts []string
	// Remarks say what was assumed.
	Remarks []string
}

// The values of Validation and Updates, as a population spells them.
const (
	Permissive = "permissive"
	Off        = "off"

	Automatic = "automatic"
	Package   = "package"
	Manual    = "manual"
)

// A program knows one resolver's files.
type program struct {
	software string
	// mains are the usual names of its configuration. Of several in one folder, the first counts.
	mains []string
	// openings begin lines that only its configuration has. See opening.
	openings []string
	// read follows a configuration and everything that it leads to.
	read func(r *reading, main source)
}

var programs = []*program{&unbound, &bind, &knot, &powerDNS, &dnsmasq, &resolved}

// Read reads a folder as one resolver, or a single file with those beside it that it names.
// Dated anchors count if they are valid at the given time.
//
// A single file that cannot be understood is an error. In a folder it is a doubt, so that one host does not stop a fleet's import.
func Read(name string, at time.Time) (*Resolver, error) {
	info, err := os.Stat(name)
	if err != nil {
		return nil, input.Unreadable(name, err)
	}
	r := &reading{at: at}
	if info.IsDir() {
		err = r.readFolder(name)
	} else {
		err = r.readAlone(name)
	}
	if err != nil {
		return nil, err
	}
	r.conclude()
	return &r.Resolver, nil
}

func (r *reading) readAlone(name string) error {
	data, err := input.ReadFile(name, maxFileBytes)
	if err != nil {
		return err
	}
	r.folder = besideFile(name)
	defer r.folder.close()
	main := newSource(r.folder.alone, data)
	if strings.HasPrefix(main.text, bindJournalMark) {
		return fault.BadInputf("this is the journal of BIND's state, not the state").At(name, 0).
			WithFix("run `rndc managed-keys sync`, and give managed-keys.bind")
	}
	if err := dnskey.RefusePrivate(name, data); err != nil {
		return err
	}
	if p := programOf(main); p != nil {
		r.follow(p, main)
	} else {
		r.readAnchorFile(main)
	}
	if r.broken != nil {
		return r.broken.At(name, r.broken.Line)
	}
	return nil
}

func (r *reading) readFolder(name string) (err error) {
	if r.folder, err = openFolder(name); err != nil {
		return err
	}
	defer r.folder.close()
	if r.folder.cutShort != nil {
		r.doubtf("%v", r.folder.cutShort)
	}
	found := r.mainsByName()
	// Most Linux hosts have the files of systemd-resolved, whether or not it serves anybody.
	onlyStub := len(found) == 1 && found[0].program == &resolved
	if len(found) == 0 || onlyStub {
		if others := r.mainsByContent(); len(others) > 0 {
			found = append(others, found...)
		}
	}
	if rest := slices.DeleteFunc(slices.Clone(found), func(m main) bool { return m.program == &resolved }); len(rest) > 0 {
		found = rest
	}
	switch {
	case len(found) == 0:
		r.doubtf("the folder has no configuration or anchor file of a known resolver")
	case len(found) > 1:
		r.doubtf("the folder has both %s and %s, and only one can describe a resolver (for a folder of hosts, use --hosts)",
			found[0].name, found[1].name)
	default:
		file, ok := r.open(found[0].name)
		if ok && found[0].program != nil {
			r.follow(found[0].program, file)
		} else if ok {
			r.readAnchorFile(file)
		}
	}
	return nil
}

func (r *reading) follow(p *program, main source) {
	r.Software = p.software
	if strings.TrimSpace(main.text) == "" { // The program would run with its defaults, but a failed copy is likelier.
		r.check(fault.BadInputf("the file is empty").WithFix("copy it again"), main.name, 0)
		return
	}
	p.read(r, main)
}

// A main is the file to start from. Its program is nil for an anchor file.
type main struct {
	name    string
	program *program
}

func (r *reading) mainsByName() (found []main) {
	for _, p := range programs {
		for _, usual := range p.mains {
			names := r.folder.matching(usual)
			if len(names) == 0 {
				continue
			}
			if strings.Contains(usual, "*") {
				names = names[:1] // The program reads all of these itself.
			}
			for _, name := range names {
				found = append(found, main{name, p})
			}
			break
		}
	}
	return found
}

// mainsByContent returns the configurations under other names or, failing that, the best kind of anchor file.
func (r *reading) mainsByContent() []main {
	var configurations, states, records []main
	for _, name := range r.folder.files {
		file, err := r.folder.read(name)
		if err != nil {
			continue
		}
		switch p := programOf(file); {
		case p == &resolved && len(r.folder.matching(resolved.mains...)) > 0:
		case p != nil:
			configurations = append(configurations, main{name, p})
		case stateFormatOf(file.text) != nil:
			states = append(states, main{name: name})
		case len(r.folder.matching(resolved.mains...)) == 0 && holdsRootKey(file):
			records = append(records, main{name: name})
		}
	}
	if len(states) > 0 && len(configurations) == 1 && isAnchorList(configurations[0].name) {
		return states
	}
	for _, found := range [][]main{configurations, states} {
		if len(found) > 0 {
			return found
		}
	}
	return records
}

// isAnchorList reports whether a file is one that packages install even where the program does not run.
func isAnchorList(name string) bool { return hasName(name, "bind.keys", "trust-anchors.conf") }

var programByOpening = func() map[string]*program {
	byOpening := map[string]*program{}
	for _, p := range programs {
		for _, opening := range p.openings {
			byOpening[opening] = p
		}
	}
	return byOpening
}()

// programOf tells whose configuration a file is, by its name or else by its lines. It is nil for an anchor file.
func programOf(file source) *program {
	if stateFormatOf(file.text) != nil || isUnboundKeyList(file.text) {
		return nil
	}
	for _, p := range programs {
		if hasName(file.name, p.mains...) {
			return p
		}
	}
	for line := range strings.Lines(file.text) {
		if p := programByOpening[opening(line)]; p != nil {
			return p
		}
	}
	return nil
}

// opening returns a line's first word in lower case, with the mark that follows it if any: "server:", "options{", "view".
func opening(line string) string {
	const marks = `:={(."]`
	line = strings.TrimSpace(line)
	end := strings.IndexAny(line, marks+" \t")
	if end < 0 {
		return strings.ToLower(line)
	}
	word, rest := strings.ToLower(line[:end]), strings.TrimSpace(line[end:])
	if strings.IndexByte(marks, rest[0]) >= 0 {
		return word + rest[:1]
	}
	return word
}

// hasName reports whether the last part of a path matches one of the patterns, in any letter case.
func hasName(name string, patterns ...string) bool {
	base := strings.ToLower(path.Base(name))
	return slices.ContainsFunc(patterns, func(pattern string) bool {
		if suffix, wild := strings.CutPrefix(pattern, "*"); wild {
			return strings.HasSuffix(base, suffix)
		}
		return base == pattern
	})
}

// HasUsualName reports whether a file is called what it is on every host, so that its name cannot tell hosts apart.
func HasUsualName(name string) bool {
	return isAnchorList(name) || hasName(name, "root.key", "root.keys", "root.ds", "root.positive", "managed-keys.bind") ||
		!hasName(name, "*.positive") && slices.ContainsFunc(programs, func(p *program) bool { return hasName(name, p.mains...) })
}

// conclude settles what only the whole of the files can.
func (r *reading) conclude() {
	anchored := len(r.Anchors) > 0 || r.BuiltIn || r.State != nil
	if r.Validation != Off {
		r.Doubts = append(r.Doubts, r.anchorDoubts...)
		if !anchored && len(r.Doubts) == 0 {
			r.Validation = Off
		}
	}
	if r.Validation == Off {
		r.Updates, r.Anchors, r.BuiltIn, r.State, r.Remarks = "", nil, false, nil, nil
	}
}
