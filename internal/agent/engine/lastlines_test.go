package engine

import (
	"strings"
	"testing"
)

func TestLastLinesKeepTheErrorThatEndedAServer(t *testing.T) {
	for output, want := range map[string]string{
		"":                                   "",
		"0; 1; 2; 3; 4":                      "1; 2; 3; 4",
		"FATAL:  a; 0; 1; PANIC:  b; 3; 4":   "1; PANIC:  b; 3; 4",
		"FATAL:  a; HINT:  b; 0; 1; 2; 3; 4": "FATAL:  a; HINT:  b; 1; 2; 3; 4",
		"0; FATAL:  a; DETAIL:  b; 2; 3; 4":  "FATAL:  a; DETAIL:  b; 2; 3; 4",
		"PANIC:  a; client: FATAL:  b; FATAL:  terminating walreceiver; 1; 2; 3; 4": "PANIC:  a; 1; 2; 3; 4",
	} {
		if got := lastLines([]byte(strings.ReplaceAll(output, "; ", "\n"))); got != want {
			t.Errorf("of %q: %q, want %q", output, got, want)
		}
	}
}
