package postgres_test

import (
	"context"
	"errors"
	"fmt"
	"syscall"
	"testing"

	"holdfast/internal/agent/engine"
	"holdfast/internal/control/pgservices"
	"holdfast/internal/testkit"
)

// hasCountedTerminates takes a look, and reports whether it or an earlier one has found a terminate that may have hit a write.
func (n *node) hasCountedTerminates(services *pgservices.Services) (counted bool) {
	n.t.Helper()
	testkit.Eventually(n.t, "the services are connected", func() error {
		last, err := services.LastTerminates(n.ctx)
		counted = !last["app"].IsZero()
		return err
	})
	return counted
}

func (n *node) awaitTerminated(count int) {
	n.t.Helper()
	n.await(fmt.Sprintf("(select sessions_killed from pg_stat_database where datname = 'app') >= %d", count))
}

// promoteOverReaders promotes a standby with two readers. One exits before that, and the other only at the call of letExit.
func promoteOverReaders(t *testing.T, version int) (b *node, services *pgservices.Services, letExit func()) {
	_, b = newPair(t, version, func(o *engine.Options) {
		o.Promoting = func(ctx context.Context, leaving []int) {
			if services != nil {
				testkit.Must(t, services.WriteOffReaders(ctx, leaving))
			}
		}
	})
	services = pgservices.New(b.Admin())
	t.Cleanup(services.Close)
	b.hasCountedTerminates(services)
	var slow int
	for range 2 {
		reader := b.connect()
		_, err := reader.Exec(b.ctx, "begin")
		testkit.Must(t, err)
		slow = int(reader.PgConn().PID())
	}
	b.await(fmt.Sprintf("(select wait_event from pg_stat_activity where pid = %d) = 'ClientRead'", slow))
	testkit.Must(t, syscall.Kill(slow, syscall.SIGSTOP))
	b.settle()
	b.awaitTerminated(1)
	b.promote(3)
	return b, services, func() {
		testkit.Must(t, syscall.Kill(slow, syscall.SIGCONT))
		b.await(fmt.Sprintf("not exists (select from pg_stat_activity where pid = %d)", slow))
	}
}

// terminateOne does so on a direct connection, and waits until the server has counted so many.
func (n *node) terminateOne(total int) {
	n.t.Helper()
	n.exec(fmt.Sprintf("select pg_terminate_backend(%d)", n.connect().PgConn().PID()))
	n.awaitTerminated(total)
}

func TestTheReadersThatAFailoverEndsDoNotCountAsTerminates(t *testing.T) {
	eachVersion(t, func(t *testing.T, version int) {
		b, services, letExit := promoteOverReaders(t, version)
		if b.hasCountedTerminates(services) {
			t.Error("the one that exited before the promotion counts")
		}
		if letExit(); b.hasCountedTerminates(services) {
			t.Error("the one that exited after the promotion counts")
		}
		if b.terminateOne(3); !b.hasCountedTerminates(services) {
			t.Error("a later terminate does not count")
		}
	})
}

func TestATerminateDoesNotPassForThatOfAReaderWhichHasYetToExit(t *testing.T) {
	eachVersion(t, func(t *testing.T, version int) {
		b, services, letExit := promoteOverReaders(t, version)
		defer letExit()
		if b.terminateOne(2); !b.hasCountedTerminates(services) {
			t.Error("it does not count")
		}
	})
}

func TestAPrimarysTerminateCountsAfterItsRestartAsAStandby(t *testing.T) {
	eachVersion(t, func(t *testing.T, version int) {
		a := newNode(t, version, "a")
		testkit.Must(t, errors.Join(a.Init(a.ctx), a.Start(a.ctx)))
		services := pgservices.New(a.Admin())
		defer services.Close()
		a.hasCountedTerminates(services)
		a.promote(2)
		a.terminateOne(1)
		testkit.Must(t, errors.Join(a.Process().Shutdown(a.ctx, syscall.SIGINT, testkit.Patience), a.Stop(a.ctx), a.Start(a.ctx)))
		a.want("pg_is_in_recovery()", "true")
		if !a.hasCountedTerminates(services) {
			t.Error("it does not count")
		}
	})
}
