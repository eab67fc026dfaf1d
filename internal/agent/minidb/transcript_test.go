package minidb_test

import (
	"slices"
	"strings"
	"testing"

	"holdfast/internal/tools/testkit"
	"holdfast/test/pgtest"
)

const transcriptTable = "create table t (id int primary key, v text)"

func playTranscript(t *testing.T, dsn string, c *pgtest.Case) {
	pgtest.Exec(t, dsn, transcriptTable)
	boss := map[string]string{"user": "boss"}
	stage := &pgtest.Stage{DSNs: []string{pgtest.As(t, dsn, "alice")}, Logins: map[string]map[string]string{"r": boss, "s": boss}}
	defer stage.Close()
	for _, step := range c.Steps {
		replies, err := stage.Do(step)
		if err != nil {
			t.Fatalf("%s: %v", step, err)
		}
		if !slices.Equal(replies.Brief(), step.Want) {
			t.Fatalf("%s\n  PostgreSQL:\n    %s\n  got:\n%s", step, strings.Join(step.Want, "\n    "), replies)
		}
	}
}

// TestProtocolTranscripts plays the replies recorded from PostgreSQL, for the cases within the subset.
func TestProtocolTranscripts(t *testing.T) {
	t.Parallel()
	transcripts, err := pgtest.Load("../../../test/protocol/testdata")
	testkit.Must(t, err)
	for _, transcript := range transcripts {
		for _, c := range transcript.Cases {
			if c.Has("basic") {
				t.Run(c.Name, func(t *testing.T) {
					t.Parallel()
					playTranscript(t, startStandalone(t).dsn, c)
				})
			}
		}
	}
}
