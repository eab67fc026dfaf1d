package drivers

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"holdfast/internal/tools/local"
	"holdfast/internal/tools/testkit"
	"holdfast/test/pgtest"
	"io"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
)

// running is a program that waits for the end of its input.
type running struct {
	cmd    *exec.Cmd
	input  io.Closer
	output *bufio.Reader
	errors bytes.Buffer
}

func launch(t *testing.T, dsn, name string, args ...string) *running {
	cmd, err := command(testkit.LongContext(t), dsn, name, args...)
	testkit.Must(t, err)
	r := &running{cmd: cmd}
	r.input, err = cmd.StdinPipe()
	testkit.Must(t, err)
	output, err := cmd.StdoutPipe()
	testkit.Must(t, err)
	r.output, cmd.Stderr = bufio.NewReader(output), &r.errors
	testkit.Must(t, cmd.Start())
	return r
}

// rest returns all that the program has yet to print, once its input has been closed.
func (r *running) rest(t *testing.T) string {
	output, err := io.ReadAll(r.output)
	if err = errors.Join(err, r.cmd.Wait()); err != nil {
		t.Errorf("%s: %v\n%s%s", r.cmd, err, output[max(0, len(output)-500):], &r.errors)
	}
	return string(output)
}

// Each has a transaction open that no replay can match. After the failover its driver tidies up, and it commits.
func TestDriversThatIgnoreRepliesStillReportALostTransaction(t *testing.T) {
	t.Parallel()
	testkit.EachVersion(t, func(t *testing.T, version int) {
		cluster, dsn := startCluster(t, version)
		programs := []*running{launch(t, dsn, "php", "doomed/pdo.php"), launch(t, dsn, "perl", "doomed/dbi.pl"), launch(t, dsn, "ruby", "doomed/rails.rb"),
			launch(t, dsn, "perl", "doomed/dbi_drops.pl", "finish"), launch(t, dsn, "perl", "doomed/dbi_drops.pl", "pg_canonical_names")}
		for _, p := range programs {
			if line, _ := p.output.ReadString('\n'); line != "open\n" {
				t.Fatalf("%s began with %q%s", p.cmd, line, p.rest(t))
			}
		}
		cluster.KillPrimary(t)
		for _, p := range programs {
			testkit.Must(t, p.input.Close())
			if told := p.rest(t); told != "40001" {
				t.Errorf("%s was told %q", p.cmd, told)
			}
		}
		if rows := pgtest.Exec(t, dsn, "table ledger"); rows != nil {
			t.Errorf("stored: %v", rows)
		}
	})
}

func TestPDOUnderLoadThroughTenFailovers(t *testing.T) {
	const workers, failovers = 12, 10
	t.Parallel()
	cluster := testkit.StartCluster(t, local.Options{Engine: "postgres", PGBin: testkit.PGBin(t, 18)})
	pgtest.Exec(t, cluster.DSN(0), `create table orders (id serial primary key, name text, placed timestamptz default now());
		create table lines (parent int references orders, n int);
		create table stock as select item, 0 as sold from generate_series(1, 200) item; alter table stock add primary key (item)`)
	var programs []*running
	var reading sync.WaitGroup
	outputs := make([]string, workers)
	for i := range workers {
		p := launch(t, cluster.DSN(i%2), "php", "orders.php", fmt.Sprint("w", i))
		programs = append(programs, p)
		reading.Go(func() { outputs[i] = p.rest(t) })
	}
	observer := pgtest.Connect(t, cluster.DSN(0))
	for range failovers {
		cluster.Healthy(t)
		before := observer.Exec(t, "select coalesce(max(id), 0) + 100 from orders")[0]
		testkit.Eventually(t, "orders to be placed", func() error {
			if observer.Exec(t, "select from orders where id > "+before+" limit 1") == nil {
				return errors.New("there are too few")
			}
			return nil
		})
		cluster.KillPrimary(t)
	}
	for _, p := range programs {
		testkit.Must(t, p.input.Close())
	}
	reading.Wait()

	stored, told := map[string]int{}, map[string]int{}
	for _, name := range observer.Exec(t, "select name from orders") {
		stored[name]++
	}
	for line := range strings.Lines(strings.Join(outputs, "")) {
		order, answer, _ := strings.Cut(strings.TrimSpace(line), " ")
		allowed := map[string][]int{"ok": {1}, "40001": {0}, "08007": {0, 1}}
		if told[answer]++; !slices.Contains(allowed[answer], stored[order]) {
			t.Errorf("%s was told %s, and is stored %d times", order, answer, stored[order])
		}
	}
	totals := observer.Exec(t, "select (select sum(sold) from stock), (select count(*) / 2 from lines)")[0]
	if t.Logf("told %v; %d stored", told, len(stored)); told["40001"] == 0 || totals != fmt.Sprint(len(stored), len(stored)) {
		t.Errorf("%d orders failed, and %d are stored, with %s sales and pairs of lines", told["40001"], len(stored), totals)
	}
}
