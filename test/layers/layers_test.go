// Package layers holds the tree to the direction of imports that docs/architecture.md describes.
package layers

import (
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"
	"testing"
)

const module = "halvard.example/rollcall"

// public lists the packages that other programs may import, and the one behind population. Each may
// import those before it.
var public = []string{
	"dnskey", "plan", "keyset", "profile", "rfc5011", "check", "internal/population", "population", "verdict", "report",
}

// layers says what else each folder's packages may import, besides each other and internal/base.
// A package follows the rule of the nearest folder at or above it that has one.
var layers = map[string][]string{
	"internal/base":         nil,
	"schema":                nil,
	"internal/transport":    nil,
	"internal/sim":          public,
	".":                     above("internal/sim"),
	"internal/importer":     above("internal/sim"),
	"internal/lab":          above("internal/sim"),
	"internal/journal":      public,
	"internal/journal/jobs": above("internal/sim", "internal/journal"),
	"internal/cluster":      above("internal/sim", "internal/journal"),
	"internal/service":      above("internal/sim", "internal/journal", "internal/transport"),
	"internal/study":        above("internal/sim", "internal/journal", "internal/service"),
	"internal/study/observe": above("internal/sim", "internal/journal", "internal/service",
		"internal/study", "internal/importer"),
	"internal/api": above("internal/sim", "internal/journal", "internal/transport",
		"internal/service", "internal/study"),
	"internal/console": above("internal/sim", "internal/journal", "internal/service", "internal/study"),
	"internal/deploy": {
		"internal/journal", "internal/transport", "internal/cluster", "internal/service", "internal/api",
	},
}

// unbound folders may import anything.
var unbound = []string{
	"internal/cli", "cmd", "bench", "test", "tools", "examples", "internal/population/populationtest",
}

// forbidden holds the exceptions within a layer.
var forbidden = map[string][]string{
	"internal/sim/overload":  {"internal/sim"},
	"internal/sim/resolver":  {"internal/sim/fastforward", "internal/sim/reference", "internal/sim/engine"},
	"internal/sim/reference": {"internal/sim/fastforward", "internal/sim/engine"},
}

func above(folders ...string) []string { return slices.Concat(public, folders) }

func within(pkg string, folders ...string) bool {
	return slices.ContainsFunc(folders, func(folder string) bool { return strings.HasPrefix(pkg+"/", folder+"/") })
}

func mayImport(pkg, imported string) bool {
	switch i := slices.Index(public, pkg); {
	case within(imported, forbidden[pkg]...):
		return false
	case within(pkg, unbound...), within(imported, "internal/base"):
		return true
	case i >= 0:
		return slices.Contains(public[:i], imported)
	}
	for folder := pkg; ; folder = path.Dir(folder) {
		if allowed, ok := layers[folder]; ok {
			return (folder != "." || pkg == ".") && (within(imported, folder) || within(imported, allowed...))
		}
	}
}

func TestImportsPointDown(t *testing.T) {
	tree, imports := os.DirFS("../.."), 0
	err := fs.WalkDir(tree, ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() && name != "." && strings.HasPrefix(entry.Name(), ".") {
			return fs.SkipDir
		}
		if err != nil || path.Ext(name) != ".go" || strings.HasSuffix(name, "_test.go") {
			return err
		}
		file, err := parser.ParseFile(token.NewFileSet(), "../../"+name, nil, parser.ImportsOnly)
		if err != nil {
			return err
		}
		for _, spec := range file.Imports {
			imported, ours := strings.CutPrefix(strings.Trim(spec.Path.Value, `"`), module)
			imported = path.Clean("./" + imported)
			if ours {
				imports++
				if !mayImport(path.Dir(name), imported) {
					t.Errorf("%s may not import %s", name, imported)
				}
			}
		}
		return nil
	})
	if err != nil || imports == 0 {
		t.Fatalf("found %d imports and the error %v", imports, err)
	}
}

func TestTheRulesRefuse(t *testing.T) {
	for pkg, imported := range map[string]string{
		"plan": "keyset", "internal/base/input": "plan", "internal/journal/replica": "internal/sim/engine",
		"internal/api": "internal/deploy/node", "internal/unlisted": "plan",
		"internal/service": "internal/study/sweep", "internal/study/remedy": "internal/api",
	} {
		if mayImport(pkg, imported) {
			t.Errorf("%s may import %s", pkg, imported)
		}
	}
}
