package importer

import (
	"cmp"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"halvard.example/rollcall/dnskey"
	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
)

// anchorFile is what one resolver's file says about the root's keys.
type anchorFile struct {
	software string
	// updates is empty if the file does not show it.
	updates string
	// stored is set for state that the program writes, as opposed to configuration.
	stored bool
	// saved is about when the program last wrote it, if the file says.
	saved time.Time
	// keys leaves out the revoked and removed ones.
	keys []heldKey
	// blank is set if it says nothing at all about the root.
	blank bool
}

type heldKey struct {
	dnskey.Key
	// pendingSince is zero for a trusted key.
	pendingSince time.Time
}

// holdDown turns the end of a timer, which BIND and Knot store, into the first sighting.
const holdDown = 30 * 24 * time.Hour

// eitherWay is the candidates of a resolver that may follow RFC 5011 or be stuck.
const eitherWay = "[{updates: automatic}, {updates: manual}]"

// ReadStates makes one row of each resolver's anchor file. An argument is FILE or ID=FILE.
func ReadStates(arguments []string, options InventoryOptions) (*Inventory, error) {
	im, err := newInventoryImport(options)
	if err != nil {
		return nil, err
	}
	paths := map[string]string{}
	for _, argument := range arguments {
		id, path := splitArgument(argument)
		if other, taken := paths[id]; taken {
			return nil, fault.BadInputf("its id would be %s, like that of %s", input.Quote(id), other).At(path, 0).
				WithFix("give it another with ID=FILE")
		}
		if err := checkNotFormula(id); err != nil {
			return nil, err.At(path, 0).WithFix("give it another id with ID=FILE")
		}
		paths[id] = path
		file, err := readAnchorFile(path)
		if err != nil {
			return nil, err
		}
		im.add(im.stateRow(id, file))
	}
	return im.finish()
}

var stockNames = []string{
	"root.key", "root.keys", "root.ds", "managed-keys.bind", "bind.keys", "named.conf", "trust-anchors.conf", "dnsmasq.conf",
}

// splitArgument names a resolver after its file or, if the file has its usual name, after its folder.
func splitArgument(argument string) (id, path string) {
	if id, path, ok := strings.Cut(argument, "="); ok && id != "" {
		if _, err := os.Stat(argument); err != nil {
			return id, path
		}
	}
	name := filepath.Base(argument)
	folder := filepath.Base(filepath.Dir(argument))
	if slices.Contains(stockNames, strings.ToLower(name)) && strings.Trim(folder, "./") != "" {
		return folder, argument
	}
	return cmp.Or(strings.TrimSuffix(name, filepath.Ext(name)), name), argument
}

var lineBreaks = strings.NewReplacer("\r\n", "\n", "\r", "\n")

func readAnchorFile(path string) (*anchorFile, error) {
	const limit = 1 << 20
	data, err := input.ReadFile(path, limit)
	if err != nil {
		return nil, err
	}
	if err := dnskey.RefusePrivate(path, data); err != nil {
		return nil, err
	}
	file, err := parseAnchorFile(lineBreaks.Replace(string(data)))
	if err != nil {
		cause := fault.From(err)
		return nil, cause.At(path, cause.Line)
	}
	if file.software == "" && strings.EqualFold(filepath.Ext(path), ".keys") {
		file.software = "knot"
	}
	return file, nil
}

func (im *inventoryImport) stateRow(id string, file *anchorFile) Row {
	row := Row{"id": id, "software": file.software, "updates": file.updates}
	if file.blank {
		im.notef("%s has no key for the root, so it is opaque. "+
			"It may not validate, or may have a static key in its configuration.", id)
		row["updates"] = "opaque"
		return row
	}
	var trusted, held []string
	var pending []map[string]string
	for _, key := range file.keys {
		name, ok := im.nameOf(key.Tag(), key.Same)
		if !ok {
			im.leftOut[key.Tag()]++
		}
		if !ok || slices.Contains(held, name) {
			continue
		}
		im.named, held = true, append(held, name)
		if key.PublicKey == "" {
			row["anchor_form"] = "ds"
		}
		if key.pendingSince.IsZero() {
			trusted = append(trusted, name)
		} else {
			pending = append(pending, map[string]string{"key": name, "pending_since": input.FormatDate(key.pendingSince)})
		}
	}
	slices.Sort(trusted)
	row["anchors"] = keyList(trusted)
	if file.stored {
		row["anchors"], row["learned"] = keyList(im.image(trusted)), learnedList(trusted, pending)
	}
	if doubt := im.doubt(file, held); doubt != "" && im.Fields["updates"] == "" {
		im.notef("%s %s, so it is opaque: it may follow RFC 5011 or be stuck. "+
			"If you know which, use --set updates=automatic or manual.", id, doubt)
		row["updates"], row["candidates"] = "opaque", eitherWay
	}
	return row
}

// image guesses what lost state would go back to: not the keys that the resolver may have learned.
func (im *inventoryImport) image(trusted []string) []string {
	if im.Plan == nil {
		return trusted
	}
	signers := slices.DeleteFunc(slices.Clone(trusted), func(name string) bool {
		return !slices.Contains(im.Plan.Initial.Sign, name)
	})
	if len(signers) == 0 {
		return trusted
	}
	return signers
}

func learnedList(trusted []string, pending []map[string]string) string {
	words, items := slices.Clone(trusted), []any{}
	for _, name := range trusted {
		items = append(items, map[string]string{"key": name})
	}
	for _, key := range pending {
		words, items = append(words, key["key"]+"@"+key["pending_since"]), append(items, key)
	}
	if short := keyList(words); short[0] != '[' && strings.Count(short, "@") == len(pending) {
		return short
	}
	return jsonText(items)
}

// doubt says why the file is no proof that the resolver tracks keys, or returns "".
func (im *inventoryImport) doubt(file *anchorFile, held []string) string {
	if file.updates == "" {
		return "has plain records, which do not show how they are updated"
	}
	if im.Plan == nil || file.saved.IsZero() {
		return ""
	}
	// RFC 5011 section 2.3: a healthy resolver looks at least every 15 days.
	saved := file.saved.Unix() - im.Plan.Start.Unix()
	earlier := im.publishedAt(saved - 15*input.Day)
	for _, name := range im.publishedAt(saved) {
		if slices.Contains(earlier, name) && !slices.Contains(held, name) && !slices.Contains(im.Plan.Initial.Sign, name) {
			return "has not noticed " + name + " after more than 15 days"
		}
	}
	return ""
}

func (im *inventoryImport) publishedAt(at int64) []string {
	p, phase := im.Plan, 0
	for phase < len(p.Steps) && p.Steps[phase].At <= at {
		phase++
	}
	return slices.DeleteFunc(slices.Clone(p.States()[phase].Published), func(name string) bool {
		since, late := p.Initial.PublishedSince[name]
		return late && since > at
	})
}
