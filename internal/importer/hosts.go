package importer

import (
	"cmp"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/importer/host"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/report"
)

// A Host is a resolver's id, and the file or folder that describes it.
type Host struct{ ID, Path string }

// HostNamed reads PATH or ID=PATH. Without an id, a resolver is named after its folder,
// or after its file unless that has its usual name.
func HostNamed(argument string) Host {
	info, err := os.Stat(argument)
	if id, path, ok := strings.Cut(argument, "="); ok && id != "" && err != nil {
		return Host{id, path}
	}
	if err == nil && info.IsDir() {
		absolute, _ := filepath.Abs(argument) // It exists, so there is a working directory.
		return Host{filepath.Base(absolute), argument}
	}
	name := filepath.Base(argument)
	if folder := filepath.Base(filepath.Dir(argument)); host.HasUsualName(name) && strings.Trim(folder, "./") != "" {
		return Host{folder, argument}
	}
	return Host{withoutExtension(name), argument}
}

// extensions are those of resolvers' files. Any other ending is part of an address or a host name.
var extensions = strings.Fields(`.anchor .anchors .bind .cfg .conf .config .ds .dnskey .key .keys .lua .mkeys .out
	.positive .state .status .toml .txt .yaml .yml`)

func withoutExtension(name string) string {
	if extension := filepath.Ext(name); slices.Contains(extensions, strings.ToLower(extension)) {
		return cmp.Or(strings.TrimSuffix(name, extension), name)
	}
	return name
}

// HostsIn returns one host for each folder or file in a folder. It passes over hidden ones, and refuses a link.
func HostsIn(folder string) ([]Host, error) {
	entries, err := os.ReadDir(folder)
	if err != nil {
		return nil, input.Unreadable(folder, err)
	}
	var hosts []Host
	for _, entry := range entries {
		switch name, path := entry.Name(), filepath.Join(folder, entry.Name()); {
		case name[0] == '.':
		case entry.IsDir():
			hosts = append(hosts, Host{name, path})
		case entry.Type().IsRegular():
			hosts = append(hosts, Host{withoutExtension(name), path})
		default:
			return nil, fault.BadInputf("this is a link or a device, which may lead outside the folder").At(path, 0).
				WithFix("put a copy of the host's files in its place")
		}
	}
	if len(hosts) == 0 {
		return nil, fault.BadInputf("the folder is empty").At(folder, 0).
			WithFix("put each host's files in a folder of their own in it")
	}
	return hosts, nil
}

// ReadHosts makes a row of each resolver on the hosts, of which there is at least one.
func ReadHosts(hosts []Host, options InventoryOptions) (*Inventory, error) {
	im, err := newInventoryImport(options)
	if err != nil {
		return nil, err
	}
	if err := checkIDs(hosts); err != nil {
		return nil, err
	}
	isHost := pathsOf(hosts)
	chains := make([][]*hostRow, len(hosts))
	err = parallel.Try(len(hosts), func(i int) error {
		dated, err := im.datedBy(im.given(hosts[i].ID))
		if err != nil {
			return err
		}
		in := host.Surroundings{At: cmp.Or(dated.Observed, options.Now), Root: options.Root}
		chain, err := host.Read(hosts[i].Path, in, isHost)
		if err == nil {
			chains[i], err = im.describeChain(hosts[i].ID, chain)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	rows := slices.Concat(chains...)
	im.linkUpstreams(rows)
	for _, row := range rows {
		row.cells["candidates"] = recordList(row.candidates)
		row.writeDefaults()
		im.preferFiles(row)
		im.Rows = append(im.Rows, Row{ID: row.id, Cells: row.cells.complete(row.given)})
		row.cells.sign(row.source().String())
	}
	im.noteRows(rows)
	if err := im.noteOtherKeys(rows); err != nil {
		return nil, err
	}
	return im.finish()
}

// pathsOf returns a test for whether a path is one of the hosts, or lies in one.
func pathsOf(hosts []Host) func(path string) bool {
	paths := make(map[string]bool, len(hosts))
	for _, h := range hosts {
		absolute, _ := filepath.Abs(h.Path) // Without a working directory, the host cannot be read either.
		paths[absolute] = true
	}
	return func(path string) bool {
		path, _ = filepath.Abs(path)
		for !paths[path] && path != filepath.Dir(path) {
			path = filepath.Dir(path)
		}
		return paths[path]
	}
}

func checkIDs(hosts []Host) error {
	paths := make(map[population.Name]string, len(hosts))
	for _, h := range hosts {
		name := population.NameOf(h.ID)
		if other, taken := paths[name]; taken {
			fix := "give it another with ID=FILE"
			if filepath.Dir(other) == filepath.Dir(h.Path) {
				fix += ", or name their folder to read both as one resolver"
			}
			return fault.BadInputf("its id would be %s, like that of %s", input.Quote(h.ID), other).At(h.Path, 0).
				WithFix("%s", fix)
		}
		if err := cmp.Or(checkNotFormula(h.ID), population.CheckID(h.ID)); err != nil {
			return err.At(h.Path, 0).WithFix("give it another id with ID=FILE")
		}
		paths[name] = h.Path
	}
	return nil
}

// noteRows makes one note for all the hosts that have the same thing to say, the commonest first.
func (im *inventoryImport) noteRows(rows []*hostRow) {
	const mostNotes, mostNamed = 20, 3
	var texts []string
	ids := map[string][]string{}
	for _, row := range rows {
		for _, text := range row.notes {
			if ids[text] == nil {
				texts = append(texts, text)
			}
			ids[text] = append(ids[text], row.id)
		}
	}
	slices.SortStableFunc(texts, func(a, b string) int { return cmp.Compare(len(ids[b]), len(ids[a])) })
	for _, text := range display.First(texts, mostNotes) {
		who := strings.Join(display.First(ids[text], mostNamed), ", ")
		if more := len(ids[text]) - mostNamed; more > 0 {
			who += " and " + display.Count(more) + " more"
		}
		im.notef("%s: %s.", who, text)
	}
	if more := len(texts) - mostNotes; more > 0 {
		im.notef("Left out %s. The column %q says why each opaque row is so.",
			display.Plural(more, "rarer note"), noteColumn)
	}
}

// noteOtherKeys lists the keys that the plan lacks. If it has none of the hosts' keys and does not
// give its own, they may be the same.
func (im *inventoryImport) noteOtherKeys(rows []*hostRow) error {
	holders, anyNamed := map[uint16]int{}, false
	for _, row := range rows {
		anyNamed = anyNamed || row.named
		for _, tag := range row.otherTags {
			holders[tag]++
		}
	}
	if len(holders) == 0 {
		return nil
	}
	tags := report.Ranked(holders)
	if !anyNamed &&
		slices.ContainsFunc(im.Plan.Initial.Sign, func(name string) bool { return !im.Plan.Keys[name].Real() }) {
		return im.NoneNamed(tags)
	}
	im.notef("These keys take no part in the rollover, so a resolver with no other fails: %s. "+
		"Use --key TAG=NAME to name one.", listTags(tags))
	return nil
}
