package population

import (
	"maps"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/population/inventory"
	"halvard.example/rollcall/internal/population/value"
	"halvard.example/rollcall/profile"
)

const defaultSoftware = "rfc5011"

// writtenGroup is a generated group with its place in a file.
type writtenGroup struct {
	Group
	file   string
	line   int
	fields [value.FieldCount]value.Node
}

// writtenProfile is a custom profile with its place in a file.
type writtenProfile struct {
	CustomProfile
	file string
	line int
}

// readGroups reads a YAML or JSON file of groups, profiles and promises.
func (r *reader) readGroups(file string, data []byte) error {
	doc := input.Load(file, data)
	top := doc.Root().Fields("groups", "profiles", "mends", "inventories", "include")
	for _, entry := range top.Get("profiles").Entries() {
		r.readProfile(entry)
	}
	for _, v := range top.Get("groups").List() {
		g := r.readGroup(v)
		if err := doc.Err(); err != nil {
			return err
		}
		if err := g.encode(r.encoder); err != nil {
			return err
		}
		r.groups[g.Name] = g
	}
	for _, v := range top.Get("mends").List() {
		r.readPromise(v)
	}
	for _, v := range top.Get("inventories").List() {
		if !inventory.IsNamed(v.Text()) {
			v.Failf("%s is not an inventory", input.Quote(v.Text())).
				WithFix("name a CSV or JSON Lines file, or list a file of groups under include")
		}
		r.include(v)
	}
	for _, v := range top.Get("include").List() {
		r.include(v)
	}
	return doc.Err()
}

var groupFieldNames = append([]string{"name", "count"}, Fields()...)

func (r *reader) readGroup(v input.Value) *writtenGroup {
	fields := v.Fields(groupFieldNames...)
	name, count := fields.Need("name"), fields.Need("count")
	g := &writtenGroup{Group: Group{Name: name.Text(), Count: int(count.Int())}, file: v.File(), line: v.Line()}
	if err := inventory.CheckName(g.Name); err != nil {
		name.Check(err)
	}
	if other := r.groups[g.Name]; other != nil {
		name.Failf("there is already a group %s", input.Quote(g.Name)).
			WithFix("rename this one or the one %s", whereWritten(other.file, other.line))
	}
	if g.Count < 0 {
		count.Failf("%d is negative", g.Count).WithFix("give the number of resolvers")
	}
	r.generated += g.Count
	if g.Count > MaxResolvers || r.generated > MaxResolvers {
		count.Check(inventory.TooManyResolvers())
	}
	for f, fieldName := range value.FieldNames {
		if value.OnlyInRows&(1<<f) == 0 {
			g.fields[f] = value.FromYAML(fields.Get(fieldName))
		}
	}
	return g
}

func (g *writtenGroup) encode(e *value.Encoder) error {
	e.Out = nil
	for f := range g.fields {
		if err := e.Cell(f, &g.fields[f]); err != nil {
			return err.At(g.file, err.Line)
		}
	}
	g.Fields = e.Out
	return nil
}

func (r *reader) readProfile(entry input.Entry) {
	p := &writtenProfile{
		CustomProfile{Name: entry.Name, Settings: map[string]string{}}, entry.Key.File(), entry.Key.Line(),
	}
	if _, taken := input.Match(p.Name, profile.Names()); taken {
		entry.Key.Failf("%s is built in", input.Quote(p.Name)).
			WithFix("choose another name, and give this one as its base")
	}
	known := append([]string{"base"}, settingNames()...)
	fields := entry.Value.Fields(known...)
	p.Base = defaultSoftware
	if base := fields.Get("base"); base.Present() {
		r.inherit(p, base)
	}
	for _, name := range known[1:] {
		if v := fields.Get(name); v.Present() {
			p.set(name, v)
		}
	}
	if other := r.profiles[p.Name]; other != nil && (other.Base != p.Base || !maps.Equal(other.Settings, p.Settings)) {
		entry.Key.Failf("there is already another profile %s", input.Quote(p.Name)).
			WithFix("rename this one or the one %s", whereWritten(other.file, other.line))
	}
	r.profiles[p.Name] = p
}

// inherit starts p from a built-in profile, or from a custom one above it in the same file.
func (r *reader) inherit(p *writtenProfile, base input.Value) {
	if custom := r.profiles[base.Text()]; custom != nil && custom.file == p.file {
		p.Base, p.Settings = custom.Base, maps.Clone(custom.Settings)
		return
	}
	p.Base = base.OneOf(profile.Names()...)
}

// set adds one setting and tries it at once, so that an error has its line.
func (p *writtenProfile) set(name string, v input.Value) {
	var words []string
	for _, item := range v.List() {
		words = append(words, item.Text())
	}
	p.Settings[name] = strings.Join(words, " ")
	if _, err := p.deriveWith(map[string]string{name: p.Settings[name]}); err != nil {
		cause := fault.From(err)
		v.Failf("%s", strings.TrimPrefix(cause.Message, name+": ")).WithFix("%s", cause.Fix)
	}
}

// minutes matches the unit m. Stored settings may have it where a file no longer may, as in "3M".
var minutes = regexp.MustCompile(`(?i)([0-9.] *)m([^a-z]|$)`)

func (c CustomProfile) derive() (*profile.Profile, error) {
	settings := map[string]string{}
	for name, text := range c.Settings {
		settings[name] = minutes.ReplaceAllString(text, "${1}min$2")
	}
	return c.deriveWith(settings)
}

func (c CustomProfile) deriveWith(settings map[string]string) (*profile.Profile, error) {
	base, ok := profile.Builtin(c.Base)
	if !ok {
		return nil, input.Unknown("base", c.Base, profile.Names())
	}
	return profile.Derive(c.Name, base, settings)
}

func settingNames() (names []string) {
	for _, setting := range profile.Settings() {
		names = append(names, setting.Name)
	}
	return names
}

// include queues a file that the file being read names, unless it is among the sources already.
// Only a file on the disk can bring in another, since one in memory may have come over a network.
func (r *reader) include(v input.Value) {
	name := filepath.Join(filepath.Dir(v.File()), v.Text())
	absolute := func(path string) string {
		path, _ = filepath.Abs(path) // Without a working folder no relative path can be read either.
		return path
	}
	switch {
	case !filepath.IsLocal(v.Text()):
		v.Failf("%s is not in or below this file's folder", input.Quote(v.Text())).
			WithFix("move it there, or give it with --population")
	case slices.ContainsFunc(r.sources, func(s Source) bool { return absolute(s.Name) == absolute(name) }):
	case r.sources[len(r.files)-1].Data != nil:
		v.Failf("a file that is sent cannot name another").WithFix("combine them with `rollcall rehearse`")
	default:
		r.sources = append(r.sources, Source{Name: name})
	}
}
