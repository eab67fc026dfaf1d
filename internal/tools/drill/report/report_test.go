package report

import (
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"holdfast/internal/tools/drill/history"
	"holdfast/internal/tools/testkit"
)

const ms = time.Millisecond

// outage is 4 s of one ping each millisecond, answered in 1 ms, except that
// nothing is answered from 1 s to 1.5 s. Three transactions are open across it.
func outage() *history.Record {
	record := &history.Record{Start: time.Unix(1_800_000_000, 0), Length: 4 * time.Second, Sessions: 5, Failures: map[int64]history.Failure{}}
	for due := time.Duration(0); due < record.Length; due += ms {
		op := history.Op{ID: int64(len(record.Ops) + 1), Kind: history.Ping, Due: due, Sent: due, Done: due + ms}
		if due >= 1000*ms && due < 1500*ms {
			op.Done = 1500 * ms
		}
		record.Ops = append(record.Ops, op)
		record.After.Pings = append(record.After.Pings, history.PingRow{Op: op.ID})
	}
	open := history.Op{Due: 990 * ms, Sent: 990 * ms, First: 995 * ms, Done: 1505 * ms}
	for i, kind := range []history.Kind{history.Dispatch, history.Booking, history.Survey} {
		op := open
		op.ID, op.Kind, op.Outcome = int64(9000+i), kind, history.Refused
		if kind == history.Dispatch {
			op.Outcome = history.Acknowledged
			record.After.Loads = append(record.After.Loads, history.LoadRow{ID: 1, Op: op.ID})
		} else {
			record.Failures[op.ID] = history.Failure{Code: "40001", Message: "<script>alert(1)</script>"}
		}
		record.Ops = append(record.Ops, op)
	}
	return record
}

func TestFiguresOfAnOutage(t *testing.T) {
	r := Build(outage())
	want := Impact{LongestWait: 515, LongestWriteGap: 500, P99NormalAfter: 600, Errors: map[string]int{"40001": 2}}
	if !r.Passed() || !reflect.DeepEqual(r.Impact, want) {
		t.Errorf("passed: %t; impact %+v, want %+v", r.Passed(), r.Impact, want)
	}
	if got := [3]Rescue{r.Ordinary, r.Generated, r.Repeatable}; got != [3]Rescue{{1, 1}, {1, 0}, {1, 0}} {
		t.Errorf("rescued %v", got)
	}
	// The slowest hundredth are the 40 operations that waited more than 463 ms.
	if r.P50 < 1 || r.P50 > 1.03 || r.P99 < 463 || r.P99 > 463*1.03 || r.TPS < 999 || r.TPS > 1001 {
		t.Errorf("p50 %v, p99 %v, %v a second", r.P50, r.P99, r.TPS)
	}
}

func TestTheShareOfReplicasIsThatOfTheProxiesCounters(t *testing.T) {
	record := outage()
	for i := range int64(8) {
		record.Ops = append(record.Ops, history.Op{ID: 9100 + i, Kind: history.Lookup, Read: true, Done: ms})
	}
	record.Served = history.Served{Primary: 10, Replica: 30}
	if r := Build(record); !r.ReadsCounted || r.ReplicaShare != 0.75 {
		t.Errorf("%.2f of %d reads; counted: %t", r.ReplicaShare, r.Reads, r.ReadsCounted)
	}
}

func TestTheRescuesAddUpAndAgreeWithTheErrors(t *testing.T) {
	record := outage()
	record.Ops = append(record.Ops, history.Op{ID: 9100, Kind: history.Survey, Due: 1001 * ms, Sent: 1001 * ms, Done: 1300 * ms, Outcome: history.Refused})
	record.Failures[9100] = history.Failure{Code: "40001"}
	const want = "1 of 4 (1 of 1 plain, 0 of 1 that had seen a generated id, 0 of 2 at repeatable read)"
	if r := Build(record); r.describeRescues() != want || r.Errors["40001"] != 3 {
		t.Errorf("rescued %s, with errors %v", r.describeRescues(), r.Errors)
	}
}

func TestAStallIsNoRescue(t *testing.T) {
	record := outage()
	for i := range record.Ops {
		if op := &record.Ops[i]; op.Due >= 2000*ms && op.Due < 2100*ms {
			op.Done = 2100 * ms
		}
	}
	record.Ops = append(record.Ops, history.Op{ID: 9100, Kind: history.Booking, Due: 1990 * ms, First: 1995 * ms, Done: 2105 * ms})
	record.Watched, record.Faults = true, []history.Fault{{Start: time.Second, End: 3 * time.Second, Failovers: 1}}
	if got := Build(record).Generated; got != (Rescue{Interrupted: 1}) {
		t.Errorf("rescued %v", got)
	}
}

