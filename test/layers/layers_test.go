// Package layers holds the tree to the direction of imports that docs/internals/architecture.md describes, and
// to statements that do one thing each.
package layers

import (
	"go/ast"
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
	"internal/population":   public[:slices.Index(public, "internal/population")],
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
	"internal/study/watch": above("internal/journal", "internal/service", "internal/study", "internal/importer"),
	"internal/api": above("internal/sim", "internal/journal", "internal/transport",
		"internal/service", "internal/study"),
	"internal/console": above("internal/sim", "internal/journal", "internal/service", "internal/study"),
	"internal/deploy": {
		"internal/journal", "internal/transport", "internal/cluster", "internal/service", "internal/api",
		"internal/study/observe", "internal/study/watch",
	},
}

// unbound folders may import anything.
var unbound = []string{
	"internal/cli", "cmd", "bench", "test", "tools", "examples", "internal/population/populationtest",
}

// forbidden holds the exceptions within a layer.
var forbidden = map[string][]string{
	"internal/sim/load":      {"internal/sim"},
	"internal/sim/resolver":  {"internal/sim/fastforward", "internal/sim/reference", "internal/sim/engine"},
	"internal/sim/reference": {"internal/sim/fastforward", "internal/sim/play", "internal/sim/engine"},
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
		return within(imported, public[:i+1]...)
	}
	for folder := pkg; ; folder = path.Dir(folder) {
		if allowed, ok := layers[folder]; ok {
			return (folder != "." || pkg == ".") && (within(imported, folder) || within(imported, allowed...))
		}
	}
}

// eachFile parses every Go file of the module.
func eachFile(t *testing.T, mode parser.Mode, visit func(name string, positions *token.FileSet, file *ast.File)) {
	t.Helper()
	positions, files := token.NewFileSet(), 0
	err := fs.WalkDir(os.DirFS("../.."), ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() && name != "." && (name[0] == '.' || entry.Name() == "node_modules") {
			return fs.SkipDir
		}
		if err != nil || path.Ext(name) != ".go" {
			return err
		}
		file, err := parser.ParseFile(positions, "../../"+name, nil, mode)
		if err != nil {
			return err
		}
		files++
		visit(name, positions, file)
		return nil
	})
	if err != nil || files == 0 {
		t.Fatalf("found %d files and the error %v", files, err)
	}
}

func TestImportsPointDown(t *testing.T) {
	imports := 0
	eachFile(t, parser.ImportsOnly, func(name string, _ *token.FileSet, file *ast.File) {
		for _, spec := range file.Imports {
			imported, ours := strings.CutPrefix(strings.Trim(spec.Path.Value, `"`), module)
			if !ours || strings.HasSuffix(name, "_test.go") {
				continue
			}
			imports++
			imported = path.Clean("./" + imported)
			if !mayImport(path.Dir(name), imported) {
				t.Errorf("%s may not import %s", name, imported)
			}
		}
	})
	if imports == 0 {
		t.Fatal("found no imports")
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
