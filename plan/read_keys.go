package plan

import (
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"halvard.example/rollcall/dnskey"
	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
)

func (r *reader) keys(fields input.Fields) {
	entries := fields.Need("keys").Entries()
	if len(entries) > MaxKeys {
		entries[MaxKeys].Key.Failf("%d keys are over the limit of %d", len(entries), MaxKeys).
			WithFix("drop those that no step uses")
		return
	}
	r.Keys = map[string]dnskey.Key{}
	for _, entry := range entries {
		// Inventories and exports list keys in one cell.
		if strings.ContainsFunc(label(entry.Key),
			func(r rune) bool { return unicode.IsSpace(r) || r == ',' || r == ';' }) {
			entry.Key.Failf("the name %s has a space, comma or semicolon", input.Quote(entry.Name)).
				WithFix("use a name like KSK-2024")
		}
		if err := checkKeyName(entry.Name); err != nil && r.keyFiles { // Saved plans stay open.
			entry.Key.Check(err)
		}
		key := r.key(entry.Name, entry.Value)
		if twin, ok := r.NameOf(key); ok {
			entry.Key.Failf("%s and %s are the same key", twin, entry.Name).
				WithFix("check which file or tag each should name")
		}
		r.Keys[entry.Name] = key
	}
}

func checkKeyName(name string) *fault.Error {
	if _, isTaken := input.Match(name, []string{"other"}); !isTaken {
		return nil
	}
	return fault.BadInputf("in an inventory, %s means a key that the plan lacks", input.Quote(name)).
		WithFix("use a name like KSK-2024")
}

// CheckNewKeys refuses a name that only saved plans may give a key, unless it is among some known keys.
func (p *Plan) CheckNewKeys(known map[string]dnskey.Key) error {
	for _, name := range p.KeyNames() {
		if _, isKnown := known[name]; !isKnown && checkKeyName(name) != nil {
			return checkKeyName(name)
		}
	}
	return nil
}

// NameOf returns the plan's name for a real key.
func (p *Plan) NameOf(key dnskey.Key) (name string, ok bool) {
	for _, name := range p.KeyNames() {
		if p.Keys[name].Same(key) {
			return name, true
		}
	}
	return "", false
}

func (r *reader) key(name string, value input.Value) dnskey.Key {
	fields := value.Fields("algorithm", "bits", "key_bytes", "signature_bytes", "file", "tag", "dnskey", "ds")
	bits := int(fields.Get("bits").Int())
	sources := slices.DeleteFunc([]string{"file", "dnskey", "ds"}, func(name string) bool {
		return !fields.Get(name).Present()
	})
	if tag := fields.Get("tag"); tag.Present() && !fields.Get("file").Present() {
		tag.Failf("a tag only picks one key from a file").WithFix("add file, or leave out tag")
	}
	if len(sources) == 0 {
		r.unsaid[place{field: "bits", key: name}] = !fields.Get("bits").Present()
		return shape(fields)
	}
	if len(sources) > 1 {
		value.Failf("the key has both %s and %s", sources[0], sources[1]).WithFix("keep one")
	}
	if hasSizes(fields) {
		value.Failf("a real key has its own sizes").WithFix("leave out key_bytes and signature_bytes")
	}
	source := fields.Get(sources[0])
	key := input.Read(source, func(text string) (dnskey.Key, error) {
		if sources[0] == "file" {
			return r.keyFromFile(source, fields.Get("tag"))
		}
		return dnskey.ParseRData(strings.ToUpper(sources[0]), text)
	})
	algorithm := fields.Get("algorithm")
	if algorithm.Present() && input.Read(algorithm, dnskey.ParseAlgorithm) != key.Algorithm {
		algorithm.Failf("the key itself is %s", dnskey.AlgorithmName(key.Algorithm)).WithFix("leave out algorithm")
	}
	if bits != 0 {
		stated, err := dnskey.New(key.Algorithm, bits)
		fields.Get("bits").Check(err)
		if key.PublicKey != "" && stated.Bits != key.Bits {
			fields.Get("bits").Failf("the key itself has %d bits", key.Bits).WithFix("leave out bits")
		}
		key.Bits = stated.Bits // a digest does not give the size
	}
	return key
}

