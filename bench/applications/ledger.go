package main

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/jackc/pgx/v5"
)

var (
	tokens       atomic.Int64
	tokenPattern = regexp.MustCompile(`tok\d{8}`)
)

// newToken returns a word by which one write can be found in the database.
func newToken() string { return fmt.Sprintf("tok%08d", tokens.Add(1)) }

// A ledger holds what users were told is stored. A key that it lacks, such as
// that of a failed request, may be stored once or not at all.
type ledger struct {
	mu     sync.Mutex
	values map[string][]string // none for a deleted key, or else one
}

func newLedger() *ledger { return &ledger{values: map[string][]string{}} }

// saw notes an acknowledged write, and the values that its user was shown.
func (l *ledger) saw(key string, values ...any) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.values[key] = []string{strings.TrimSpace(fmt.Sprintln(values...))}
}

func (l *ledger) deleted(keys ...string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, key := range keys {
		l.values[key] = nil
	}
}

// forget follows a request that failed, and so may or may not have changed the keys.
func (l *ledger) forget(keys ...string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, key := range keys {
		delete(l.values, key)
	}
}

// compare describes each key that is lost, doubled or different.
func (l *ledger) compare(stored map[string][]string) (wrong []string) {
	for key, seen := range l.values {
		if !slices.Equal(seen, stored[key]) {
			wrong = append(wrong, fmt.Sprintf("%s: its user saw %q, and the database has %q", key, seen, stored[key]))
		}
	}
	for key, values := range stored {
		if _, known := l.values[key]; !known && len(values) > 1 {
			wrong = append(wrong, fmt.Sprintf("%s is stored more than once: %q", key, values))
		}
	}
	return wrong
}

// audit compares the database with what users and drivers were told. It
// returns the number of writes checked, and describes those that are wrong.
func (s *site) audit(ctx context.Context, conn *pgx.Conn) (checked int, wrong []string, err error) {
	stored := map[string][]string{}
	var key, value string
	rows, _ := conn.Query(ctx, s.stored)
	if _, err := pgx.ForEachRow(rows, []any{&key, &value}, func() error {
		stored[key] = append(stored[key], value)
		return nil
	}); err != nil {
		return 0, nil, err
	}
	rows, _ = conn.Query(ctx, s.broken)
	if wrong, err = pgx.AppendRows(s.ledger.compare(stored), rows, pgx.RowTo[string]); err != nil || s.recorder == nil {
		return len(s.ledger.values), wrong, err
	}
	checked, more, err := s.recorder.returned.audit(ctx, conn)
	return len(s.ledger.values) + checked, append(wrong, more...), err
}
