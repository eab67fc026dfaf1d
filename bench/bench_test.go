package main

import (
	"encoding/xml"
	"net/url"
	"strings"
	"testing"
	"time"

	"holdfast/internal/tools/drill/report"
	"holdfast/internal/tools/testkit"
)

func TestSummaryGivesMedianAndRange(t *testing.T) {
	for want, runs := range map[string][][]float64{
		"1200 (900-1500)":  {{1500}, {900}, {1200.4}},
		"12.5 (11.0-14.0)": {{14}, {11}},
		"1.25 (1.00-3.00)": {{1}, {3}, {1.25}},
		"0":                {{0}, {0}, {0}},
	} {
		if got := summary(runs, 0); got != want {
			t.Errorf("%v gave %q, want %q", runs, got, want)
		}
	}
}

func TestHighestRateIsFoundFarBelowTheClosedLoop(t *testing.T) {
	b := &bench{options: options{p99Limit: 50 * time.Millisecond}}
	for _, limit := range []float64{900, 400, 100} {
		row, err := b.highestRate(func(rate float64) (*report.Report, error) {
			if rate == 0 || rate > limit {
				return &report.Report{TPS: 1000, P99: 500}, nil
			}
			return &report.Report{TPS: rate, P99: 5}, nil
		})
		if testkit.Must(t, err); row[1] > limit || row[1] < 0.8*limit {
			t.Errorf("found %v, where the limit is %v", row[1], limit)
		}
	}
}

func TestPlotShowsAGapWhereNoWindowHasWrites(t *testing.T) {
	fault := time.UnixMilli(1_000_000)
	r := &report.Report{Timeline: []report.Window{{Start: 900_000, Writes: 99}, {Start: 999_900, Writes: 7}, {Start: 1_000_200, Writes: 21}, {Start: 2_000_000, Writes: 99}}}
	svg := plot([]curve{{"A & B", r, fault}}, 5*time.Second)
	testkit.Must(t, xml.Unmarshal([]byte(svg), new(struct{})))
	if want := `d="M0 0` + strings.Repeat("V0h1", 19) + "V7h1V0h1V0h1V21h1V0h1"; !strings.Contains(svg, want) || !strings.Contains(svg, ">210<") {
		t.Errorf("want the path %s on a scale of 210 in\n%s", want, svg)
	}
}

// A pooler that returned other rows must not get a figure.
func TestWorkloadsNoticeWrongAnswers(t *testing.T) {
	server, err := url.Parse(testkit.StartPostgres(t, 15).DSN)
	testkit.Must(t, err)
	ctx, b := testkit.Context(t), &bench{options: options{rows: 1000}, site: &site{dsn: server.String()}, app: url.UserPassword(appRole, "secret")}
	testkit.Must(t, execute(ctx, server, b.schemas()...))
	audits := map[string][]audit{}
	once := func(name string, w workload) error {
		w.clients = 1
		clients, err := b.connect(ctx, &target{url: server}, w)
		testkit.Must(t, err)
		defer disconnect(clients)
		return b.audited(ctx, audits[name], func() (totals, error) {
			clients[0].sent++
			err := w.op(ctx, clients[0])
			return totals{1, clients[0].ids}, err
		})
	}
	workloads := map[string]workload{
		"simple": pointReads("simple", 1), "extended": pointReads("extended", 1), "prepared": pointReads("prepared", 1),
		"novel": novelTexts(1), "pipeline": pipelines(1, 10), "range": ranges(1, 100), "login": logins(1, nil),
		"copy in": copiesIn(1, 10), "copy out": copiesOut(1, 10), "literals": novelLiterals(1),
		"transaction": transactions(1), "settings": withSettings(readsOfSetting(1), manySettings, regional),
	}
	for _, h := range habits() {
		workloads["cost/"+h.name], audits["cost/"+h.name] = h.workload, h.audits
	}
	for name, w := range workloads {
		if err := once(name, w); err != nil {
			t.Errorf("%s on the right data: %v", name, err)
		}
	}
	testkit.Must(t, execute(ctx, server,
		"create function undo() returns trigger language plpgsql as 'begin return old; end'",
		"create trigger undo before update on bench_branch for each row execute function undo()"))
	if err := once("cost/tpcb", workloads["cost/tpcb"]); err == nil || !strings.Contains(err.Error(), "bench_branch") {
		t.Errorf("an update that was acknowledged and lost: got %v", err)
	}
	testkit.Must(t, execute(ctx, server,
		"update bench_customer set code = code + 1", "update bench_document set code = code + 1",
		"update bench_item set code = code + 1, note = 'short'",
		"create function discard() returns trigger language plpgsql as 'begin return null; end'",
		"create trigger discard before insert on bench_sink for each row execute function discard()"))
	for name, w := range workloads {
		if err := once(name, w); err == nil || !strings.Contains(err.Error(), "wrong answer") {
			t.Errorf("%s on the wrong data: got %v, want a wrong answer", name, err)
		}
	}
}
