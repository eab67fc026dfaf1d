package main

import (
	"bytes"
	"encoding/json"
	"go/ast"
	"go/importer"
	"go/parser"
	"go/token"
	"go/types"
	"io"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
)

// set is a set of file names.
type set map[string]bool

func (s set) String() string { return strings.Join(slices.Sorted(maps.Keys(s)), " ") }

func add[K comparable](m map[K]set, key K, file string) {
	if m[key] == nil {
		m[key] = set{}
	}
	m[key][file] = true
}

type function struct {
	name, file string
	lines      int
	callees    map[*types.Func]bool
}

// pkg is what has been counted in one package.
type pkg struct {
	name      string
	types     *types.Package
	lines     map[string]int // by file
	functions map[*types.Func]*function
	users     map[types.Object]set // of the package's fields and functions, with those that write or declare them
	writers   map[types.Object]set
	home      func(types.Object) string // the file that declares it
}

// load type-checks internal/name against the compiled forms of its imports.
func load(checkout, name string) (*pkg, error) {
	cmd := exec.Command("go", "list", "-export", "-deps", "-json=ImportPath,Dir,Export,GoFiles", "./internal/"+name)
	cmd.Dir, cmd.Stderr = checkout, os.Stderr
	out, err := cmd.Output()
	if err != nil {
		return nil, err
	}
	var listed struct { // the last is the one that was asked for
		ImportPath, Dir, Export string
		GoFiles                 []string
	}
	exports := map[string]string{}
	for d := json.NewDecoder(bytes.NewReader(out)); d.More(); {
		if err := d.Decode(&listed); err != nil {
			return nil, err
		}
		exports[listed.ImportPath] = listed.Export
	}

	fset := token.NewFileSet()
	var files []*ast.File
	for _, file := range listed.GoFiles {
		f, err := parser.ParseFile(fset, filepath.Join(listed.Dir, file), nil, 0)
		if err != nil {
			return nil, err
		}
		files = append(files, f)
	}
	open := func(path string) (io.ReadCloser, error) { return os.Open(exports[path]) }
	config := types.Config{Importer: importer.ForCompiler(fset, "gc", open)}
	info := &types.Info{Defs: map[*ast.Ident]types.Object{}, Uses: map[*ast.Ident]types.Object{}, Types: map[ast.Expr]types.TypeAndValue{}}
	checked, err := config.Check(listed.ImportPath, fset, files, info)
	if err != nil {
		return nil, err
	}

	fileAt := func(pos token.Pos) string { return strings.TrimSuffix(filepath.Base(fset.File(pos).Name()), ".go") }
	p := &pkg{
		name: name, types: checked, lines: map[string]int{}, functions: map[*types.Func]*function{},
		users: map[types.Object]set{}, writers: map[types.Object]set{},
		home: func(o types.Object) string { return fileAt(o.Pos()) },
	}
	for _, f := range files {
		source, file := fset.File(f.Pos()), fileAt(f.Pos())
		p.lines[file] = source.LineCount()
		for _, decl := range f.Decls {
			if d, ok := decl.(*ast.FuncDecl); ok && d.Body != nil {
				object := info.Defs[d.Name].(*types.Func)
				fn := &function{d.Name.Name, file, source.Line(d.End()) - source.Line(d.Pos()) + 1, map[*types.Func]bool{}}
				if t := receiver(object); t != nil {
					fn.name = t.Name() + "." + fn.name
				}
				p.functions[object] = fn
				add(p.users, types.Object(object), file)
				p.scan(d.Body, fn, info)
			}
		}
	}
	return p, nil
}

func receiver(f *types.Func) *types.TypeName {
	r := f.Signature().Recv()
	if r == nil {
		return nil
	}
	t := r.Type()
	if pointer, ok := t.(*types.Pointer); ok {
		t = pointer.Elem()
	}
	if named, ok := t.(*types.Named); ok {
		return named.Obj()
	}
	return nil
}

// scan records what a function's body uses and writes.
func (p *pkg) scan(body ast.Node, fn *function, info *types.Info) {
	var written func(ast.Expr)
	written = func(e ast.Expr) {
		switch e := ast.Unparen(e).(type) {
		case *ast.IndexExpr:
			written(e.X)
		case *ast.SelectorExpr:
			if field, ok := info.Uses[e.Sel].(*types.Var); ok && strings.HasPrefix(field.Pkg().Path()+"/", p.types.Path()+"/") {
				add(p.writers, types.Object(field.Origin()), fn.file)
			} else if _, byValue := info.TypeOf(e.X).Underlying().(*types.Struct); byValue {
				written(e.X)
			}
		}
	}
	ast.Inspect(body, func(n ast.Node) bool {
		switch n := n.(type) {
		case *ast.AssignStmt:
			for _, e := range n.Lhs {
				written(e)
			}
		case *ast.IncDecStmt:
			written(n.X)
		case *ast.Ident:
			object := info.Uses[n]
			if object == nil || object.Pkg() != p.types {
				break
			}
			if callee, ok := object.(*types.Func); ok {
				fn.callees[callee.Origin()] = true
				add(p.users, types.Object(callee.Origin()), fn.file)
			} else if v, ok := object.(*types.Var); ok && v.IsField() {
				add(p.users, types.Object(v.Origin()), fn.file)
			}
		}
		return true
	})
}
