package effects

import (
	"regexp"
	"slices"
	"strings"

	"holdfast/internal/shared/sqltext"
)

// settingRead matches current_setting of a constant name, with the NULLIF or COALESCE
// around it if there is one. Quotes are doubled within dynamic SQL.
var settingRead = regexp.MustCompile(`(?i)(\b(?:nullif|coalesce)\s*\(\s*(?:pg_catalog\.)?)?\bcurrent_setting"?\s*\(\s*'+([^'\s.]+\.[^'\s]+)'+` +
	`((?:::\w+)?\s*,\s*true\s*\)\s*,\s*(?:'')+(?:::\w+)?\s*\))?`)

// settingTest matches what follows the name where code only tests for some other value.
var settingTest = regexp.MustCompile(`(?i)^(?:::\w+)?\s*,\s*true\s*(?:\)\s*=\s*'[^']+'\s*(?:then|and|or)\b|\)\s*is\s+(?:not\s+)?distinct\s+from\s*'[^']|` +
	`\)\s*,\s*'([^']+)'\s*\)\s*(?:=|<>|!=)\s*'([^']+)')`)

// storedReads yields the custom settings that a node's code reads by name, and whether it takes one that
// was never made for an empty one. An expression that computes the name gives a hole.
func (c *code) storedReads(yield func(name string, lenient bool) bool) {
	for _, call := range c.Calls {
		if argumentsMatter[call.Name] != getsSetting {
			continue
		}
		args := constantArguments(call.Args)
		if name := args.texts(0)[0]; (name == sqltext.Hole || strings.Contains(name, ".")) && !yield(LowerASCII(name), call.Lenient && args.isTrue(1)) {
			return
		}
	}
	if body := c.SQL + c.PLpgSQL; strings.Contains(strings.ToLower(body), "current_setting") {
		for _, at := range settingRead.FindAllStringSubmatchIndex(body, -1) {
			test := settingTest.FindStringSubmatch(body[at[1]:])
			if !yield(LowerASCII(body[at[4]:at[5]]), at[2] >= 0 && at[6] >= 0 || test != nil && (test[1] == "" || test[1] != test[2])) {
				return
			}
		}
	}
}

// parameterRead matches current_setting of a variable, or of a constant and then a variable, with the NULLIF or COALESCE around it.
var parameterRead = regexp.MustCompile(`(?i)(\b(?:nullif|coalesce)\s*\(\s*(?:pg_catalog\.)?)?\bcurrent_setting"?\s*\(\s*(?:(?:concat|format)\s*\(\s*)?` +
	`(?:'([^'%]*)(?:%s)?'(?:::\w+)?\s*(?:\|\||,)\s*)?[\w$]+(\s*\)?\s*,\s*true\s*\)\s*,\s*''(?:::\w+)?\s*\))?`)

// firstConstant matches what follows a function's name in a call whose first argument is a constant.
var firstConstant = regexp.MustCompile(`^"?\s*\(\s*'+([^']+)'`)

var customName = regexp.MustCompile(`^[a-z_]\w*(?:\.[a-z_]\w*)+$`)

// mayPassNames reports whether a unit bears on passedGets.
func mayPassNames(u *unit) bool {
	return u.ID.kind() == ofFunction || slices.ContainsFunc(u.Nodes, func(n *node) bool { return n.Passes != nil })
}

// passedGets lists the custom settings that stored code most likely reads by giving a constant to a wrapper.
func (c *catalog) passedGets() (names []string) {
	prefixes := map[string][]string{} // by the wrapper's name
	for name := range c.telling {
		for _, f := range c.named(name).functions {
			if f.Wrapper != nil && f.Wrapper.Prefixes != nil {
				prefixes[name] = sortedOnce(append(prefixes[name], f.Wrapper.Prefixes...))
			}
		}
	}
	add := func(function, arg string) {
		for _, prefix := range prefixes[function] {
			if name := LowerASCII(prefix + arg); customName.MatchString(name) {
				names = append(names, name)
			}
		}
	}
	for bucket := 0; bucket < buckets && len(prefixes) > 0; bucket++ {
		for _, u := range c.units[bucket] {
			for _, n := range u.Nodes {
				for _, call := range n.Passes {
					if f := c.wrapperAt(call.Function); f != nil && len(call.Args) > 0 {
						add(f.Name, call.Args[0])
					}
				}
				for function := range prefixes {
					for _, rest := range strings.Split(n.SQL+n.PLpgSQL, function)[1:] {
						if arg := firstConstant.FindStringSubmatch(rest); arg != nil {
							add(function, arg[1])
						}
					}
				}
			}
		}
	}
	return names
}

// strictPrefixes gives wrapper.Prefixes.
func strictPrefixes(body string) (prefixes []string) {
	for _, read := range parameterRead.FindAllStringSubmatch(body, -1) {
		if read[1] == "" || read[3] == "" {
			prefixes = append(prefixes, read[2])
		}
	}
	return prefixes
}

// LowerASCII folds a setting's name as the server does.
func LowerASCII(name string) string { return string(sqltext.Dialect{}.AppendLower(nil, []byte(name))) }

// StoredGets lists, in order, the custom settings that the database's own objects read by a
// constant name, unless they take one that was never made for an empty one. Do not change the list.
func (a *Analyzer) StoredGets() []string { return a.catalog.gets }

// StoredReads is StoredGets with those too. all says that an expression of theirs computes a name.
func (a *Analyzer) StoredReads() (names []string, all bool) {
	return a.catalog.reads, a.catalog.readers[sqltext.Hole] > 0
}
