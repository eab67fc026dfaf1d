// Package assess tells what Holdfast would make of a server that it does not run yet, and of the transactions in its log.
// It only reads. See journal/assessment.md.
package assess

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"holdfast/internal/tools/assess/serverlog"
)

// Assessment is one under way.
type Assessment struct {
	traffic traffic
	foreign int
	logs    int
}

// Begin looks over the server.
func Begin(ctx context.Context, dsn string) (*Assessment, error) {
	s, err := examine(ctx, dsn)
	if err != nil {
		return nil, err
	}
	return &Assessment{traffic: traffic{server: s, databases: map[string]*database{}, sessions: map[string]*session{}, faults: map[Fault]int{}}}, nil
}

// Read takes the next of the log's files. prefix is its log_line_prefix, if that is not the server's.
func (a *Assessment) Read(ctx context.Context, log io.Reader, prefix string) error {
	tr := &a.traffic
	skipped, err := serverlog.Read(log, cmp.Or(prefix, tr.server.prefix), func(st *serverlog.Statement) error {
		tr.follow(ctx, st)
		return ctx.Err()
	})
	for range skipped.Long {
		db := tr.database(ctx, others)
		db.Transactions++
		tr.count(db, Unknown, fault{reason: tooLong})
	}
	a.logs, a.foreign = a.logs+1, a.foreign+skipped.Foreign
	return err
}

// Report ends it.
func (a *Assessment) Report() (*Report, error) {
	tr := &a.traffic
	tr.finish()
	r := &Report{Release: tr.server.release, Obstacles: tr.server.obstacles, Notes: tr.server.notes, Databases: map[string]Counts{}}
	if a.logs == 0 {
		return r, nil
	}
	for name, db := range tr.databases {
		r.Databases[name] = db.Counts
		r.Total.add(db.Counts)
	}
	if r.Total.Transactions == 0 {
		return nil, errors.New("the log has no statement; set log_transaction_sample_rate, with lc_messages in English, and let the applications run")
	}
	r.Notes = append(r.Notes, tr.server.logNotes...)
	if a.foreign > 0 {
		r.Notes = append(r.Notes, Finding{What: fmt.Sprintf("%d lines of the log do not begin with its log_line_prefix, and were passed over", a.foreign),
			Remedy: "If those are not other programs' output, give each prefix's part of the log apart, with --prefix."})
	}
	for key, n := range tr.faults {
		key.Transactions, key.Why, key.Remedy = n, why(key.Reason), remedyFor(key.Reason)
		r.Faults = append(r.Faults, key)
	}
	slices.SortFunc(r.Faults, func(a, b Fault) int {
		return cmp.Or(cmp.Compare(a.Kind, b.Kind), cmp.Compare(b.Transactions, a.Transactions), cmp.Compare(a.Database, b.Database), cmp.Compare(a.Statement, b.Statement), cmp.Compare(a.Reason, b.Reason))
	})
	return r, nil
}
