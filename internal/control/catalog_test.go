package control_test

import (
	"errors"
	"testing"
	"time"

	"holdfast/internal/control"
	"holdfast/internal/testkit"
)

func TestASchemaChangeThroughNoProxyIsNoticed(t *testing.T) {
	testkit.EachVersion(t, func(t *testing.T, version int) {
		h := startSolo(t, version, 10)
		p, admin := startStandIn(t, h.cfg, "p"), h.backend(t)
		catalog := func(have uint64) ([]byte, uint64) {
			snapshot, version, err := p.Catalog(testkit.Context(t), "app", have)
			testkit.Must(t, err)
			return snapshot, version
		}
		snapshot, first := catalog(0)
		if again, same := catalog(first); len(snapshot) == 0 || again != nil || same != first {
			t.Fatalf("an unchanged catalog was sent again, or never")
		}
		frontier := p.dialFrontier(t)
		before := frontier.ask(t).Catalog
		admin.run(t, "create unlogged table u (a int)")
		frontier.await(t, "the catalog value changes", func(f control.Frontier) bool { return f.Catalog != before })
		snapshot, second := catalog(first)
		if snapshot == nil || second == first {
			t.Fatal("the change is not in the snapshot")
		}

		// One that was under way, behind a later transaction, at the last look.
		admin.run(t, "begin; create unlogged table v (a int)")
		h.backend(t).run(t, "select pg_current_xact_id()")
		catalog(second)
		admin.run(t, "commit")
		if snapshot, second = catalog(second); snapshot == nil {
			t.Fatal("the second change is not in the snapshot")
		}

		h.change(func() { h.state.Epoch++ })
		p.await(t, "the epoch changes", func(v control.View) bool { return v.Epoch > epoch })
		if snapshot, same := catalog(second); snapshot != nil || same != second {
			t.Error("the version did not outlast the epoch")
		}
		if snapshot, same := catalog(0); snapshot == nil || same != second {
			t.Error("the new epoch gives another version of the same catalog")
		}
	})
}

func TestAWatchedDatabaseCanBeCopiedRenamedAndDropped(t *testing.T) {
	t.Parallel()
	h := startSolo(t, 15, 10)
	p, admin := startStandIn(t, h.cfg, "p"), h.backend(t)
	admin.run(t, "create database a")
	for _, step := range [][2]string{{"a", "create database b template a"}, {"b", "alter database b rename to c"}, {"c", "drop database c"}} {
		_, _, err := p.Catalog(testkit.Context(t), step[0], 0)
		testkit.Must(t, err)
		admin.run(t, step[1]) // it fails if a session stays for five seconds
	}
	if _, _, err := p.Catalog(testkit.Context(t), "c", 0); !errors.Is(err, control.ErrNoDatabase) {
		t.Errorf("a dropped database gave %v", err)
	}
}

func TestCatalogChangedWaitsForEveryLease(t *testing.T) {
	t.Parallel()
	h := startSolo(t, 15, 10)
	p := startStandIn(t, h.cfg, "p")
	frontier := p.dialFrontier(t)
	frontier.quoted = frontier.ask(t).Catalog
	testkit.Must(t, p.CatalogChanged(testkit.Context(t))) // once the silent proxy's lease has run out

	h.change(func() { h.lease = time.Hour })
	frontier.quoted = frontier.ask(t).Catalog
	done, ctx := make(chan error, 1), testkit.Context(t)
	go func() { done <- p.CatalogChanged(ctx) }()
	told := frontier.await(t, "the value changes", func(f control.Frontier) bool { return f.Catalog != frontier.quoted })
	select {
	case err := <-done:
		t.Fatalf("it returned %v before the proxy quoted the new value", err)
	case <-time.After(200 * time.Millisecond):
	}
	frontier.quoted = told.Catalog
	frontier.ask(t)
	testkit.Must(t, testkit.Receive(t, done))
}
