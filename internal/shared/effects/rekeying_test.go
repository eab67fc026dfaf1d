package effects

import (
	"testing"

	"holdfast/internal/shared/sqltext"
)

func TestWhichTriggersMayAssignTheKey(t *testing.T) {
	for body, want := range map[string]bool{
		`new.id := 1`:                                  true,
		`NEW . "id" = 1`:                               true,
		`new.id /* c */ := 1`:                          true,
		`new.U&"id" := 1`:                              true,
		`old.id := 1`:                                  true,
		`f.new.id := 1`:                                true,
		`new := old`:                                   true,
		`select 1, 2 into /* c */ new.n, new.id`:       true,
		`select 1 into strict"new".id`:                 true,
		`select * into new from t`:                     true,
		`execute q into new.id`:                        true,
		`fetch c into new.id`:                          true,
		`get diagnostics new.id = row_count`:           true,
		`for new.id in select 1 loop end loop`:         true,
		`call give(new.id)`:                            true,
		`declare r alias for new; begin r.id = 1; end`: true,
		`new.updated = now()`:                          false,
		`select 1 into new.n`:                          false,
		`if new.id = old.id then null; end if`:         false,
		`insert into log values (new.id)`:              false,
	} {
		if got := assignsField(sqltext.Scanner{Text: []byte("begin " + body + "; return new; end")}, "id"); got != want {
			t.Errorf("%s: got %t", body, got)
		}
	}
}

func TestACopyOfNewIsNew(t *testing.T) {
	for body, want := range map[string]string{
		`DECLARE _new record; BEGIN _new := NEW; _new."at" = NOW(); RETURN _NEW; END`: `begin new."at" = NOW(); RETURN new; END`,
		`declare r record; begin r := new; r.n := 1; return new; end`:                 "",
		`declare r record; begin r := old; return r; end`:                             "",
		`declare r record; begin r := new; update t set n = t.r; return r; end`:       "",
		`declare`: "",
	} {
		if got := withoutCopyOfNew(body); got != want && (want != "" || got != body) {
			t.Errorf("%s: got %s", body, got)
		}
	}
}
