package sharing

import (
	"testing"

	"holdfast/internal/agent/postgres/pgconf"
)

func TestALineWrittenByHandMeansTheSameToAlterSystem(t *testing.T) {
	for line, want := range map[string]string{
		`a = 9MB # more`:                 `E'9MB'`,
		`a 9MB#more`:                     `E'9MB'`,
		`a'x'`:                           `E'x'`,
		`a = 'x # y'`:                    `E'x # y'`,
		`a = 'it''s # y' # isn't 'it'`:   `E'it''s # y'`,
		`a = 'it\'s # \\' # z`:           `E'it''s # \\'`,
		`a = '\101\t\q\\t'`:              "E'A\tq\\\\t'",
		`search_path = 'App, "App"' # z`: `E'app', E'App'`,
	} {
		var got string
		for name, value := range pgconf.Parse([]byte(line)) {
			got = arguments(name, value)
		}
		if got != want {
			t.Errorf("%s gives %s, want %s", line, got, want)
		}
	}
}

func TestWhichOverridesAreShared(t *testing.T) {
	for name, want := range map[string]bool{
		"include_vat.rate": true, "recovery_target.days": true, "ssl_app.key_file": true, "unix_socket_app.path": true,
		"include": false, "include_dir": false, "recovery_target_action": false, "ssl_key_file": false, "sync_replication_slots": false,
	} {
		if got := len(pgconf.Values{name: "'on'"}.Shared()) == 1; got != want {
			t.Errorf("%s is shared: %t", name, got)
		}
	}
}
