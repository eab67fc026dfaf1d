package config

import (
	"cmp"
	"encoding"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"

	"github.com/agnivade/levenshtein"
	"github.com/pelletier/go-toml/v2"
	"github.com/pelletier/go-toml/v2/unstable"
)

// problem is a fault in the value of a key. The tables of a list are numbered
// from 1, as in "node[2].sql".
type problem struct {
	key string
	err error
}

// source is the text of a file, kept so that errors can name lines.
type source struct {
	path string
	text []byte
}

// report joins problems into one error, or returns nil if there are none.
func (s *source) report(problems []problem) error {
	var errs []error
	lines := s.lines()
	for _, p := range problems {
		place := s.path
		table, _, _ := strings.Cut(p.key, ".")
		if line := cmp.Or(lines[p.key], lines[table]); line > 0 {
			place = fmt.Sprintf("%s:%d", s.path, line)
		}
		errs = append(errs, fmt.Errorf("%s: %s: %w", place, p.key, p.err))
	}
	return errors.Join(errs...)
}

// lines finds the line of each key, and of each table of a list.
func (s *source) lines() map[string]int {
	lines, counts := map[string]int{}, map[string]int{}
	var parser unstable.Parser
	var table string
	for parser.Reset(s.text); parser.NextExpression(); {
		expr := parser.Expression()
		var parts []string
		var line int
		for it := expr.Key(); it.Next(); {
			parts = append(parts, string(it.Node().Data))
			line = parser.Shape(it.Node().Raw).Start.Line
		}
		name := strings.Join(parts, ".")
		switch expr.Kind {
		case unstable.Table:
			table = name + "."
		case unstable.ArrayTable:
			counts[name]++
			name = fmt.Sprintf("%s[%d]", name, counts[name])
			table, lines[name] = name+".", line
		default:
			lines[table+name] = line
		}
	}
	return lines
}

// typography looks like TOML's spaces and quotes, but is not.
const typography = "\u00a0\u2018\u2019\u201c\u201d"

// explain rewords the decoder's error. It never uses the decoder's excerpt of
// the file, which may show a secret.
func (s *source) explain(err error) error {
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		var errs []error
		for _, e := range unknown.Errors {
			line, _ := e.Position()
			name := strings.Join(e.Key(), ".")
			errs = append(errs, fmt.Errorf("%s:%d: unknown key %s; the nearest is %s", s.path, line, name, nearest(name)))
		}
		return errors.Join(errs...)
	}
	if e, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, _ := e.Position()
		text := strings.TrimPrefix(e.Error(), "toml: ")
		if lines := strings.Split(string(s.text), "\n"); line <= len(lines) && strings.ContainsAny(lines[line-1], typography) {
			text = "this line has a no-break space or a curly quote, as text from a web page often does; type it again"
		}
		if name := strings.Join(e.Key(), "."); name != "" {
			if want := expected(name); want != "" && strings.HasPrefix(text, "cannot ") {
				text = "the value must be " + want
			}
			text = name + ": " + text
		}
		return fmt.Errorf("%s:%d: %s", s.path, line, text)
	}
	return cmp.Or(s.report(s.bareValues()), fmt.Errorf("%s: %w", s.path, err))
}

// bareValues finds durations and sizes that are wrong and not in quotes. The
// decoder reports those without their place.
func (s *source) bareValues() (problems []problem) {
	var tree map[string]any
	_ = toml.Unmarshal(s.text, &tree) // then there is nothing to find
	for _, k := range Default().keys() {
		var value any = tree
		for part := range strings.SplitSeq(k.name, ".") {
			table, _ := value.(map[string]any)
			value = table[part]
		}
		if target, ok := k.value.Addr().Interface().(encoding.TextUnmarshaler); ok && value != nil {
			if err := target.UnmarshalText(fmt.Append(nil, value)); err != nil {
				problems = append(problems, problem{k.name, err})
			}
		}
	}
	return problems
}

// allKeys is File.keys with the keys of a [[node]].
func allKeys() []key {
	return appendKeys(Default().keys(), "node.", reflect.ValueOf(Node{}))
}

// expected describes the kind of value that a key takes.
func expected(name string) string {
	for _, k := range allKeys() {
		if k.name != name {
			continue
		}
		switch k.value.Interface().(type) {
		case bool, *bool:
			return "true or false, without quotes"
		case int, *int:
			return "a whole number, without quotes"
		case string, Secret:
			return "a string in quotes"
		case []string:
			return `a list such as ["a", "b"]`
		case []Node:
			return "a list of tables, each headed [[node]]"
		}
	}
	return ""
}

// pgbouncerNames are settings that people bring along, and our keys for them.
var pgbouncerNames = map[string]string{
	"listen_addr": "proxy.listen", "listen_port": "proxy.listen", "so_reuseport": "proxy.reuse_port",
	"default_pool_size": "backends", "max_db_connections": "backends", "pool_size": "backends",
	"max_client_conn": "proxy.limits.clients", "query_wait_timeout": "proxy.limits.queue_timeout",
	"auth_hba_file": "proxy.hba_file", "admin_users": "proxy.console.admins",
	"max_prepared_statements": "proxy.limits.backend_statements",
}

// nearest returns the key or table whose name is most like the unknown one.
// The last part weighs most, so that a right key in the wrong table is found.
func nearest(unknown string) string {
	var names []string
	for _, k := range allKeys() {
		names = append(names, k.name)
		if i := strings.LastIndexByte(k.name, '.'); i > 0 {
			names = append(names, k.name[:i])
		}
	}
	unknown = strings.ToLower(unknown)
	last := func(name string) string { return name[strings.LastIndexByte(name, '.')+1:] }
	if name, ok := pgbouncerNames[last(unknown)]; ok {
		return name
	}
	distance := func(name string) int {
		return 3*levenshtein.ComputeDistance(last(unknown), last(name)) + levenshtein.ComputeDistance(unknown, name)
	}
	return slices.MinFunc(names, func(a, b string) int { return distance(a) - distance(b) })
}