// shape reads the fields algorithm and bits, or key_bytes and signature_bytes.
func shape(fields input.Fields) dnskey.Key {
	if hasSizes(fields) {
		return sizedShape(fields)
	}
	number := input.Read(fields.Need("algorithm"), dnskey.ParseAnyAlgorithm)
	if !dnskey.IsKnown(number) {
		fields.Get("algorithm").Failf("the sizes of algorithm %s are not known", dnskey.AlgorithmName(number)).
			WithFix("add key_bytes and signature_bytes")
	}
	key, err := dnskey.New(number, int(fields.Get("bits").Int()))
	fields.Get("bits").Check(err)
	return key
}

func hasSizes(fields input.Fields) bool {
	return fields.Get("key_bytes").Present() || fields.Get("signature_bytes").Present()
}

func sizedShape(fields input.Fields) dnskey.Key {
	if bits := fields.Get("bits"); bits.Present() {
		bits.Failf("the key has its size both in bits and in bytes").WithFix("keep one")
	}
	number := dnskey.Other
	if algorithm := fields.Get("algorithm"); algorithm.Present() {
		number = input.Read(algorithm, dnskey.ParseAnyAlgorithm)
	}
	key, err := dnskey.NewSized(number, dnskey.Sizes{
		Key: int(fields.Need("key_bytes").Int()), Signature: int(fields.Need("signature_bytes").Int()),
	})
	fields.Get("key_bytes").Check(err)
	return key
}

func (r *reader) keyFromFile(file, tag input.Value) (dnskey.Key, error) {
	if !r.keyFiles {
		return dnskey.Key{}, fault.BadInputf("a plan that is not itself a file cannot name one").
			WithFix(`give the key as {dnskey: "257 3 8 AwEA..."}, which is how rollcall import writes it`)
	}
	path := file.Text()
	if !filepath.IsAbs(path) {
		path = filepath.Join(filepath.Dir(file.File()), path)
	}
	entries, err := dnskey.Read(path)
	if err != nil {
		return dnskey.Key{}, fault.BadInputf("%w", err)
	}
	var tags []string
	for _, entry := range entries {
		tags = append(tags, strconv.Itoa(int(entry.Tag())))
	}
	if tag.Present() {
		entries = slices.DeleteFunc(entries, func(e dnskey.Entry) bool { return int64(e.Tag()) != tag.Int() })
	}
	switch {
	case len(entries) != 1:
		return dnskey.Key{}, fault.BadInputf("%s holds the keys with tags %s", path, strings.Join(tags, ", ")).
			WithFix("pick exactly one with tag, such as {file: %s, tag: %s}", file.Text(), tags[0])
	case !entries[0].ValidUntil.IsZero() && !entries[0].ValidUntil.After(r.Start):
		return dnskey.Key{}, fault.BadInputf("%s says that this key expired on %s, before the plan starts",
			path, input.FormatDate(entries[0].ValidUntil)).
			WithFix("pick a key that is still valid")
	}
	return entries[0].Key, nil
}

// keyList reads names of the plan's keys, and sorts them.
func (r *reader) keyList(value input.Value) (names []string) {
	for _, item := range limited(value, MaxKeys) {
		name := item.Text()
		if _, ok := r.Keys[name]; !ok {
			item.Check(input.Unknown("key", name, r.KeyNames()))
		}
		if slices.Contains(names, name) {
			item.Failf("key %s is listed twice", name).WithFix("check which key was meant")
		}
		names = append(names, name)
	}
	return union(names)
}

func (r *reader) signers(value input.Value) []string {
	names := r.keyList(value)
	if value.Present() && len(names) == 0 {
		value.Failf("no key would sign the set").WithFix("list every key that signs from now on")
	}
	return names
}
