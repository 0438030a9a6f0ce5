package layers

import (
	"go/ast"
	"go/parser"
	"go/token"
	"maps"
	"path"
	"slices"
	"strings"
	"testing"
)

// rootField returns b and x for a target such as b.x.y[i].
func rootField(target ast.Expr) (variable, field string) {
	switch target := target.(type) {
	case *ast.IndexExpr:
		return rootField(target.X)
	case *ast.SelectorExpr:
		if root, ok := target.X.(*ast.Ident); ok {
			return root.Name, target.Sel.Name
		}
		return rootField(target.X)
	}
	return "", ""
}

// readLedger returns the ledger's structs, and the files that write each field of b, as it calls a run's record.
func readLedger(t *testing.T) (structs map[string]*ast.StructType, writers map[string]map[string]bool) {
	structs, writers = map[string]*ast.StructType{}, map[string]map[string]bool{}
	eachFile(t, parser.SkipObjectResolution, func(name string, _ *token.FileSet, file *ast.File) {
		if path.Dir(name) != "internal/journal" || strings.HasSuffix(name, "_test.go") {
			return
		}
		for node := range ast.Preorder(file) {
			var targets []ast.Expr
			switch node := node.(type) {
			case *ast.TypeSpec:
				structs[node.Name.Name], _ = node.Type.(*ast.StructType)
			case *ast.AssignStmt:
				targets = node.Lhs
			case *ast.IncDecStmt:
				targets = []ast.Expr{node.X}
			}
			for _, target := range targets {
				if variable, field := rootField(target); variable == "b" {
					if writers[field] == nil {
						writers[field] = map[string]bool{}
					}
					writers[field][name] = true
				}
			}
		}
	})
	return structs, writers
}

func TestEachPartOfARunsRecordHasOneWriter(t *testing.T) {
	structs, writers := readLedger(t)
	for _, part := range structs["runRecord"].Fields.List {
		fields := []*ast.Field{part}
		if embedded, ok := part.Type.(*ast.Ident); ok && part.Names == nil && embedded.Name != "Run" {
			fields = structs[embedded.Name].Fields.List
		}
		files := map[string]bool{}
		for _, field := range fields {
			for _, name := range field.Names {
				maps.Copy(files, writers[name.Name])
			}
		}
		if len(files) > 1 {
			t.Errorf("%v is written by %v", fields[0].Names, slices.Sorted(maps.Keys(files)))
		}
	}
	if len(writers["Unsettled"]) == 0 {
		t.Fatal("found no writes")
	}
}
