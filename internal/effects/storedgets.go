package effects

import (
	"regexp"
	"strings"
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
		if name := args.texts(0)[0]; (name == hole || strings.Contains(name, ".")) && !yield(LowerASCII(name), call.Lenient && args.isTrue(1)) {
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

// LowerASCII folds a setting's name as the server does.
func LowerASCII(name string) string { return string(dialect{}.appendLower(nil, []byte(name))) }

// StoredGets lists, in order, the custom settings that the database's own objects read by a
// constant name, unless they take one that was never made for an empty one. Do not change the list.
func (a *Analyzer) StoredGets() []string { return a.catalog.gets }

// StoredReads is StoredGets with those too. all says that an expression of theirs computes a name.
func (a *Analyzer) StoredReads() (names []string, all bool) {
	return a.catalog.reads, a.catalog.readers[hole] > 0
}
