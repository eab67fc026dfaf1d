package entrance

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"time"

	"holdfast/internal/agent/engine"
	"holdfast/internal/agent/postgres/pgnode"
)

const hbaCheckTimeout = 10 * time.Second

// namesFile matches a rule that may read another file, whose path may be relative to the real rules.
var namesFile = regexp.MustCompile(`^\s*include|(^|[\s,])@`)

// hbaComplaint matches what the server says of a line.
var hbaComplaint = regexp.MustCompile(`(?m)^LOG:  (.*)\n(?:(?:DETAIL|HINT): .*\n)*CONTEXT:  line (\d+) of`)

// CheckHBA lets PostgreSQL judge the user's rules. Only a postmaster reads them, and it wants a control file first. So one is
// started on a copy of that file alone, and ends for lack of a log. Without a database, the server's first start is the judge.
func CheckHBA(binDir, runAs, dataDir string, rules []string) error {
	control, err := os.ReadFile(filepath.Join(dataDir, "global", "pg_control"))
	if err != nil || len(rules) == 0 {
		return nil //nolint:nilerr // see above
	}
	t, err := pgnode.FindTools(engine.Options{BinDir: binDir, RunAs: runAs})
	if err != nil {
		return err
	}
	dir, err := os.MkdirTemp("", "holdfast-hba-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	for _, name := range []string{"global", "pg_notify", "pg_dynshmem"} {
		err = errors.Join(err, os.Mkdir(filepath.Join(dir, name), 0o700), t.Own(filepath.Join(dir, name)))
	}
	err = errors.Join(err, t.Own(dir),
		t.WriteQuickly(filepath.Join(dir, "global", "pg_control"), string(control)),
		t.WriteQuickly(filepath.Join(dir, "PG_VERSION"), fmt.Sprintln(t.Version)),
		t.WriteQuickly(filepath.Join(dir, "postgresql.conf"), ""),
		t.WriteQuickly(filepath.Join(dir, "pg_hba.conf"), withoutFiles(rules)+agentRule+"\n"))
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(context.Background(), hbaCheckTimeout)
	defer cancel()
	cmd := t.Command(ctx, "postgres", "-D", dir, "-h", "", "-k", "@holdfast-"+rand.Text(), "-N", "5", "-B", "128", "-c", "log_line_prefix=")
	cmd.Cancel, cmd.WaitDelay = func() error { return cmd.Process.Signal(syscall.SIGQUIT) }, time.Second
	output, _ := engine.Collect(cmd) // it always fails
	if !strings.Contains(string(output), "FATAL:  could not load") {
		return nil
	}
	var faults []error
	for _, match := range hbaComplaint.FindAllSubmatch(output, -1) {
		if !strings.Contains(string(match[1]), "cannot match because") { // which is no mistake, and depends on settings
			faults = append(faults, fmt.Errorf("agent.hba, line %s: %s", match[2], match[1]))
		}
	}
	if faults == nil {
		return errors.New("agent.hba: PostgreSQL cannot load these rules")
	}
	return errors.Join(faults...)
}

// withoutFiles returns the text of the rules, with empty lines for each that names a file. A backslash continues a rule on the next line.
func withoutFiles(rules []string) (text string) {
	written, joined := "", ""
	lines := strings.Split(strings.Join(rules, "\n"), "\n")
	for i, line := range lines {
		start, continues := strings.CutSuffix(strings.TrimRight(line, "\r"), `\`)
		if written, joined = written+line+"\n", joined+start; continues && i < len(lines)-1 {
			continue
		}
		if namesFile.MatchString(joined) {
			written = strings.Repeat("\n", strings.Count(written, "\n"))
		}
		text, written, joined = text+written, "", ""
	}
	return text
}
