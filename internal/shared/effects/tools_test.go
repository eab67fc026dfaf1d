package effects_test

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	. "holdfast/internal/shared/effects"
	"holdfast/internal/shared/sqltext"
	"holdfast/internal/tools/testkit"
)

// Nothing that pg_dump or psql's describe commands send may pin a backend, and
// neither may anything in the dump.
func TestPostgresToolsAreUnderstood(t *testing.T) {
	testkit.EachVersion(t, func(t *testing.T, version int) {
		server := testkit.StartPostgres(t, version, "logging_collector=on", "log_destination=jsonlog", "log_filename=all.log")
		conn := connect(t, server.DSN)
		execute(t, conn, ReadFile(t, "testdata/schema.sql"))
		a := AnalyzerOf(t, load(t, conn))
		run := func(tool string, args ...string) string {
			command := testkit.Command(t, filepath.Join(server.Bin, tool), append(args, "-d", server.DSN)...)
			command.Env = append(os.Environ(), "PGOPTIONS=-c log_statement=all")
			output, err := command.Output()
			testkit.Must(t, err)
			return string(output)
		}
		dump := regexp.MustCompile(`(?m)^\\.*$`).ReplaceAllString(run("pg_dump", "--inserts", "--clean"), "")
		var commands []string
		for _, command := range []string{`\d+ public.*`, `\df+`, `\dT+`, `\do+`, `\dp`, `\du`, `\l+`, `\dx+`, `\dconfig`, `\sf odd`, "select 'last'"} {
			commands = append(commands, "-c", command)
		}
		run("psql", append(commands, "-X")...)

		texts := loggedStatements(t, server)
		for _, span := range sqltext.Split([]byte(dump), Lexing{}, nil) {
			texts = append(texts, dump[span.Start:span.End])
		}
		for _, text := range append(texts, dump) {
			for _, s := range a.Analyze([]byte(text), Lexing{}).Statements {
				if s.Flags&Opaque != 0 {
					t.Errorf("this is Opaque: %.400s", text)
				}
			}
		}
		if len(texts) < 500 {
			t.Errorf("only %d statements were checked", len(texts))
		}
	})
}

func loggedStatements(t *testing.T, server *testkit.Postgres) (texts []string) {
	var log []byte
	testkit.Eventually(t, "the log has the last statement", func() (err error) {
		if log, err = os.ReadFile(filepath.Join(server.DataDir, "log", "all.json")); err == nil && !strings.Contains(string(log), "select 'last'") {
			err = errors.New("not yet")
		}
		return err
	})
	for line := range strings.Lines(string(log)) {
		var entry struct{ Message string }
		testkit.Must(t, json.Unmarshal([]byte(line), &entry))
		if text, ok := strings.CutPrefix(entry.Message, "statement: "); ok {
			texts = append(texts, text)
		}
	}
	return texts
}
