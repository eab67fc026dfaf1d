package main

import (
	"cmp"
	"fmt"
	"go/types"
	"log"
	"maps"
	"slices"
	"strings"
)

type field struct {
	path string
	*types.Var
}

// state lists a struct's fields, and opens the package's structs that it holds by value.
func (p *pkg) state(t types.Type, prefix string) (fields []field) {
	s, ok := t.Underlying().(*types.Struct)
	if !ok {
		return nil
	}
	for f := range s.Fields() {
		var inner []field
		if named, ok := f.Type().(*types.Named); ok && named.Obj().Pkg() == p.types {
			inner = p.state(named, prefix+f.Name()+".")
		}
		if inner == nil {
			inner = []field{{prefix + f.Name(), f}}
		}
		fields = append(fields, inner...)
	}
	return fields
}

func isBool(t types.Type) bool { return types.Identical(t.Underlying(), types.Typ[types.Bool]) }

func (p *pkg) printSummary() {
	lines := 0
	for _, n := range p.lines {
		lines += n
	}
	fmt.Printf("%s: %d files, %d lines, %d functions, %d of them in the largest cycle of calls\n",
		p.name, len(p.lines), lines, len(p.functions), len(p.largestCycle()))

	type row struct {
		name                   string
		fields                 []field
		bools, shared, methods int
		writing, declaring     set
	}
	var rows []row
	for _, name := range p.types.Scope().Names() {
		t, ok := p.types.Scope().Lookup(name).(*types.TypeName)
		if !ok {
			continue
		}
		r := row{name: name, fields: p.state(t.Type(), ""), writing: set{}, declaring: set{}}
		for _, f := range r.fields {
			maps.Copy(r.writing, p.writers[f.Var])
			if isBool(f.Type()) {
				r.bools++
			}
			if len(p.writers[f.Var]) > 1 {
				r.shared++
			}
		}
		for object, fn := range p.functions {
			if receiver(object) == t {
				r.methods++
				r.declaring[fn.file] = true
			}
		}
		if len(r.fields)+r.methods >= 50 {
			rows = append(rows, r)
		}
	}
	slices.SortStableFunc(rows, func(a, b row) int { return len(b.fields) + b.methods - len(a.fields) - a.methods })
	fmt.Printf("  %-14s %6s %8s %17s %13s %7s %8s\n", "type", "fields", "booleans", "with many writers", "writing files", "methods", "in files")
	for _, r := range rows {
		fmt.Printf("  %-14s %6d %8d %17d %13d %7d %8d\n", r.name, len(r.fields), r.bools, r.shared, len(r.writing), r.methods, len(r.declaring))
	}

	var flags []string
	for _, object := range sortedBy(p.writers, func(o types.Object) (int, string) { return len(p.writers[o]), o.Name() }) {
		if isBool(object.Type()) && len(p.writers[object]) >= 3 {
			flags = append(flags, fmt.Sprintf("%s %d/%d", object.Name(), len(p.writers[object]), len(p.users[object])))
		}
	}
	fmt.Printf("  booleans that three files write (writing/using): %s\n", strings.Join(flags, ", "))

	var longest []string
	for _, f := range sortedBy(p.functions, func(f *types.Func) (int, string) { return p.functions[f].lines, f.Name() }) {
		if fn := p.functions[f]; len(longest) < 6 {
			longest = append(longest, fmt.Sprintf("%s.go:%s %d", fn.file, fn.name, fn.lines))
		}
	}
	fmt.Printf("  longest functions: %s\n\n", strings.Join(longest, ", "))
}

// sortedBy returns a map's keys, the largest first and then by name.
func sortedBy[K comparable, V any](m map[K]V, key func(K) (int, string)) []K {
	return slices.SortedFunc(maps.Keys(m), func(a, b K) int {
		sizeA, nameA := key(a)
		sizeB, nameB := key(b)
		return cmp.Or(sizeB-sizeA, cmp.Compare(nameA, nameB))
	})
}

func (p *pkg) printFields(name string) {
	t := p.types.Scope().Lookup(name)
	if t == nil {
		log.Fatalf("%s has no type %s", p.name, name)
	}
	for _, f := range p.state(t.Type(), "") {
		readers := maps.Clone(p.users[f.Var])
		maps.DeleteFunc(readers, func(file string, _ bool) bool { return p.writers[f.Var][file] })
		fmt.Printf("%s\twrite: %s\tread: %s\n", f.path, p.writers[f.Var], readers)
	}
}
