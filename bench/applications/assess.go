package main

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"holdfast/internal/shared/wait"
	"holdfast/internal/tools/assess"
)

// assessments compares what holdfast assess makes of each program's direct connections with what a proxy counts of it.
func (b *bench) assessments(ctx context.Context) error {
	const tolerance = 10 // points
	table := [][]any{{"Program", "Sampled", "On replicas: assessed", "counted", "Not replayed: assessed", "counted", "Contended", "Pin", "Unknown"}}
	var missed error
	for _, p := range b.programs {
		said, counted, err := b.assess(ctx, p)
		if err != nil {
			return err
		}
		of := said.Transactions
		table = append(table, []any{p.title, of, percent(said.OnReplicas, of), percent(counted.OnReplicas, counted.Transactions),
			percent(said.NotReplayed, of), percent(counted.NotReplayed, counted.Transactions), percent(said.Contended, of), percent(said.Pins, of), percent(said.Unknown, of)})
		off := func(a, c int) bool {
			return !(100*math.Abs(float64(a)/float64(of)-float64(c)/float64(counted.Transactions)) <= tolerance)
		}
		if off(said.OnReplicas, counted.OnReplicas) || off(said.NotReplayed, counted.NotReplayed) {
			missed = errors.Join(missed, fmt.Errorf("the assessment of %s is off by over %d points", p.title, tolerance))
		}
	}
	printTable(table)
	return missed
}

func (b *bench) assess(ctx context.Context, p program) (said, counted assess.Counts, err error) {
	primary, err := b.cluster.primary(ctx)
	if err != nil {
		return said, counted, err
	}
	// Each side's program is stopped before the other's is measured, with all its background work.
	side := func(name, host string, before, after func(*site) error) error {
		ctx, stop := context.WithCancel(ctx)
		defer b.children.Wait()
		defer stop()
		s, err := b.newSite(ctx, p, name, host)
		if err != nil {
			return err
		}
		if err := errors.Join(install(ctx, s), before(s)); err != nil {
			return err
		}
		stopLoad := load(ctx, b.think/10, s)
		wait.Sleep(ctx, b.window)
		stopLoad()
		return after(s)
	}
	logs := filepath.Join(b.dir, "sampled-"+p.name)
	sample := func(rate string) error {
		err := execute(ctx, primary, "alter system set log_transaction_sample_rate = "+rate, "select pg_reload_conf()")
		wait.Sleep(ctx, time.Second) // for the backends to hear of it
		return err
	}
	var serverLog string
	var from int64
	err = side(p.name+"_direct", primary.Host, func(*site) error {
		err := errors.Join(execute(ctx, primary, "alter system set log_line_prefix = '%m [%p] %q%u@%d %v '"), sample("0.25"))
		for _, n := range b.cluster.Nodes {
			if parseDSN(n.DSN).Host == primary.Host {
				serverLog = filepath.Join(filepath.Dir(n.DataDir), "server.log")
			}
		}
		info, errStat := os.Stat(serverLog)
		if errStat == nil {
			from = info.Size()
		}
		return errors.Join(err, errStat)
	}, func(s *site) error {
		err := sample("0")
		text, errRead := os.ReadFile(serverLog)
		if err := errors.Join(err, errRead); err != nil {
			return err
		}
		if err := os.WriteFile(logs, text[from:], 0o644); err != nil {
			return err
		}
		said, err = b.runAssess(ctx, s, logs)
		return err
	})
	if err != nil {
		return said, counted, err
	}
	var first map[string]int
	err = side(p.name, b.cluster.proxies()[0].Host, func(*site) (err error) {
		first, err = b.counters(ctx)
		return err
	}, func(*site) error {
		last, err := b.counters(ctx)
		rise := func(name string) int { return last[name] - first[name] }
		counted = assess.Counts{Transactions: rise("holdfast_transactions_total"), OnReplicas: rise(`holdfast_reads_total{served_by="replica"}`),
			NotReplayed: rise("holdfast_transactions_unreplayable_total")}
		return err
	})
	return said, counted, err
}

// runAssess runs the command as the program's own role.
func (b *bench) runAssess(ctx context.Context, s *site, log string) (assess.Counts, error) {
	run := func(flags ...string) []byte {
		cmd := exec.CommandContext(ctx, b.holdfast, append([]string{"assess", "--dsn", s.db.String(), "--log", log}, flags...)...)
		cmd.Stderr = s.log
		output, _ := cmd.Output() // it exits with 1 for an obstacle too
		return output
	}
	b.save("assessment-"+s.program.name+".txt", string(run()))
	var report struct{ Databases map[string]assess.Counts }
	if err := json.Unmarshal(run("--json"), &report); err != nil {
		return assess.Counts{}, fmt.Errorf("holdfast assess has failed; see %s", s.log.Name())
	}
	return report.Databases[s.name], nil
}

// counters returns the metrics of the first proxy.
func (b *bench) counters(ctx context.Context) (map[string]int, error) {
	page, _ := url.JoinPath(b.cluster.Proxies[0].HTTP, "metrics") // the cluster made it
	request, _ := http.NewRequestWithContext(ctx, http.MethodGet, page, nil)
	reply, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer reply.Body.Close()
	values, lines := map[string]int{}, bufio.NewScanner(reply.Body)
	for lines.Scan() {
		name, text, _ := strings.Cut(lines.Text(), " ")
		if value, err := strconv.ParseFloat(text, 64); err == nil {
			values[name] = int(value)
		}
	}
	return values, lines.Err()
}
