package drivers

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"holdfast/internal/tools/local"
	"holdfast/internal/tools/testkit"
	"holdfast/test/pgtest"
)

// knownDifferences are the tests of pgx that pass directly and may fail
// through a proxy. docs/compatibility.md gives the reason for each.
var knownDifferences = slices.Concat(tooLong, []string{
	"pgconn.TestConnectProtocolVersion32",
})

// tooLong are the known differences that would take minutes, and so are not run through a proxy.
var tooLong = []string{"pgx.TestListenNotifyWhileBusyIsSafe"}

// What pgx's own set-up script creates, less the roles for kinds of login that the run does not use.
var pgxSetup = []string{
	"create extension hstore; create extension ltree; create domain uint64 as numeric(20,0)",
	`create user " tricky, ' } "" \ test user " superuser password 'secret'`,
	"create user pgx_scram superuser password 'secret'",
}

var (
	declaration  = regexp.MustCompile(`(?ms)^func (\w+)[(\[].*?^}`)
	identifier   = regexp.MustCompile(`\w+`)
	usesDatabase = regexp.MustCompile(`PGX_TEST_(DATABASE|(TCP|SCRAM_PASSWORD)_CONN_STRING)|defaultConnTestRunner`)
	ownAddress   = regexp.MustCompile(`host=[^%]|Host(:| =) +"|Port(:| =) +\d`)
)

// databaseTests finds, for each of pgx's packages, the tests that use the given
// database, themselves or through a helper. It leaves out those that also name
// an address of their own, so that the run dials nothing else.
func databaseTests(t *testing.T, root string) map[string][]string {
	functions := map[string]map[string]string{}
	testkit.Must(t, filepath.WalkDir(root, func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, "_test.go") {
			return err
		}
		source, err := os.ReadFile(path)
		dir := filepath.Dir(path)
		if functions[dir] == nil {
			functions[dir] = map[string]string{}
		}
		for _, match := range declaration.FindAllStringSubmatch(string(source), -1) {
			functions[dir][match[1]] = match[0]
		}
		return err
	}))
	tests := map[string][]string{}
	for dir, bodies := range functions {
		for name := range bodies {
			text := withCallees(bodies, name, map[string]bool{})
			if strings.HasPrefix(name, "Test") && usesDatabase.MatchString(text) && !ownAddress.MatchString(text) {
				tests[dir] = append(tests[dir], name)
			}
		}
	}
	return tests
}

func withCallees(bodies map[string]string, name string, seen map[string]bool) string {
	if seen[name] || bodies[name] == "" {
		return ""
	}
	seen[name] = true
	text := bodies[name]
	for _, callee := range identifier.FindAllString(text, -1) {
		text += withCallees(bodies, callee, seen)
	}
	return text
}

func packageName(dir string) string {
	if name := filepath.Base(dir); !strings.Contains(name, "@") {
		return name
	}
	return "pgx"
}

// outcome is how one of pgx's tests ended, with the output of its subtests.
type outcome struct{ action, output string }

// keywords turns a URL into the form to which pgx's tests append options.
func keywords(t *testing.T, dsn string) string {
	c, err := pgconn.ParseConfig(dsn)
	testkit.Must(t, err)
	return fmt.Sprintf("host=%s port=%d user=%s password=%s dbname=%s", c.Host, c.Port, c.User, c.Password, c.Database)
}

// buildPgxSuite returns each package's test program. Some of the tests set timers of half a second, so no compiler may run beside them.
func buildPgxSuite(t *testing.T, tests map[string][]string) map[string]string {
	programs := map[string]string{}
	for dir := range tests {
		programs[dir] = filepath.Join(t.TempDir(), packageName(dir)+".test")
		if output, err := testkit.Command(t, "go", "test", "-C", dir, "-c", "-o", programs[dir]).CombinedOutput(); err != nil {
			t.Fatalf("%v\n%s", err, output)
		}
	}
	return programs
}

