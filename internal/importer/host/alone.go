package host

import (
	"path"
	"strings"

	"halvard.example/rollcall/dnskey"
	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
)

// readAlone reads a file that the user named. It is often named after its host, so its lines may have to tell its kind.
func readAlone(name string, in Surroundings, isForeign func(string) bool) (*Resolver, error) {
	data, err := input.ReadFile(name, maxFileBytes)
	if err != nil {
		return nil, err
	}
	r := &resolverDraft{Surroundings: in, folder: besideFile(name, isForeign)}
	defer r.folder.close()
	main := newSource(r.folder.alone, data)
	if strings.HasPrefix(main.text, bindJournalMark) {
		return nil, fault.BadInputf("this is the journal of BIND's state, not the state").At(name, 0).
			WithFix("run `rndc managed-keys sync`, and give managed-keys.bind")
	}
	if err := dnskey.RefusePrivate(name, data); err != nil {
		return nil, err
	}
	switch p := programOf(main); {
	case r.noteUnread(main.name):
	case p == nil:
		r.readAnchorFile(main)
	default:
		r.unusual = !hasName(main.name, p.mains...) && (p != &unbound || !hasName(main.name, "service.conf"))
		r.follow(p, main)
		if hasName(main.name, "named.conf.*") {
			r.onlyPart(main.name, "named.conf")
		}
	}
	if r.broken != nil {
		return nil, r.broken.At(name, r.broken.Line)
	}
	resolver := r.conclude()
	resolver.closeToOthers()
	return resolver, nil
}

var programByOpening = func() map[string]*program {
	byOpening := map[string]*program{}
	for _, p := range programs {
		for _, opening := range p.openings {
			byOpening[opening] = p
		}
	}
	return byOpening
}()

// programOf tells whose configuration a single file is, by its name or else by its lines. It is nil for an anchor file.
func programOf(file source) *program {
	if stateFormatOf(file.text) != nil || isUnboundKeyList(file.text) {
		return nil
	}
	for _, p := range programs {
		if hasName(file.name, p.mains...) || hasName(file.name, p.parts...) {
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

// opening returns a line's first word in lower case, with the mark that follows it if any: "server:", "options{".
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

// HasUsualName reports whether a file is called what it is on every host, so that its name cannot tell hosts apart.
func HasUsualName(name string) bool {
	for _, p := range programs {
		if hasName(path.Base(name), p.mains...) {
			return true
		}
	}
	return hasName(name, "named.conf.options", "bind.keys", "trust-anchors.conf", "service.conf",
		"root.key", "root.keys", "root.ds", "root.positive", "managed-keys.bind")
}
