package importer

import (
	"bytes"
	"cmp"
	"encoding/xml"
	"fmt"
	"maps"
	"slices"
	"time"

	"halvard.example/rollcall/dnskey"
	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/importer/capture"
	"halvard.example/rollcall/plan"
)

// PlanOptions says how key and ceremony files become part of a plan.
type PlanOptions struct {
	// Base, which may be nil, lends its names for real keys, and to a ceremony's plan its sites and limits.
	Base *plan.Plan
	// At is the time at which a trust anchor must be valid.
	At time.Time
}

// PlanText is a plan, or its keys section, made from an operator's files.
type PlanText struct {
	Keys []ImportedKey `json:"keys"`
	// Plan is nil unless the files were ceremony responses.
	Plan *plan.Plan `json:"plan,omitempty"`
	YAML string     `json:"yaml"`
	// Notes says what was left out or assumed.
	Notes []string `json:"notes"`
}

// ImportedKey identifies one key of a PlanText.
type ImportedKey struct {
	Name      string `json:"name"`
	Tag       uint16 `json:"tag"`
	Algorithm string `json:"algorithm"`
	Bits      int    `json:"bits"`
}

// A source is the content of one file.
type source struct {
	path string
	data []byte
}

// ReadPlanText imports signed key responses as a whole plan, and any other key files as a keys section.
func ReadPlanText(paths []string, options PlanOptions) (*PlanText, error) {
	var ceremonies, others []source
	for _, path := range paths {
		if capture.Is(path) {
			return nil, fault.BadInputf("this is a capture").At(path, 0).WithFix("use `rollcall import traffic`")
		}
		data, err := input.ReadFile(path, input.MaxFileBytes)
		if err != nil {
			return nil, err
		}
		if rootElement(data) == "KSR" {
			ceremonies = append(ceremonies, source{path, data})
		} else {
			others = append(others, source{path, data})
		}
	}
	im := &planImport{PlanOptions: options, keys: map[string]dnskey.Key{}, text: PlanText{Notes: []string{}}}
	var err error
	switch {
	case len(ceremonies) == 0:
		err = im.keyFiles(others)
	case len(others) == 0:
		err = im.ceremonies(ceremonies)
	default:
		err = fault.BadInputf("this is not a ceremony response, but %s is", ceremonies[0].path).At(others[0].path, 0).
			WithFix("import the two kinds apart: the responses already hold their keys")
	}
	if err != nil {
		return nil, err
	}
	for _, name := range slices.Sorted(maps.Keys(im.keys)) {
		key := im.keys[name]
		im.text.Keys = append(im.text.Keys, ImportedKey{name, key.Tag(), dnskey.AlgorithmName(key.Algorithm), key.Bits})
	}
	return &im.text, nil
}

// rootElement returns the name of an XML document's outermost element, or "".
func rootElement(data []byte) string {
	var document struct{ XMLName xml.Name }
	if dnskey.IsXML(data) {
		_ = dnskey.DecodeXML("", data, &document) // The name is read first. The reader for its kind reports any error.
	}
	return document.XMLName.Local
}

type planImport struct {
	PlanOptions
	keys map[string]dnskey.Key
	text PlanText
}

func (im *planImport) notef(format string, args ...any) {
	im.text.Notes = append(im.text.Notes, fmt.Sprintf(format, args...))
}

func (im *planImport) keyFiles(files []source) error {
	var all []dnskey.Entry
	for _, file := range files {
		contents, scanErr := dnskey.Scan(file.path, file.data)
		entries, err := contents.Usable(file.path)
		if err != nil {
			return cmp.Or(meantForInventory(file), scanErr, err)
		}
		for _, err := range contents.Unsupported {
			cause := fault.From(err)
			im.notef("Left out the key on line %d of %s, because its %s.", cause.Line, file.path, cause.Message)
		}
		if bytes.Contains(file.data, []byte(";;state=")) {
			im.notef("%s also holds a resolver's hold-down state, which `rollcall import state` reads.", file.path)
		}
		all = append(all, entries...)
	}
	for _, entry := range dnskey.Distinct(all) {
		im.addEntry(entry)
	}
	if len(im.keys) == 0 {
		return fault.BadInputf("every key is revoked or not valid at %s", input.FormatDate(im.At)).At(files[0].path, 0).
			WithFix("give another date with --at, or a newer file")
	}
	text, err := plan.KeysYAML(im.keys)
	im.text.YAML = string(text)
	return err
}

func (im *planImport) addEntry(entry dnskey.Entry) {
	switch {
	case entry.Revoked:
		im.notef("Left out key %d, which is revoked.", entry.Tag())
	case im.At.Before(entry.ValidFrom):
		im.notef("Left out key %d, which is valid only from %s. Use --at for another date.",
			entry.Tag(), input.FormatDate(entry.ValidFrom))
	case !entry.ValidUntil.IsZero() && !im.At.Before(entry.ValidUntil):
		im.notef("Left out key %d, which expired on %s. Use --at for another date.",
			entry.Tag(), input.FormatDate(entry.ValidUntil))
	case !entry.ValidAt(im.At):
		im.notef("Left out key %d, which is between two of its listings. Use --at for another date.", entry.Tag())
	default:
		name := im.name(entry.Key)
		if entry.PublicKey == "" && entry.IsRSA() {
			im.notef("%s is known only by its digest, so its %d bits are assumed.", name, entry.Bits)
		}
	}
}

// name returns the name of a real key, and adds the key to the import if it is new.
func (im *planImport) name(key dnskey.Key) string {
	if name, ok := (&plan.Plan{Keys: im.keys}).NameOf(key); ok {
		return name
	}
	name := dnskey.Name(key.Tag())
	if im.Base != nil {
		if known, ok := im.Base.NameOf(key); ok {
			name = known
		}
	}
	name = unique(name, func(name string) bool { return im.keys[name].Real() })
	im.keys[name] = key
	return name
}

// unique numbers a name if it is taken.
func unique(name string, taken func(string) bool) string {
	candidate := name
	for n := 2; taken(candidate); n++ {
		candidate = fmt.Sprintf("%s-%d", name, n)
	}
	return candidate
}
