package layers

import (
	"go/ast"
	"go/parser"
	"go/token"
	"testing"
)

// packing says what makes a statement hard to read, or returns "". No linter has these two rules.
func packing(node ast.Node) string {
	var header ast.Stmt
	switch node := node.(type) {
	case *ast.AssignStmt:
		if len(node.Rhs) > 2 {
			return "three or more values in one assignment"
		}
	case *ast.IfStmt:
		header = node.Init
	case *ast.SwitchStmt:
		header = node.Init
	case *ast.TypeSwitchStmt:
		header = node.Init
	}
	if assignment, ok := header.(*ast.AssignStmt); header == nil || ok && assignment.Tok == token.DEFINE {
		return ""
	}
	return "a side effect in the header of an if or a switch"
}

func TestNoStatementIsPacked(t *testing.T) {
	eachFile(t, parser.SkipObjectResolution, func(name string, positions *token.FileSet, file *ast.File) {
		for node := range ast.Preorder(file) {
			if fault := packing(node); fault != "" {
				t.Errorf("%s:%d: %s", name, positions.Position(node.Pos()).Line, fault)
			}
		}
	})
}

func TestPackedStatementsAreFound(t *testing.T) {
	for statement, want := range map[string]bool{
		"a, b, c := 1, 2, 3": true, "if n++; n > 1 {}": true, "switch a = f(); a {}": true,
		"a, b = b, a": false, "a, b, err := f()": false, "if err := f(); err != nil {}": false,
	} {
		function, err := parser.ParseExpr("func() {" + statement + "}")
		if err != nil {
			t.Fatal(err)
		}
		if got := packing(function.(*ast.FuncLit).Body.List[0]); (got != "") != want {
			t.Errorf("%s: got %q", statement, got)
		}
	}
}
