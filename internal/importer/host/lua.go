package host

import (
	"errors"
	"reflect"
	"slices"
	"strings"

	"github.com/yuin/gopher-lua/ast"
	"github.com/yuin/gopher-lua/parse"

	"halvard.example/rollcall/internal/base/fault"
)

// A script reads a configuration in Lua without running it.
//
// A call at the top level whose arguments are all constants is a setting: nested calls are
// its block, and the items of a list are its arguments. Any other statement is a doubt if
// it mentions a word through which a verdict could change, or calls or sets what is not known
// to be harmless.
type script struct {
	*resolverDraft
	// calls also has "NAME=" for a variable of the program that takes a list, or a field that takes a constant.
	calls     table
	harmless  harmless
	sensitive []string
	// constants holds the variables whose values are known.
	constants map[string]setting
	// own holds the functions and tables that the script has made.
	own map[string]bool
	// watched is told of each call of a harmless method, wherever it is, and whether its arguments are all known.
	watched map[string]func(call setting, isConstant bool)
}

// indirection is the words with which Lua reaches code or names that the text does not show.
var indirection = []string{
	"dofile", "load", "loadfile", "loadstring", "require", "getfenv", "setfenv", "rawget", "_G", "_ENV",
}

func (r *resolverDraft) newScript(calls table, h harmless, sensitive ...string) *script {
	x := &script{r, calls, h, slices.Concat(sensitive, indirection), map[string]setting{}, map[string]bool{}, nil}
	calls["dofile"] = func(s setting) { r.include(s, s.arg(0), x.read) }
	return x
}

func (x *script) read(file source) {
	if len(file.text) > maxLuaBytes {
		x.missf("%s is over the limit of %d KiB of Lua", file.name, maxLuaBytes>>10)
		return
	}
	x.folder.noteOddWords(file, anyConfiguration)
	statements, err := parse.Parse(strings.NewReader(file.text), file.name)
	if syntaxErr, ok := errors.AsType[*parse.Error](err); ok {
		err = fault.BadInputf("not valid Lua (%s)", syntaxErr.Message).At("", max(syntaxErr.Pos.Line, 0)).
			WithFix("copy the whole file again")
	}
	if !x.check(err, file.name, 0) {
		return
	}
	for i, statement := range statements {
		if i < len(statements)-1 && mayLeave(statement) {
			x.missf("%s:%d may skip the rest of the file, which only running it would show",
				file.name, statement.Line())
		}
		x.statement(statement, setting{file: file.name, line: statement.Line()})
	}
}

func (x *script) statement(statement ast.Stmt, here setting) {
	words := map[string]bool{}
	var touched []string
	if !walk(reflect.ValueOf(statement), 0, func(node any) {
		if word, ok := node.(string); ok {
			words[word] = true
		}
		if e, ok := node.(*ast.FuncCallExpr); ok && e.Receiver != nil {
			if watch := x.watched[dottedName(e.Receiver)+"."+e.Method]; watch != nil {
				watch(x.call(e, here))
			}
		}
		touched = append(touched, x.touchedBy(node)...)
	}) {
		x.missf("%s:%d is Lua that is nested too deeply to read", here.file, here.line)
		return
	}
	if callStatement, ok := statement.(*ast.FuncCallStmt); ok {
		if call, isConstant := x.call(callStatement.Expr, here); isConstant && x.calls[call.name] != nil {
			x.calls[call.name](call)
			return
		}
	}
	name, assigned := assignment(statement)
	value := here
	isConstant := assigned != nil && x.constant(assigned, &value)
	if strings.Contains(name, ".") { // It is a field, and not a variable.
		if do := x.calls[name+"="]; do != nil && isConstant {
			value.name = name
			do(value)
			return
		}
		name, isConstant = "", false
	}
	for word := range words {
		delete(x.constants, word) // The statement may have changed it.
	}
	if isConstant {
		x.constants[name] = value
	}
	if do := x.calls[name+"="]; do != nil {
		here.name, here.args = name, listed(assigned)
		do(here)
	}
	if i := slices.IndexFunc(x.sensitive, func(word string) bool { return words[word] }); i >= 0 {
		x.missf("%s:%d uses %s in a way that only running it would show", here.file, here.line, x.sensitive[i])
		return
	}
	for _, name := range touched {
		if !x.isHarmless(name) {
			x.unknown(here.file, name)
		}
	}
}

