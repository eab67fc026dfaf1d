package effects

import (
	"regexp"
	"slices"
	"strings"
)

// newRowTarget matches where PL/pgSQL may assign to a trigger's row, or to the field that it captures. So does a comparison.
var newRowTarget = regexp.MustCompile(`(?i)\bnew"?\s*(?:\.\s*("[^"]*"|[^\s:=.\[;,()]+)(?:[.\[][^=;]*)?\s*)?:?=|\balias\s+for\s+"?new\b`)

// intoTargets captures the list after an INTO.
var intoTargets = regexp.MustCompile(`(?i)\b(?:into|for|foreach)\s+(?:strict\s+)?((?:[^\s,;(]+\s*,\s*)*[^\s,;(]+)`)

// mayRewrite reports whether an UPDATE may change a column that it does not assign.
func (w *walker) mayRewrite(u *unit, column string) (may bool) {
	if u.Layout != nil && slices.Contains(u.Layout.Generated, Column{Name: column, Computed: true}) {
		return true
	}
	w.reach([]nodeID{u.ID.at(actUpdate)}, func(n *node) ([]nodeID, bool) {
		body := n.PLpgSQL
		for _, list := range intoTargets.FindAllStringSubmatch(body, -1) {
			may = may || assignsField(strings.ReplaceAll(list[1], ",", "=;")+"=", column)
		}
		may = may || assignsField(body, column)
		return n.Uses, !may
	})
	return may
}

func assignsField(code, column string) bool {
	return slices.ContainsFunc(newRowTarget.FindAllStringSubmatch(code, -1), func(target []string) bool {
		return target[1] == "" || strings.EqualFold(strings.Trim(target[1], `"`), column)
	})
}
