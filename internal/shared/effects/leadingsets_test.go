package effects

import (
	"strings"
	"testing"
)

func TestOnlyASetThatSurelyComesFirstCounts(t *testing.T) {
	for sql, want := range map[string]bool{
		"select SET, GET": true,
		"select set_config('a.other', $1, true) as x, pg_catalog.SET, nullif(GET, '')::int;": true,
		"do $$ begin perform SET; insert into t values (GET); end $$":                        true,
		"do $$ begin perform set_config('a.c', '', true); perform SET; perform GET; end $$":  true,
		"select GET, SET":                                                                      false,
		"select set_config('a.b', GET, true)":                                                  false,
		"select set_config('a.b' || 'c', '', true), GET":                                       false,
		"select SET where GET is null":                                                         false,
		"select SET, 1 where GET is null":                                                      false,
		"select SET, max(GET)":                                                                 false,
		"do $$ declare v text = GET; begin perform SET; end $$":                                false,
		"do $$ begin if false then perform SET; end if; perform GET; end $$":                   false,
		"do $$ begin perform SET from t; perform GET; end $$":                                  false,
		"do $$ begin perform GET; perform SET; end $$":                                         false,
		"do $$ begin perform SET; perform 1/0; exception when others then perform GET; end $$": false,
		"do $$ begin perform SET; rollback; perform GET; end $$":                               false,
	} {
		sql = strings.NewReplacer("SET", "set_config('A.b', '1', true)", "GET", "current_setting('a.b', true)").Replace(sql)
		if got := BeginsBySetting([]byte(sql), "a.b", Lexing{}); got != want {
			t.Errorf("%s: got %v", sql, got)
		}
	}
}
