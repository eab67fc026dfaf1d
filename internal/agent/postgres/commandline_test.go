package postgres

import (
	"strings"
	"testing"

	"holdfast/internal/agent/postgres/pgconf"
)

func TestEachFormOfASettingOnTheCommandLineIsFound(t *testing.T) {
	for line, want := range map[string]string{
		"":                "",
		"/bin/postgres\n": "",
		`/bin/postgres "-c" "TimeZone=a b" "-D" "/x=y" "-k" "" "-capp.x=" "-e" "--search-path="a", b"` + "\n": `app.x = '' datestyle = '' search_path = '"a", b' timezone = 'a b'`,
	} {
		if got := strings.TrimSpace(strings.ReplaceAll(pgconf.Format(commandLineSettings(line)), "\n", " ")); got != want {
			t.Errorf("%q has %q, want %q", line, got, want)
		}
	}
}
