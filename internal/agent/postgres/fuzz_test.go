package postgres

import (
	"maps"
	"testing"

	"holdfast/internal/agent/postgres/pgconf"
)

// What one agent reads of ALTER SYSTEM's file, the others write, and must then read alike.
func FuzzOverrides(f *testing.F) {
	f.Add([]byte("# Do not edit\nwork_mem = '4MB'\nApp.Note='it''s = \\n'\r\nmax_connections 200\n"))
	f.Fuzz(func(t *testing.T, text []byte) {
		read := pgconf.Parse(text)
		if again := pgconf.Parse(read.Text()); !maps.Equal(read, again) {
			t.Fatalf("%q was read back as %q", read, again)
		}
	})
}