// runPgxSuite runs the packages side by side, as "go test ./..." would.
func runPgxSuite(t *testing.T, programs map[string]string, tests map[string][]string, dsn string, omit ...string) map[string]outcome {
	pgtest.Exec(t, dsn, pgxSetup...)
	env := append(os.Environ(), "PGX_TEST_DATABASE="+keywords(t, dsn), "PGX_TEST_TCP_CONN_STRING="+keywords(t, dsn),
		"PGX_TEST_SCRAM_PASSWORD_CONN_STRING="+keywords(t, pgtest.As(t, dsn, "pgx_scram")))
	var running sync.WaitGroup
	reports := map[string]*bytes.Buffer{}
	for dir, names := range tests {
		names = slices.DeleteFunc(slices.Clone(names), func(name string) bool { return slices.Contains(omit, packageName(dir)+"."+name) })
		cmd := testkit.Command(t, "go", "tool", "test2json", programs[dir], "-test.v=test2json", "-test.parallel=4", "-test.timeout=8m",
			"-test.run=^("+strings.Join(names, "|")+")$")
		reports[dir] = &bytes.Buffer{}
		cmd.Dir, cmd.Env, cmd.Stdout, cmd.Stderr = dir, env, reports[dir], os.Stderr
		running.Go(func() { _ = cmd.Run() }) // a failing test is an outcome
	}
	running.Wait()
	outcomes := map[string]outcome{}
	for dir, report := range reports {
		before := len(outcomes)
		readReport(t, packageName(dir), report.Bytes(), outcomes)
		if len(outcomes) == before {
			t.Fatalf("no test ran in %s:\n%s", dir, report)
		}
	}
	return outcomes
}

func readReport(t *testing.T, pkg string, report []byte, outcomes map[string]outcome) {
	for events := json.NewDecoder(bytes.NewReader(report)); events.More(); {
		var event struct{ Action, Test, Output string }
		testkit.Must(t, events.Decode(&event))
		top, _, isSubtest := strings.Cut(event.Test, "/")
		if top == "" {
			continue
		}
		o := outcomes[pkg+"."+top]
		if !isSubtest && slices.Contains([]string{"pass", "fail", "skip"}, event.Action) {
			o.action = event.Action
		}
		if !strings.HasPrefix(event.Output, "=== ") && !strings.Contains(event.Output, "--- PASS") {
			o.output += event.Output
		}
		outcomes[pkg+"."+top] = o
	}
}

func TestKnownDifferencesAreDocumented(t *testing.T) {
	page, err := os.ReadFile("../../docs/compatibility.md")
	testkit.Must(t, err)
	for _, name := range knownDifferences {
		if _, test, _ := strings.Cut(name, "."); !bytes.Contains(page, []byte("`"+test+"`")) {
			t.Errorf("the page does not give the reason for %s", name)
		}
	}
}

func TestPgxSuiteAgreesWithADirectRun(t *testing.T) {
	t.Parallel()
	root, err := testkit.Command(t, "go", "list", "-m", "-f", "{{.Dir}}", "github.com/jackc/pgx/v5").Output()
	testkit.Must(t, err)
	tests := databaseTests(t, strings.TrimSpace(string(root)))
	programs := buildPgxSuite(t, tests)
	var turn sync.Mutex // the versions would share a disk
	testkit.EachVersion(t, func(t *testing.T, version int) {
		turn.Lock()
		defer turn.Unlock()
		direct := runPgxSuite(t, programs, tests, testkit.StartPostgres(t, version).DSN)
		counts := map[string]int{}
		for name, o := range direct {
			if counts["directly "+o.action]++; o.action != "pass" {
				t.Logf("directly, %s: %s\n%.500s", name, o.action, o.output)
			}
		}
		if counts["directly pass"] < len(direct)*9/10 {
			t.Fatalf("the direct run is no yardstick: %v", counts)
		}
		cluster := testkit.StartCluster(t, local.Options{Engine: "postgres", PGBin: testkit.PGBin(t, version), Proxies: 1, Configure: testkit.Patient})
		proxied := runPgxSuite(t, programs, tests, cluster.DSN(0), tooLong...)
		for _, name := range slices.Sorted(maps.Keys(direct)) {
			got := proxied[name]
			counts["through the proxy "+cmp.Or(got.action, "not run")]++
			switch known := slices.Contains(knownDifferences, name); {
			case direct[name].action != "pass" || got.action == "pass":
			case known:
				t.Logf("%s differs, as is known", name)
			default:
				t.Errorf("%s passes only directly:\n%.3000s", name, got.output)
			}
		}
		t.Log(counts)
	})
}
