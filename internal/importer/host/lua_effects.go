package host

import (
	"cmp"
	"reflect"
	"slices"
	"strings"

	"github.com/yuin/gopher-lua/ast"
)

// plainLua is the functions and libraries of the language that change nothing outside the script.
var plainLua = []string{
	"assert", "ipairs", "math", "next", "pairs", "print", "select", "string", "table", "tonumber", "tostring", "type",
	"unpack",
}

func (x *script) isHarmless(name string) bool {
	first, _, _ := strings.Cut(name, ".")
	return x.own[first] || slices.Contains(plainLua, first) || x.harmless.allows("lua."+name, setting{}) ||
		first == "hints" && name != "hints.root" // Its other fields are the names of local hosts.
}

// touchedBy returns the function that a node of the syntax tree calls, or the fields that it sets.
// It notes what the node makes, whose own calls are met in their turn.
func (x *script) touchedBy(node any) (names []string) {
	made := func(name string, values []ast.Expr, i int) {
		if i >= len(values) {
			return
		}
		switch values[i].(type) {
		case *ast.FunctionExpr, *ast.TableExpr:
			x.own[name] = x.calls[name+"="] == nil
		default:
			delete(x.own, name)
		}
	}
	const computed = "a computed name"
	switch n := node.(type) {
	case *ast.FuncCallExpr:
		if n.Receiver != nil {
			return []string{dottedName(n.Receiver) + "." + n.Method}
		}
		return []string{cmp.Or(dottedName(n.Func), computed)}
	case *ast.FuncDefStmt:
		if variable, ok := n.Name.Func.(*ast.IdentExpr); ok {
			x.own[variable.Value] = true
			return nil
		}
		return []string{cmp.Or(dottedName(n.Name.Func), computed)}
	case *ast.LocalAssignStmt:
		for i, name := range n.Names {
			made(name, n.Exprs, i)
		}
	case *ast.AssignStmt:
		for i, target := range n.Lhs {
			if field, ok := target.(*ast.AttrGetExpr); ok {
				names = append(names, cmp.Or(dottedName(field), dottedName(field.Object), computed))
			} else {
				made(dottedName(target), n.Rhs, i)
			}
		}
	}
	return names
}

// listed returns the strings of a table, with its keys in place of their values. Any other item is "".
func listed(expression ast.Expr) (items []string) {
	list, ok := expression.(*ast.TableExpr)
	if !ok {
		list = &ast.TableExpr{Fields: []*ast.Field{{Value: expression}}}
	}
	for _, field := range list.Fields {
		text, _ := cmp.Or(field.Key, field.Value).(*ast.StringExpr)
		items = append(items, cmp.Or(text, &ast.StringExpr{}).Value)
	}
	return items
}

// walk visits every string and node under a node of the syntax tree, for which the library has no visitor.
// It reports false if the tree is too deep.
func walk(node reflect.Value, depth int, visit func(any)) bool {
	const deepest = 4 * maxNesting // A node is an interface, a pointer, a struct and often a slice.
	var children []reflect.Value
	switch node.Kind() {
	case reflect.String:
		visit(node.String())
	case reflect.Interface, reflect.Pointer:
		if node.IsNil() {
			break
		}
		if node.Kind() == reflect.Pointer && node.CanInterface() {
			visit(node.Interface())
		}
		children = append(children, node.Elem())
	case reflect.Slice:
		for _, item := range node.Seq2() {
			children = append(children, item)
		}
	case reflect.Struct:
		for _, field := range node.Fields() {
			children = append(children, field)
		}
	default:
	}
	return depth <= deepest &&
		!slices.ContainsFunc(children, func(child reflect.Value) bool { return !walk(child, depth+1, visit) })
}
