package traffic

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"holdfast/internal/tools/drill/history"
)

const ms = time.Millisecond

// A duty is what one session of a hazard does, over and over. These sessions keep
// no schedule, so that a fault finds them at work at any rate of traffic.
type duty struct {
	hazard history.Hazard
	play   func(*session)
}

// Neighbours connect to different addresses.
var duties = []duty{
	{history.Swallow, (*session).orderCarelessly}, {history.Swallow, (*session).orderCarelessly},
	{history.Locks, advisoryLock.play}, {history.Locks, advisoryLock.play},
	{history.Locks, rowLock.play}, {history.Locks, rowLock.play},
	{history.Locks, predicateLock.play}, {history.Locks, predicateLock.play},
	{history.Isolation, (*session).orderAtSomeLevel}, {history.Isolation, (*session).orderAtDefaultLevel},
	{history.Sequences, (*session).drawBlocks}, {history.Sequences, (*session).drawAlone},
	{history.Setval, (*session).skipAhead}, {history.Setval, (*session).drawAlone},
	{history.Timeouts, inBursts((*session).commitInHaste)},
	{history.Cancels, inBursts(cancelled((*session).commitMove))},
	{history.Procedures, inBursts(cancelled((*session).callMove))},
	{history.Procedures, inBursts((*session).callUnderTimeout)},
	{history.Procedures, inBursts((*session).callWithoutWaiting)},
	{history.Procedures, inBursts((*session).moveWithTrigger)},
	{history.Reread, (*session).moveSteadily}, {history.Reread, (*session).readTwice}, {history.Reread, (*session).readOnPrimary},
	{history.Reread, (*session).readOnPrimary}, {history.Reread, (*session).readOnPrimary},
	{history.Values, (*session).issueReceipts}, {history.Values, (*session).issueReceipts}, {history.Values, (*session).issueReceipts},
	{history.Leaders, (*session).lead}, {history.Leaders, (*session).lead},
	{history.Listeners, (*session).listen}, {history.Listeners, (*session).listen}, {history.Listeners, (*session).announce},
}

// ParseHazards returns the hazards in a comma-separated list of names, "all" or
// "none". A name after "-" is taken out again.
func ParseHazards(list string) ([]history.Hazard, error) {
	chosen := map[history.Hazard]bool{}
	for word := range strings.SplitSeq(list, ",") {
		word, remove := strings.CutPrefix(strings.TrimSpace(word), "-")
		found := slices.DeleteFunc(history.Hazards(), func(h history.Hazard) bool { return word != "all" && word != h.String() })
		if len(found) == 0 && word != "none" {
			return nil, fmt.Errorf("unknown hazard %q; choose all, none, or from %v", word, history.Hazards())
		}
		for _, h := range found {
			chosen[h] = !remove
		}
	}
	return slices.DeleteFunc(history.Hazards(), func(h history.Hazard) bool { return !chosen[h] }), nil
}

// addHazards gives each duty a session, and each that cuts its commits short a watcher.
func (t *Traffic) addHazards() {
	var watchers []duty
	for _, d := range duties {
		if !slices.Contains(t.cfg.Hazards, d.hazard) {
			continue
		}
		if s := t.addDuty(d); d.hazard.Interrupts() {
			s.urge = make(chan time.Duration, 1)
			watchers = append(watchers, duty{d.hazard, func(watcher *session) { watcher.watch(s) }})
		}
	}
	for _, d := range watchers {
		t.addDuty(d)
	}
}

func (t *Traffic) addDuty(d duty) *session {
	s := newSession(t, len(t.sessions))
	s.duty, s.address = d, s.index%len(t.cfg.DSNs)
	// Only pgx lets a client be as careless as these are.
	if _, isPgx := pgxModes[s.driver]; !isPgx {
		s.driver = "pgx-extended"
	}
	t.sessions = append(t.sessions, s)
	return s
}

// prepareHazards makes what they use. Shards take turns, and each has its own rows and sequences.
func (t *Traffic) prepareHazards(ctx context.Context, db *pgx.Conn) error {
	if len(t.cfg.Hazards) == 0 {
		return nil
	}
	statements := slices.Concat([]string{"LOCK drill_trucks IN SHARE UPDATE EXCLUSIVE MODE"}, t.dockSchema(), t.sequenceSchema())
	if slices.Contains(t.cfg.Hazards, history.Procedures) {
		statements = append(statements, procedureSchema...)
	}
	if slices.Contains(t.cfg.Hazards, history.Values) {
		statements = append(statements, receiptSchema)
	}
	if _, err := db.Exec(ctx, strings.Join(statements, "; ")); err != nil {
		return fmt.Errorf("create the objects for the hazards, of which %s and %s need PostgreSQL: %w", history.Procedures, history.Values, err)
	}
	return nil
}

func (s *session) runDuty(ctx context.Context) {
	t := s.traffic
	for s.rest(-t.Now()); t.Now() < t.length() && s.conn != nil && ctx.Err() == nil; s.reconnect(ctx) {
		s.duty.play(s)
	}
}

// act runs and records one operation of a duty, unless the last one lost the connection.
func (s *session) act(kind history.Kind, truck int32, script func() error) {
	if s.conn != nil {
		s.perform(kind, truck, s.traffic.Now(), script)
	}
}

// steps sends each as a statement, and stops at the first error.
func (s *session) steps(statements ...func() error) error {
	for _, statement := range statements {
		if err := s.statement(statement); err != nil {
			return err
		}
	}
	return nil
}

func (s *session) say(sql string, args ...any) func() error {
	return func() error { return s.conn.exec(sql, args...) }
}

func (s *session) commit() error {
	s.committing = true
	return s.conn.commit()
}

// rest pauses, but not past the end of the schedule.
func (s *session) rest(d time.Duration) {
	select {
	case <-time.After(d):
	case <-s.wake:
	}
}

// about returns from half to one and a half times d.
func (s *session) about(d time.Duration) time.Duration {
	return d/2 + time.Duration(s.random.Int64N(int64(d)))
}

// coldTruck counts back from the truck that the ordinary traffic picks least.
func (s *session) coldTruck(n int) int32 {
	t := s.traffic
	return int32((t.trucks-1-n%t.trucks)*t.cfg.Shards + t.cfg.Shard)
}
