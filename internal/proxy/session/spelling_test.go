package session

import "testing"

func TestAValueIsKnownInAnotherSpelling(t *testing.T) {
	for _, c := range []struct {
		given, shown, kind, unit string
		same                     bool
	}{
		{"5000", "5s", "integer", "ms", true},
		{"60 s", "1min", "integer", "ms", true},
		{"1024", "8MB", "integer", "8kB", true},
		{"0s", "0", "integer", "ms", true},
		{"1.50", "1.5", "real", "", true},
		{"False", "off", "bool", "", true},
		{"WARNING", "warning", "enum", "", true},
		{"5000", "5s", "integer", "s", false},
		{"010", "10", "integer", "", false},
		{"1024", "16MB", "integer", "16kB", false},
		{"true", "off", "bool", "", false},
		{"Shop", "shop", "string", "", false},
		{"1", "on", "", "", false},
	} {
		if got := SurelyMeans(c.given, c.shown, c.kind, c.unit); got != c.same {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}
