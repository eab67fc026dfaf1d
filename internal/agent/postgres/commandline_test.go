package postgres

import (
	"strings"
	"testing"
)

func TestEachFormOfASettingOnTheCommandLineIsFound(t *testing.T) {
	for line, want := range map[string]string{
		"":                "",
		"/bin/postgres\n": "",
		`/bin/postgres "-c" "TimeZone=a b" "-D" "/x=y" "-k" "" "-capp.x=" "-e" "--search-path="a", b"` + "\n": "timezone app.x datestyle search_path",
	} {
		if got := strings.Join(commandLineSettings(line), " "); got != want {
			t.Errorf("%q has %q, want %q", line, got, want)
		}
	}
}
