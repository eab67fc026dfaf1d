package startup

import (
	"testing"

	"holdfast/internal/shared/effects"
)

func TestSETIsExactOnlyIfTheServerSpellsTheValueAlike(t *testing.T) {
	for _, c := range []struct {
		name, value, command string
		exact                bool
	}{
		{"work_mem", "8MB", `SET SESSION "work_mem" = E'8MB'`, true},
		{"app.a", "it's", `SET SESSION "app"."a" = E'it\x27s'`, true},
		{"search_path", "a, b", `SET SESSION "search_path" = E'a', E'b'`, true},
		{"search_path", `A,"B"`, `SET SESSION "search_path" = E'a', E'B'`, false},
		{`app."a`, "1", "", false},
	} {
		if command, exact := setCommand(c.name, c.value, false); string(command) != c.command || exact != c.exact {
			t.Errorf("%s = %s gives %s, exact: %v", c.name, c.value, command, exact)
		}
	}
}

func TestARollbackMakesAValueDueAgain(t *testing.T) {
	r := Restoration{putOff: []startupValue{{name: "app.a", value: "1"}}}
	r.Note(&effects.Statement{Kind: effects.Savepoint}, 1)
	if r.Note(&effects.Statement{Sets: []effects.Setting{{Name: "app.a"}}}, 2); r.Owes() {
		t.Fatal("a value that has been replaced is still owed")
	}
	if r.RolledBackTo(1); !r.Owes() {
		t.Error("it is not owed after the rollback")
	}
}