// mayLeave reports whether the statements after this one might not run.
func mayLeave(statement ast.Stmt) bool {
	switch s := statement.(type) {
	case *ast.ReturnStmt, *ast.GotoStmt:
		return true
	case *ast.IfStmt:
		return slices.ContainsFunc(s.Then, mayLeave) || slices.ContainsFunc(s.Else, mayLeave)
	case *ast.DoBlockStmt:
		return slices.ContainsFunc(s.Stmts, mayLeave)
	}
	return false
}

// assignment returns the two sides of a statement that sets one variable or field.
func assignment(statement ast.Stmt) (name string, value ast.Expr) {
	switch s := statement.(type) {
	case *ast.LocalAssignStmt:
		if len(s.Names) == 1 && len(s.Exprs) == 1 {
			return s.Names[0], s.Exprs[0]
		}
	case *ast.AssignStmt:
		if name := dottedName(s.Lhs[0]); name != "" && len(s.Lhs) == 1 && len(s.Rhs) == 1 {
			return name, s.Rhs[0]
		}
	}
	return "", nil
}

// constant adds an expression to a setting, and reports whether its value is known.
func (x *script) constant(expression ast.Expr, s *setting) bool {
	const mostValues = 1000
	switch e := expression.(type) {
	case *ast.StringExpr:
		s.args = append(s.args, e.Value)
	case *ast.NumberExpr:
		s.args = append(s.args, e.Value)
	case *ast.TrueExpr:
		s.args = append(s.args, "true")
	case *ast.FalseExpr, *ast.NilExpr:
		s.args = append(s.args, "false")
	case *ast.IdentExpr:
		value, known := x.constants[e.Value]
		s.args, s.block = append(s.args, value.args...), append(s.block, value.block...)
		return known && len(s.args)+len(s.block) <= mostValues
	case *ast.AttrGetExpr: // An action of Knot's that takes no arguments.
		s.block = append(s.block, setting{name: dottedName(e), file: s.file, line: s.line})
		return strings.HasPrefix(dottedName(e), "policy.")
	case *ast.TableExpr:
		return !slices.ContainsFunc(e.Fields, func(field *ast.Field) bool {
			return field.Key == nil && !x.constant(field.Value, s)
		})
	case *ast.FuncCallExpr:
		call, known := x.call(e, *s)
		s.block = append(s.block, call)
		return known && slices.Contains(constructors, call.name)
	default:
		return false
	}
	return true
}

// constructors are Knot's functions whose result stands for their arguments.
var constructors = []string{
	"todname", "kres.str2dname", "policy.todnames", "policy.all", "policy.suffix", "policy.pattern", "policy.domains",
	"policy.FORWARD", "policy.TLS_FORWARD", "policy.STUB", "policy.FLAGS", "policy.rpz", "policy.DENY_MSG",
	"policy.ANSWER", "policy.REROUTE", "policy.MIRROR",
}

// call makes a setting of a call, and reports whether all its arguments are known.
func (x *script) call(expression ast.Expr, here setting) (call setting, known bool) {
	e, ok := expression.(*ast.FuncCallExpr)
	if !ok {
		return call, false
	}
	call = setting{name: dottedName(e.Func), file: here.file, line: here.line}
	known = !slices.ContainsFunc(e.Args, func(arg ast.Expr) bool { return !x.constant(arg, &call) })
	return call, known
}

func dottedName(expression ast.Expr) string {
	switch e := expression.(type) {
	case *ast.IdentExpr:
		return e.Value
	case *ast.AttrGetExpr:
		key, ok := e.Key.(*ast.StringExpr)
		if object := dottedName(e.Object); ok && object != "" {
			return object + "." + key.Value
		}
	}
	return ""
}
