package effects

import (
	"fmt"
	"strings"
	"testing"

	"holdfast/internal/shared/sqltext"
)

func TestSavepointsAreReadAsTheParserReadsThem(t *testing.T) {
	words := append(strings.Fields(`savepoint RELEASE rollback to work S_1 "s""1" U&"s1" select 1 '1' ; /*1*/ é1`), "", strings.Repeat("s1", 40))
	read := 0
	for n := range len(words) * len(words) * len(words) * len(words) * len(words) {
		text := ""
		for range 5 {
			text, n = text+words[n%len(words)]+" ", n/len(words)
		}
		s := sqltext.Scanner{Text: []byte(text)}
		if plain := plainSavepoint(s); plain != nil {
			read++
			if got, want := fmt.Sprintf("%+v", plain), fmt.Sprintf("%+v", newAnalysis(emptyCatalog()).statements(s, nil)); got != want {
				t.Fatalf("%s\nwithout the parser: %s\nwith it: %s", text, got, want)
			}
		}
	}
	if read < 100 {
		t.Errorf("only %d were read without the parser", read)
	}
}