func TestClientsOfALostProxyAreCountedApart(t *testing.T) {
	record := outage()
	record.Faults = []history.Fault{{Name: "kill-proxy", Start: 2 * time.Second, End: 3 * time.Second, Addresses: []uint16{1}}}
	for address := range uint16(2) {
		id := int64(9100 + address)
		record.Ops = append(record.Ops, history.Op{
			ID: id, Address: address, Alive: ms, Due: 3500 * ms, Sent: 3500 * ms, Done: 3501 * ms, Outcome: history.Refused, Dropped: true,
		})
		record.Failures[id] = history.Failure{Code: history.CodeClosed}
	}
	if f := Build(record).Faults[0]; f.Dropped != 1 || f.DroppedWithProxy != 1 || f.ReadErrors != 1 || f.LongestWait != 1 {
		t.Errorf("impact %+v", f.Impact)
	}
}

func TestHoldersAndListenersAreCountedApart(t *testing.T) {
	record := outage()
	record.Faults = []history.Fault{{Name: "crash-primary", Start: 2 * time.Second, End: 3 * time.Second}}
	for i, listens := range []bool{false, true, true} {
		id := int64(9100 + i)
		record.Ops = append(record.Ops, history.Op{
			ID: id, Alive: ms, Due: 3500 * ms, Sent: 3500 * ms, Done: 3501 * ms, Outcome: history.Refused, Dropped: true, Holds: true, Listens: listens,
		})
		record.Failures[id] = history.Failure{Code: "08006"}
	}
	r := Build(record)
	if kind := r.faultKinds()[0]; kind.Dropped != 0 || kind.Holders != 1 || kind.Listeners != 2 {
		t.Errorf("%+v", kind)
	}
	if merged := Merge([]*Report{r, r}); merged.DroppedHolders() != 2 || merged.DroppedListeners != 4 {
		t.Errorf("merged %+v", merged.Impact)
	}
}

func TestASessionEndedForASetIsStillDropped(t *testing.T) {
	record := outage()
	for i, message := range []string{"session state was lost: no server was free to change its settings", "session state was lost: the setting x.y"} {
		id := int64(9100 + i)
		record.Ops = append(record.Ops, history.Op{ID: id, Alive: ms, Due: 3500 * ms, Sent: 3500 * ms, Done: 3501 * ms, Outcome: history.Refused, Dropped: true})
		record.Failures[id] = history.Failure{Code: "08006", Message: message}
	}
	r := Build(record)
	if merged := Merge([]*Report{r, r}); merged.Dropped != 4 || merged.DroppedForASet != 2 {
		t.Errorf("merged %+v", merged.Impact)
	}
}

func TestShardsMergeThroughFiles(t *testing.T) {
	broken := outage()
	broken.After.Pings = broken.After.Pings[1:]
	var shards []*Report
	for _, record := range []*history.Record{outage(), broken} {
		path := filepath.Join(t.TempDir(), "shard")
		testkit.Must(t, record.Save(path))
		record, err := history.Load(path)
		testkit.Must(t, err)
		testkit.Must(t, Build(record).Save(path))
		shard, err := Load(path)
		testkit.Must(t, err)
		shards = append(shards, shard)
	}
	one, both := shards[0], Merge(shards)
	if both.Passed() || both.Verdicts[0].Violations != 1 || both.Errors["40001"] != 4 || both.Sessions != 10 ||
		both.P99 != one.P99 || both.TPS != 2*one.TPS || both.LongestWriteGap != 500 || both.P99NormalAfter != 600 {
		both.Timeline = nil
		t.Errorf("merged: %+v", both)
	}
}

func TestForeignFilesAreRefused(t *testing.T) {
	for content, want := range map[string]string{`{"format": 2}`: "format 2", `{"format": 1}`: "not a drill report", `nonsense`: "not a drill report"} {
		path := filepath.Join(t.TempDir(), "report")
		testkit.Must(t, os.WriteFile(path, []byte(content), 0o600))
		if _, err := Load(path); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: %v", content, err)
		}
		if _, err := history.Load(path); err == nil {
			t.Errorf("%s was taken for a record", content)
		}
	}
}

func TestPageStandsAloneAndKeepsTextAsText(t *testing.T) {
	for _, record := range []*history.Record{outage(), {}} {
		path := filepath.Join(t.TempDir(), "page.html")
		testkit.Must(t, Build(record).SaveHTML(path))
		html, err := os.ReadFile(path)
		testkit.Must(t, err)
		for _, banned := range []string{"<script", "src=", "href=", "NaN", "ZgotmplZ"} {
			if strings.Contains(string(html), banned) {
				t.Errorf("the page contains %q", banned)
			}
		}
		if drawn := strings.Contains(string(html), "<polyline"); drawn != (len(record.Ops) > 0) {
			t.Errorf("%d operations; a chart was drawn: %t", len(record.Ops), drawn)
		}
	}
}

func TestThroughputCountsABacklogFromTheWarmUp(t *testing.T) {
	record := outage()
	record.Warmup, record.Length = 1400*ms, 2400*ms
	// 400 pings and a transaction were due earlier, and answered in this second.
	if r := Build(record); r.TPS < 1400.5 || r.TPS > 1401.5 {
		t.Errorf("%v a second, want 1,401", r.TPS)
	}
}
