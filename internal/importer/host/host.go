// Package host reads what one machine's files say about its resolvers: the
// configuration, the files that it includes, and the state that the program keeps.
//
// Every syntax is parsed into the same tree of settings. Each program has a table of the
// settings that can change a verdict, and a list of those that are known not to. Any other
// setting becomes a doubt, as does whatever could matter and cannot be read, and whatever
// the program would refuse by its grammar. Nothing is executed, and nothing outside the
// given folder is opened.
package host

import (
	"os"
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
	// Version is that of the installed package, or empty.
	Version string
	// Lone is set if a single file came, and not a copy of the machine's.
	Lone bool
	// Configured is set if a configuration came, so that what it leaves out is at its default.
	Configured bool
	// Validation is empty, Permissive or Off.
	Validation string
	// Updates is Automatic, Package or Manual, or empty if the files do not show it.
	Updates string
	// Anchors are the configured keys for the root.
	Anchors []dnskey.Key
	// Fetched is set if a helper wrote a file of its static anchors.
	Fetched bool
	// BuiltIn is set if it also trusts the keys that came with the program, which depend on its version.
	BuiltIn bool
	// State is nil unless the program's own record of its keys was found.
	State *State
	// Untracked, unless empty, is why it may not follow RFC 5011 although it is set to.
	Untracked string
	// NeedsEveryAlgorithm is set if it wants a signature for each algorithm among its anchors.
	NeedsEveryAlgorithm bool

	// EDNS is its buffer, and MaxReply the most that it sends to a client over UDP.
	EDNS, MaxReply int
	// NoTCP holds for its clients as for its own queries.
	NoTCP          bool
	MinTTL, MaxTTL int64

	// Listens are where it takes queries, and Forwarders where it sends them all.
	Listens, Forwarders []Endpoint
	ForwardFirst        bool
	// AssumedPath is set if a part of the way from its users to the root did not come, and is taken to be sound.
	AssumedPath bool
	// DropIns is set if it reads whatever a directory holds, so that nothing would show a file that did not come.
	DropIns bool
	// UnnamedForwarder is set if it may use a forwarder that the files do not name, such as one from DHCP.
	UnnamedForwarder bool
	// Strict is set if it withholds what it cannot validate even from a client that sets the CD bit.
	Strict bool
	// NoSignatures is set if it may give its clients none.
	NoSignatures bool
	// clearsCD is set if its settings keep it from forwarding with the CD bit, whatever its profile says.
	clearsCD bool
	// access is nil unless a whole configuration came.
	access *access

	// Doubts are the reasons why no verdict can rest on the other fields.
	Doubts []string
	// Partial is set if something that was not read may hold further anchors.
	Partial bool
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

// Surroundings is what a host's files cannot show.
type Surroundings struct {
	// At is when a dated anchor must be valid.
	At time.Time
	// Root has the root's servers, or is empty for the public root.
	Root []RootServer
}

// Read returns the resolvers of one machine: the one that clients ask, and then each that the one before forwards to.
// It takes a folder, or a single file with those beside it that it names, unless isForeign says of their paths that
// they belong to another host.
//
// A single file that cannot be understood is an error. In a folder it is a doubt, so that one host does not stop a
// fleet's import.
func Read(name string, in Surroundings, isForeign func(path string) bool) ([]*Resolver, error) {
	info, err := os.Stat(name)
	if err != nil {
		return nil, input.Unreadable(name, err)
	}
	if info.IsDir() {
		return readFolder(name, in)
	}
	resolver, err := readAlone(name, in, isForeign)
	return []*Resolver{resolver}, err
}

// A program knows one resolver's files.
type program struct {
	software string
	// mains are the usual names of its configuration, with their folder where the name alone is too common.
	// Of several in one copy, the first counts.
	mains []string
	// opens, which may be nil, chooses among the mains of a program whose releases open different ones.
	opens func(r *resolverDraft) []string
	// parts are the other files that only this program has.
	parts []string
	// openings begin lines that only its configuration has. They tell only a single file with an unusual name.
	openings []string
	// read follows a configuration and everything that it leads to. The main file has no name if it is missing.
	read func(r *resolverDraft, main source)
}

// programs has first those that stand before another resolver on the same machine.
var programs = []*program{&resolved, &dnsmasq, &unbound, &bind, &knot, &powerDNS}

func (r *resolverDraft) follow(p *program, main source) {
	r.Software, r.main = p.software, main.name
	if strings.TrimSpace(main.text) == "" { // The program would run with its defaults, but a failed copy is likelier.
		r.check(fault.BadInputf("the file is empty").WithFix("copy it again"), main.name, 0)
		return
	}
	r.Configured = true
	p.read(r, main)
	r.checkPaths()
}

// conclude settles what only the whole of the files can.
func (r *resolverDraft) conclude() *Resolver {
	if !r.Configured || r.unusual && r.access != nil && !r.access.stated {
		r.access = nil
	}
	r.Lone = r.folder.isLone()
	r.DropIns = r.folder.globbed || r.Software == resolved.software
	if r.Validation != Off {
		r.Doubts = append(r.Doubts, r.anchorDoubts...)
		if !r.anchored() {
			r.neverSwitchedOn()
		}
	}
	if r.Validation == Off {
		r.forgetAnchors()
		r.Remarks = nil
	}
	return &r.Resolver
}

func (r *resolverDraft) anchored() bool { return len(r.Anchors) > 0 || r.BuiltIn || r.State != nil }

// neverSwitchedOn is for files that lack what validation needs. Only a whole configuration can show that.
func (r *resolverDraft) neverSwitchedOn() {
	switch {
	case len(r.Doubts) > 0:
	case r.unusual:
		r.doubtf("%s does not switch validation on, but by its name it may be only a part of the configuration",
			r.folder.alone)
	default:
		r.Validation = Off
	}
}
