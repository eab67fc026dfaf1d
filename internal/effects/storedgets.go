package effects

import (
	"regexp"
	"slices"
	"strings"
)

// settingRead matches current_setting of a constant name, with the NULLIF or COALESCE
// around it if there is one. Quotes are doubled within dynamic SQL.
var settingRead = regexp.MustCompile(`(?i)(\b(?:nullif|coalesce)\s*\(\s*(?:pg_catalog\.)?)?\bcurrent_setting"?\s*\(\s*'+([^'\s.]+\.[^'\s]+)'+` +
	`((?:::\w+)?\s*,\s*true\s*\)\s*,\s*(?:'')+(?:::\w+)?\s*\))?`)

// storedGets returns the custom settings that a node's code reads by name, and can tell from ones that were never made.
func (c *code) storedGets() (names []string) {
	for _, call := range c.Calls {
		if argumentsMatter[call.Name] != getsSetting || len(call.Args) == 0 || call.Lenient && constantArguments(call.Args).isTrue(1) {
			continue
		}
		if name := call.Args[0]; strings.Contains(name, ".") && !strings.Contains(name, hole) {
			names = append(names, lowerASCII(name))
		}
	}
	if body := c.SQL + c.PLpgSQL; strings.Contains(strings.ToLower(body), "current_setting") {
		for _, match := range settingRead.FindAllStringSubmatch(body, -1) {
			if match[1] == "" || match[3] == "" {
				names = append(names, lowerASCII(match[2]))
			}
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

func lowerASCII(name string) string { return string(dialect{}.appendLower(nil, []byte(name))) }

// StoredGets lists, in order, the custom settings that the database's own objects read by a
// constant name, unless they take one that was never made for an empty one. Do not change the list.
func (a *Analyzer) StoredGets() []string { return a.catalog.gets }

// OfModule tells whether a known module owns the dotted setting, which then has a default once that is loaded.
func (a *Analyzer) OfModule(setting string) bool {
	prefix, _, _ := strings.Cut(setting, ".")
	return a.catalog.modulePrefixes[prefix]
}
