package wal_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"holdfast/internal/agent/minidb/wal"
	"holdfast/internal/tools/testkit"
)

const start = 1000

func TestMain(m *testing.M) {
	slog.SetDefault(slog.New(slog.DiscardHandler))
	os.Exit(m.Run())
}

// reopen opens a log, appends records durably, and returns those that it held before.
func reopen(dir string, records ...string) (held []string, l *wal.Log, err error) {
	l, err = wal.Open(dir, start, func(_ wal.LSN, payload []byte) error {
		held = append(held, string(payload))
		return nil
	})
	if err != nil {
		return nil, nil, err
	}
	ctx, stop := context.WithCancel(context.Background())
	ended := make(chan error)
	go func() { ended <- l.Run(ctx) }()
	for _, record := range records {
		err = errors.Join(err, l.Flushed.Wait(ctx, l.Append([]byte(record))))
	}
	stop()
	return held, l, errors.Join(err, <-ended)
}

func mustReopen(t *testing.T, dir string, records ...string) []string {
	t.Helper()
	held, _, err := reopen(dir, records...)
	testkit.Must(t, err)
	return held
}

func segments(t *testing.T, dir string) []string {
	paths, err := filepath.Glob(filepath.Join(dir, "*.log"))
	testkit.Must(t, err)
	return paths
}

func read(t *testing.T, path string) []byte {
	data, err := os.ReadFile(path)
	testkit.Must(t, err)
	return data
}

// A crash can leave the last group cut short, zeroed or wrong at any byte, even with good records behind the damage.
func TestATornTailLosesOnlyItself(t *testing.T) {
	dir, acknowledged, inFlight := t.TempDir(), []string{"first", "second"}, []string{"third", "fourth"}
	mustReopen(t, dir, acknowledged...)
	path := segments(t, dir)[0]
	durable := len(read(t, path))
	mustReopen(t, dir, inFlight...)
	whole := read(t, path)
	tears := map[string]func(at int) []byte{
		"cut":     func(at int) []byte { return whole[:at] },
		"zeroed":  func(at int) []byte { return slices.Concat(whole[:at], make([]byte, 100)) },
		"flipped": func(at int) []byte { return slices.Concat(whole[:at], []byte{^whole[at]}, whole[at+1:]) },
	}
	for name, tear := range tears {
		for at := durable; at < len(whole); at++ {
			want := acknowledged
			if at >= durable+len(wal.AppendRecord(nil, 0, []byte(inFlight[0]))) {
				want = append(slices.Clone(want), inFlight[0])
			}
			testkit.Must(t, os.WriteFile(path, tear(at), 0o600))
			if got := mustReopen(t, dir, "again"); !slices.Equal(got, want) {
				t.Fatalf("%s at %d: recovered %q, want %q", name, at, got, want)
			}
			// "again" is as long as "third", so a leftover "fourth" would be valid behind it.
			if got := mustReopen(t, dir); !slices.Equal(got, append(slices.Clone(want), "again")) {
				t.Fatalf("%s at %d: after a further record, recovered %q", name, at, got)
			}
		}
	}
}

func fillSegments(t *testing.T, dir string) (records []string, l *wal.Log) {
	for i := range 5 {
		records = append(records, fmt.Sprint(i, strings.Repeat("x", 9<<20)))
	}
	_, l, err := reopen(dir, records...)
	testkit.Must(t, err)
	if len(segments(t, dir)) != 3 {
		t.Fatalf("the log is in %v, not in three files", segments(t, dir))
	}
	return records, l
}

func TestATailCrossesFilesUntilTheyAreTrimmed(t *testing.T) {
	records, l := fillSegments(t, t.TempDir())
	tail, err := l.Tail(t.Context(), start)
	testkit.Must(t, err)
	defer tail.Close()
	scanner := wal.NewScanner(tail, start)
	for i, want := range records {
		if got, err := scanner.Next(); err != nil || string(got) != want {
			t.Fatalf("record %d has %d bytes, error %v", i, len(got), err)
		}
	}
	testkit.Must(t, l.Trim(l.End()))
	if _, err := l.Tail(t.Context(), start); !errors.Is(err, wal.ErrGone) || l.Oldest() <= start {
		t.Errorf("after trimming, the log starts at %d and reading its old start gives %v", l.Oldest(), err)
	}
}

func TestDamageBeforeTheTailIsRefused(t *testing.T) {
	for name, test := range map[string]struct {
		damage func(data []byte) []byte
		want   string
	}{
		"a wrong byte":    {func(data []byte) []byte { return bytes.Replace(data, []byte("xx"), []byte("xy"), 1) }, "damaged record"},
		"lost records":    {func(data []byte) []byte { return data[:len(wal.Header())] }, "stops short"},
		"a later version": {func(data []byte) []byte { data[len(wal.Header())-1]++; return data }, "format version 2"},
	} {
		dir := t.TempDir()
		fillSegments(t, dir)
		path := segments(t, dir)[1]
		testkit.Must(t, os.WriteFile(path, test.damage(read(t, path)), 0o600))
		if _, _, err := reopen(dir); err == nil || !strings.Contains(err.Error(), test.want) {
			t.Errorf("%s: got %v, want %q", name, err, test.want)
		}
	}
}

func TestALargeRecordShowsProgressBeforeItIsWhole(t *testing.T) {
	large := strings.Repeat("x", 9*wal.Large)
	for record, want := range map[string]bool{"small": false, large: true} {
		_, l, err := reopen(t.TempDir(), record)
		testkit.Must(t, err)
		if l.Stirred().IsZero() == want {
			t.Errorf("writing %d bytes stirred the log at %v", len(record), l.Stirred())
		}
	}
	steps, half := 0, wal.AppendRecord(nil, start, []byte(large))[:len(large)/2]
	scanner := wal.NewScanner(bytes.NewReader(half), start)
	scanner.Step = func() { steps++ }
	if _, err := scanner.Next(); !errors.Is(err, wal.ErrTorn) || steps != 4 {
		t.Errorf("half of it gave %d steps and %v", steps, err)
	}
}
