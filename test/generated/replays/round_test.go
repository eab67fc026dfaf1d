package replays

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"holdfast/internal/tools/local"
	"holdfast/internal/tools/testkit"
	"holdfast/test/pgtest"
)

// backends lets every program of a round keep a transaction open, with a few left for the rivals.
const backends = perRound + 8

// rig is a cluster, and the bare server that it is compared with.
type rig struct {
	*testkit.Cluster
	tap  *pgtest.Tap
	bare string
}

func startRig(t *testing.T, version int) *rig {
	const createLatin1 = "create database latin1 template template0 encoding 'LATIN1' locale 'C'"
	bare := testkit.StartPostgres(t, version)
	pgtest.Exec(t, bare.DSN, createLatin1, createClocks)
	pgtest.Exec(t, bare.URL("latin1"), createClocks)
	r := &rig{bare: bare.DSN}
	r.Cluster, r.tap = pgtest.StartTapped(t, local.Options{Engine: "postgres", PGBin: testkit.PGBin(t, version), Proxies: 1, Backends: backends})
	pgtest.Exec(t, r.DSN(0), createLatin1)
	return r
}

// run is a program's disturbed run.
type run struct {
	*program
	ref *reference

	answers     []answer // up to the refusal, if there is one
	refusal     answer
	tables      []string
	interrupted bool // the fault found a transaction under way
	err         error
}

func (r *run) String() string {
	return fmt.Sprintf("%v\nundisturbed:\n%s\ndisturbed:\n%s\n%s %s", r.program,
		strings.Join(history(r.ref.answers, r.ref.tables[len(r.steps)]), "\n"),
		strings.Join(history(append(r.answers, r.refusal), r.tables), "\n"), r.refusal.failure, r.refusal.detail)
}

// round keeps its programs in step. Its pauses decide only where a fault lands, and never a verdict.
type round struct {
	*rig
	fault           fault
	primary         string
	arrived, poised sync.WaitGroup // programs that have yet to reach their fault, and to take their lock
	start, over     chan struct{}
}

// play rehearses some programs, and then runs them through one fault.
func (r *rig) play(t *testing.T, programs []*program) []*run {
	runs := make([]*run, len(programs))
	var all sync.WaitGroup
	slots := make(chan struct{}, 4)
	for i, p := range programs {
		runs[i] = &run{}
		all.Go(func() {
			slots <- struct{}{}
			defer func() { <-slots }()
			runs[i].program, runs[i].ref, runs[i].err = rehearse(r.bare, p)
		})
	}
	r.Healthy(t)
	r.insist(t, programs, (*program).create)
	all.Wait()
	for i, run := range runs {
		if run.err != nil {
			t.Fatalf("on the bare server: %v\n%v", run.err, programs[i])
		}
	}

	round := &round{rig: r, fault: faultOf(programs[0].seed), primary: r.PrimaryNode(t).DSN, start: make(chan struct{}), over: make(chan struct{})}
	round.arrived.Add(len(runs))
	round.poised.Add(len(runs))
	for _, run := range runs {
		all.Go(func() { run.err = round.play(run) })
	}
	round.strike(t)
	all.Wait()

	for _, run := range runs {
		testkit.Eventually(t, "the tables can be read", func() error {
			client, err := run.dial(r.DSN(0), asOutsider("0"))
			if err != nil {
				return err
			}
			defer client.Close()
			run.tables, err = tablesOf(run.program, watch(client))
			return err
		})
	}
	r.insist(t, programs, (*program).drop)
	return runs
}

// insist runs some DDL for each program. It outlasts a failover that a slow machine has caused.
func (r *rig) insist(t *testing.T, programs []*program, ddl func(*program) string) {
	batches := map[string]string{}
	for _, p := range programs {
		batches[p.database] += ddl(p) + "; "
	}
	for database, sql := range batches {
		testkit.Eventually(t, "the schemas are changed", func() error {
			client, err := pgtest.Dial(r.DSN(0), map[string]string{"database": database})
			if err != nil {
				return err
			}
			defer client.Close()
			_, err = watch(client).Must("Query " + sql)
			return err
		})
	}
}

func (r *round) strike(t *testing.T) {
	defer close(r.over)
	r.arrived.Wait()
	if r.fault == fullPool {
		for range backends - 10 {
			if holder, err := pgtest.Dial(r.DSN(0), nil); err == nil { // the pool is only less full without it
				defer holder.Close()
				_, _ = holder.Do("Query begin; select pg_current_xact_id()")
			}
		}
	}
	close(r.start)
	r.poised.Wait()
	switch r.fault {
	case crash:
		time.Sleep(200 * time.Millisecond)
		r.KillPrimary(t)
	case fullPool:
		time.Sleep(2 * time.Second)
	}
}

func (r *round) play(run *run) error {
	arrive, poise := sync.OnceFunc(r.arrived.Done), sync.OnceFunc(r.poised.Done)
	defer poise()
	defer arrive()
	client, err := run.dial(r.DSN(0), run.settings)
	if err != nil {
		return nil // nothing may be stored, then
	}
	defer client.Close()
	own := watch(client)
	for i, s := range run.steps {
		var got answer
		switch text := run.named(s.text); {
		case s.rival:
			if got = r.compete(run, text); !slices.Equal(got.lines, run.ref.answers[i].lines) {
				got.failure = "a rival that fared otherwise" // as after a failover that nobody planned
			}
		case i == run.at:
			arrive()
			<-r.start
			got, err = r.disturb(run, own, text, poise)
		default:
			got, err = own.ask(text)
		}
		if err != nil {
			return err
		}
		if got.failure != run.ref.answers[i].failure {
			run.refusal = got
			// A client that overlooks the error must not be able to commit.
			_, err = own.Do("Sync | Query commit")
			return err
		}
		run.answers = append(run.answers, got)
	}
	return nil
}

func (r *round) compete(run *run, text string) answer {
	client, err := run.dial(r.DSN(0), asOutsider("5s"))
	if err != nil {
		return answer{}
	}
	defer client.Close()
	got, _ := watch(client).ask(text) // an error leaves the answer short
	return got
}

var firstSQL = regexp.MustCompile(`^(Query|Run|Parse \S+) `)

// disturb sends the step that meets the fault.
func (r *round) disturb(run *run, own *session, text string, poise func()) (answer, error) {
	answered, struck := make(chan struct{}), make(chan bool, 1)
	switch {
	case run.lock != "":
		locker, err := run.dial(r.primary, asOutsider("50ms"))
		if err == nil {
			_, _ = locker.Do(run.named("Query begin; " + run.lock)) // it fails if the program has that lock
		}
		go func() {
			if <-r.over; err == nil {
				defer locker.Close()
			}
			struck <- !closed(answered)
		}()
	case run.stops > 0:
		cut := r.tap.CutTagged(pgtest.Either, run.stops)
		text = firstSQL.ReplaceAllString(text, "$1 /* "+cut.Tag+" */ ")
		go func() {
			select {
			case <-cut.Fired:
			case <-answered:
			}
			_, fired := cut.Disarm()
			if <-r.over; fired {
				cut.Sever()
			}
			struck <- fired
		}()
	default:
		poise()
		<-r.over
		struck <- own.Status == 'T'
	}
	poise()
	got, err := own.ask(text)
	close(answered)
	run.interrupted = <-struck || r.fault == crash && own.Status == 'T'
	return got, err
}

func closed(c chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}
