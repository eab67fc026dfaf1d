package config

import (
	"encoding"
	"fmt"
	"reflect"
	"strings"
)

// key is one leaf of a File, under its dotted name.
type key struct {
	name  string
	value reflect.Value
}

// keys lists the leaves in the order of their declaration. A list or a map is one leaf.
func (f *File) keys() []key { return appendKeys(nil, "", reflect.ValueOf(f).Elem()) }

func appendKeys(keys []key, prefix string, table reflect.Value) []key {
	for field, value := range table.Fields() {
		if !field.IsExported() {
			continue
		}
		name, _, _ := strings.Cut(field.Tag.Get("toml"), ",")
		if _, leaf := value.Interface().(encoding.TextMarshaler); leaf || value.Kind() != reflect.Struct {
			keys = append(keys, key{prefix + name, value})
		} else {
			keys = appendKeys(keys, prefix+name+".", value)
		}
	}
	return keys
}

// Entry is a key and its value, for display. Secrets are hidden.
type Entry struct{ Key, Value, Default string }

// Entries lists every key of the file.
func (f *File) Entries() []Entry {
	var entries []Entry
	defaults := Default().keys()
	for i, k := range f.keys() {
		entries = append(entries, Entry{k.name, k.String(), defaults[i].String()})
	}
	return entries
}

func (k key) String() string {
	if m, ok := k.value.Interface().(encoding.TextMarshaler); ok {
		text, _ := m.MarshalText() // ours never fail
		return string(text)
	}
	if k.value.IsZero() && k.value.Kind() != reflect.Bool && k.value.Kind() != reflect.Int {
		return ""
	}
	if settings, ok := k.value.Interface().(map[string]any); ok {
		// A server setting may hold a password, as archive_command does.
		return fmt.Sprintf("(%d settings)", len(settings))
	}
	if nodes, ok := k.value.Interface().([]Node); ok {
		var names []string
		for _, n := range nodes {
			names = append(names, n.Name+" at "+n.SQL)
		}
		return strings.Join(names, ", ")
	}
	return fmt.Sprint(k.value.Interface())
}
