package effects_test

import (
	"testing"

	"holdfast/internal/effects"
)

func TestLoadIsSpeltByTheCommandAndNotByProse(t *testing.T) {
	for value, want := range map[string]bool{
		"LOAD 'auto_explain'":               true,
		"1; load E'$libdir/x' ; select 1":   true,
		"load 'auto_explain' -- for plans":  true,
		"load 'auto_'\n'explain'":           true,
		"select run('load ''x''') from t":   true,
		"1; load $a$x$a$":                   true,
		"load '":                            true,
		"load '%s'":                         true,
		"load $":                            true,
		"1; -- why\nload 'x'":               true,
		"do $$ begin load 'x'; end $$":      true,
		"if true then set seed = 0; end if": true,
		"save, then load 'backup'.":         false,
		"dig, then set seed to 5 cm":        false,
		"Load 'A12' is late":                false,
		"load '%' done":                     false,
		"Load $500":                         false,
		"weighed; load 'A12' or 'B7' first": false,
	} {
		if got := effects.SpeltIn(value)&effects.SpellsOpaque != 0; got != want {
			t.Errorf("%q spells it: %v, want %v", value, got, want)
		}
	}
}
