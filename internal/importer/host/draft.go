package host

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"halvard.example/rollcall/dnskey"
	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
)

// A setting is one statement of a configuration, in any syntax.
type setting struct {
	// name is in lower case, unless the program tells the cases apart.
	name  string
	args  []string
	block []setting
	// spelling, unless nil, is the value as it was written, with the marks that args lacks.
	spelling []string
	// overrides is set for YAML's !override, which replaces what earlier files gave, and adds for PowerDNS's "+=".
	overrides, adds bool
	// isMap is set for a YAML map, and inList for one of a list of them.
	isMap, inList bool
	// quoted is set if BIND's first word was in quotes. A statement of BIND's may have several blocks, and opener is
	// the length that its spelling had once the block with this setting was open.
	quoted bool
	opener int

	file string
	line int
}

// arg returns the i-th argument, or "".
func (s setting) arg(i int) string {
	if i < len(s.args) {
		return s.args[i]
	}
	return ""
}

// is reports whether the first argument is one of the words, in any letter case.
func (s setting) is(words ...string) bool { return slices.Contains(words, strings.ToLower(s.arg(0))) }

// child returns the last setting of that name in the block, or an empty one.
func (s setting) child(name string) setting {
	for _, child := range slices.Backward(s.block) {
		if child.name == name {
			return child
		}
	}
	return setting{file: s.file, line: s.line}
}

// A table says what each setting that matters does. A name with dots reaches into blocks.
type table map[string]func(setting)

func (t table) apply(prefix string, settings []setting) {
	for _, s := range settings {
		if do, ok := t[prefix+s.name]; ok {
			do(s)
		} else if len(s.block) > 0 {
			t.apply(prefix+s.name+".", s.block)
		}
	}
}

// ignore is the entry of a setting that is read elsewhere.
func ignore(setting) {}

// A parser turns a file into settings.
type parser func(source) ([]setting, error)

// resolverDraft is a Resolver in the making. Its methods that take a setting are the entries of the tables.
type resolverDraft struct {
	Resolver
	folder *folder
	Surroundings
	// anchorDoubts do not count if validation turns out to be off.
	anchorDoubts []string
	// listed holds each key in every form in which it was given.
	listed []dnskey.Entry
	// broken is the first fault in a file that was given alone.
	broken *fault.Error
	// including holds the files whose includes are being read.
	including []string
	// main is the configuration's first file. Relative paths lie beside it, unless it names a directory.
	main, directory string
	// jail is the directory that the program takes for the root of the file system, if any.
	jail string
	// These bear on its way to the key set.
	hints          setting
	obstacles      []obstacle
	noIPv4, noIPv6 bool
	// sendsFrom holds its addresses for queries to the root, or is nil for any.
	sendsFrom    []string
	pathsChecked bool
	// unusual is set for a single file whose name does not show that it is the main one.
	unusual bool
	// servesNobody is set for a program whose DNS is switched off, and idle for one that nobody has set to validate.
	servesNobody, idle bool
}

// maxDoubts keeps a file of nonsense from filling memory with complaints.
const maxDoubts = 8

func note(list *[]string, format string, args ...any) {
	if len(*list) >= maxDoubts {
		return
	}
	if text := fmt.Sprintf(format, args...); !slices.Contains(*list, text) {
		*list = append(*list, text)
	}
}

func (r *resolverDraft) doubtf(format string, args ...any) { note(&r.Doubts, format, args...) }

// missf doubts what could not be read, and so may hold further anchors.
func (r *resolverDraft) missf(format string, args ...any) {
	r.Partial = true
	r.doubtf(format, args...)
}
func (r *resolverDraft) remark(text string) { note(&r.Remarks, "%s", text) }

// unmodelled is for a setting that changes a verdict in a way that a row cannot describe.
func (r *resolverDraft) unmodelled(s setting) {
	r.doubtf("%s sets %s, which a row cannot describe", s.file, s.name)
}

// otherRoot is for a setting that sends every query to authoritative servers of its own choice.
func (r *resolverDraft) otherRoot(s setting) {
	r.doubtf("%s takes the root zone from its %s, which a row cannot describe", s.file, s.name)
}

// check records a fault in a file, at the given line unless that is 0. It reports whether there was none.
func (r *resolverDraft) check(err error, file string, line int) bool {
	if err == nil {
		return true
	}
	cause := fault.From(err)
	if line == 0 {
		line = cause.Line
	}
	if r.broken == nil && file == r.folder.alone {
		r.broken = cause.At(file, line)
	}
	r.missf("%v", fault.BadInputf("%s", cause.Message).At(file, line))
	return false
}

func (r *resolverDraft) badValue(s setting) {
	r.check(fault.BadInputf("%s is not a value of %s", input.Quote(s.arg(0)), s.name).
		WithFix("copy the file that the resolver runs with"), s.file, s.line)
}

