package input

import (
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"
)

func readTTL(text string) (int64, error) {
	doc := Load("f.yaml", []byte(text))
	ttl := doc.Root().Fields("name", "max_ttl").Need("max_ttl").Duration()
	return ttl, doc.Err()
}

func TestDocumentsAsPeopleSaveThem(t *testing.T) {
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String("max_ttl: 1h\r\n")
	if err != nil {
		t.Fatal(err)
	}
	accepts(t, readTTL, map[string]int64{
		"max_ttl: 1h": Hour, "\ufeffMax-TTL: 1h": Hour, utf16: Hour, "{\n\t\"max_ttl\": \"1h\"\n}": Hour,
		"---\nmax_ttl: 1h\n---\n":  Hour,
		"name: &n 1h\nmax_ttl: *n": Hour, "<<: {max_ttl: 2h}\nmax_ttl: 1h": Hour,
		"<<: [{max_ttl: 1h}, {max_ttl: 2h}]": Hour,
	})
}

func TestJSONEscapes(t *testing.T) {
	doc := Load("f.json", []byte(`"\ud83d\udd27 \\ud83d\\udd27 \u00e9\/"`))
	if got, want := doc.Root().Text(), `🔧 \ud83d\udd27 é/`; got != want {
		t.Errorf("got %q, %v; want %q", got, doc.Err(), want)
	}
}

func TestErrorsNameTheLineAndTheFix(t *testing.T) {
	refuses(t, readTTL, map[string]string{
		"name: x\nmax_tll: 1h":          `f.yaml:2: unknown field "max_tll"; did you mean "max_ttl"?`,
		"colour: red":                   "use one of name, max_ttl",
		"{max_ttl: 1,000s}":             "a comma between braces",
		"{max_ttl:1h}":                  "space after the colon",
		"name:\n\tmax_ttl: 1h":          "not tabs",
		"name:\u00a0x\nmax_ttl: 1h":     "no-break space",
		"name: x":                       `f.yaml:1: "max_ttl" is missing`,
		"\nmax_ttl: 60":                 `f.yaml:2: max_ttl: the duration "60" has no unit`,
		"max_ttl: 1h\nmax_ttl: 2h":      "f.yaml:2: \"max_ttl\" is given twice",
		"max_ttl: 1h\nMAX_TTL: 2h":      "f.yaml:2: \"max_ttl\" is given twice",
		"max_ttl: [1h]":                 "expected a single value",
		"name: x\n  max_ttl: 1h":        "f.yaml:2: not valid YAML",
		"# nothing":                     "empty",
		"max_ttl: 1h\n---\nmax_ttl: 2h": "second document",
		"name: &a [*a]":                 "f.yaml",
		"\"\\e[2J\": 1":                 `"\x1b[2J"`,
	})
}

func TestAliasesCannotMultiplyWithoutBound(t *testing.T) {
	text := "a: &a [x, x, x, x, x, x, x, x, x, x]\n"
	for name := 'b'; name < 'm'; name++ {
		text += string(name) + ": &" + string(name) + " [" + strings.Repeat("*"+string(name-1)+", ", 10) + "]\n"
	}
	refuses(t, readTTL, map[string]string{text: "over the limit"})
	long := "a: &a " + strings.Repeat("1d;", 9000) + "\nb: [" + strings.Repeat("*a, ", 1000) + "]"
	refuses(t, readTTL, map[string]string{long: "over the limit"})
	if Load("f.yaml", []byte("&a [*a]")).Root().Present() {
		t.Error("a reader could follow the loop for ever")
	}
}

func TestReadFileRefusesPastItsLimit(t *testing.T) {
	path := filepath.Join(t.TempDir(), "big")
	if err := os.WriteFile(path, make([]byte, 1<<20+1), 0o600); err != nil {
		t.Fatal(err)
	}
	refuses(t, func(path string) (int64, error) {
		data, err := ReadFile(path, 1<<20)
		return int64(len(data)), err
	}, map[string]string{path: "limit of 1 MiB", path + "-not": "no such file"})
}

func TestJSONOnOneLineTakesLittleMoreThanItsTree(t *testing.T) {
	text := []byte(`{"list":[` + strings.Repeat(`{"from":"1d","for":"1s"},`, 20_000) + "{}]}")
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	if err := Load("large.json", text).Err(); err != nil {
		t.Fatal(err)
	}
	runtime.ReadMemStats(&after)
	if taken := int64(after.TotalAlloc - before.TotalAlloc); taken > 2*LoadedBytes(text) {
		t.Errorf("it took %d MiB, and the estimate is %d", taken>>20, LoadedBytes(text)>>20)
	}
}