func (r *resolverDraft) open(name string) (source, bool) {
	file, err := r.folder.read(name)
	if err != nil {
		r.missf("%s cannot be read: %v", name, err)
	}
	return file, err == nil
}

// openAll opens the folder's files with one of the given names.
func (r *resolverDraft) openAll(patterns ...string) (files []source) {
	for _, name := range r.folder.matching(patterns...) {
		if file, ok := r.open(name); ok {
			files = append(files, file)
		}
	}
	return files
}

func (r *resolverDraft) parse(file source, parse parser) []setting {
	r.folder.noteOddWords(file, anyConfiguration)
	settings, err := parse(file)
	if !r.check(err, file.name, 0) {
		return nil
	}
	return settings
}

// include calls read with the file that a setting names.
func (r *resolverDraft) include(s setting, name string, read func(source)) {
	r.includeAll(s, name, noWildcards, read)
}

// includeAll calls read with each file that matches a pattern.
func (r *resolverDraft) includeAll(s setting, pattern string, kind wildcards, read func(source)) {
	r.eachFile(s, pattern, kind, &r.Doubts, read)
}

// anchorFiles is includeAll for files that hold only anchors.
func (r *resolverDraft) anchorFiles(s setting, kind wildcards, read func(source)) {
	r.eachFile(s, s.arg(0), kind, &r.anchorDoubts, func(file source) {
		r.checkAnchorFile(file)
		read(file)
	})
}

func (r *resolverDraft) setDirectory(s setting) { r.directory = withSlashes(s.arg(0)) }

func (r *resolverDraft) eachFile(s setting, pattern string, kind wildcards, doubts *[]string, read func(source)) {
	r.folder.opened++
	if r.folder.opened > maxOpened { // A search costs about as much as opening a file.
		r.missf("it is over the limit of %d files", maxOpened)
		return
	}
	names, ok := r.folder.expand(r.main, r.onHost(pattern), kind)
	if !ok {
		r.Partial = true
		note(doubts, "%s names %s, which is not among the host's files", s.file, input.Quote(pattern))
		return
	}
	r.including = append(r.including, s.file)
	for _, name := range names {
		if slices.Contains(r.including, name) {
			r.doubtf("%s includes itself", name)
		} else if file, ok := r.open(name); ok {
			read(file)
		}
	}
	r.including = r.including[:len(r.including)-1]
}

func (s setting) isOn() bool  { return s.is("yes", "true", "on", "1", "y", "t") }
func (s setting) isOff() bool { return s.is("no", "false", "off", "0", "n", "f") }

func (r *resolverDraft) flag(s setting) bool {
	if !s.isOn() && !s.isOff() {
		r.badValue(s)
	}
	return s.isOn()
}

func (r *resolverDraft) setEDNS(s setting)     { r.EDNS = r.packetSize(s) }
func (r *resolverDraft) setMaxReply(s setting) { r.MaxReply = r.packetSize(s) }
func (r *resolverDraft) setMaxTTL(s setting)   { r.MaxTTL = max(r.seconds(s), 1) }
func (r *resolverDraft) setMinTTL(s setting)   { r.MinTTL = r.seconds(s) }
func (r *resolverDraft) setHints(s setting)    { r.hints = s }

// packetSize takes bytes, or Knot's "1232B" and "4K".
func (r *resolverDraft) packetSize(s setting) int {
	digits, kilo := strings.CutSuffix(strings.TrimSuffix(strings.ToUpper(s.arg(0)), "B"), "K")
	size, err := strconv.ParseUint(digits, 10, 32)
	if err != nil {
		r.badValue(s)
		return 0
	}
	if kilo {
		size <<= 10
	}
	return int(min(max(size, 512), math.MaxUint16))
}

// seconds takes a number, a duration with units, or BIND's "P1D" and "PT12H".
func (r *resolverDraft) seconds(s setting) int64 {
	text := strings.ToLower(s.arg(0))
	if period, iso := strings.CutPrefix(text, "p"); iso {
		days, clock, _ := strings.Cut(period, "t")
		text = strings.ReplaceAll(days, "m", " months ") + clock // Months vary, and are refused.
	}
	if _, err := strconv.ParseUint(text, 10, 32); err == nil {
		text += "s"
	}
	seconds, err := input.ParseDuration(text)
	if err != nil || seconds < 0 {
		r.badValue(s)
		return 0
	}
	return seconds
}

// disableAlgorithms doubts a resolver that has switched off an algorithm which the root may use.
func (r *resolverDraft) disableAlgorithms(s setting, names []string) {
	const oldestInUse = 8 // RSASHA256
	for _, name := range names {
		if number, err := dnskey.ParseAlgorithm(name); err == nil && number >= oldestInUse {
			r.unmodelled(s)
		}
	}
}

// splitList cuts a value at commas, semicolons and spaces.
func splitList(text string) []string {
	return strings.FieldsFunc(text, func(r rune) bool { return r == ',' || r == ';' || r <= ' ' })
}
