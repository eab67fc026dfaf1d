package control_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"holdfast/internal/shared/control"
	"holdfast/internal/shared/control/client"
	"holdfast/internal/shared/effects"
	"holdfast/internal/tools/testkit"
)

// catalogOf follows the catalog of the database app as a proxy does.
type catalogOf struct {
	*client.Client
	control.Catalog
	analyzer *effects.Analyzer
}

// writes fetches the catalog, and tells whether it then takes text for a write.
func (c *catalogOf) writes(t *testing.T, text string) bool {
	t.Helper()
	var have effects.Digest
	if c.analyzer != nil {
		have = c.analyzer.Digest()
	}
	var err error
	c.Catalog, err = c.Client.Catalog(testkit.Context(t), "app", have)
	if testkit.Must(t, err); have == nil {
		c.analyzer, err = effects.NewAnalyzer(c.Snapshot)
	} else if c.Snapshot != nil {
		c.analyzer, err = c.analyzer.Update(c.Snapshot)
	}
	testkit.Must(t, err)
	return c.analyzer.Analyze([]byte(text), effects.Lexing{}).Statements[0].Flags&effects.Writes != 0
}

const (
	reader = "create or replace function f() returns int language sql as 'select 1'"
	writer = "create or replace function f() returns int language sql as 'insert into t values (1) returning n'"
)

func TestASchemaChangeThroughNoProxyIsNoticed(t *testing.T) {
	testkit.EachVersion(t, func(t *testing.T, version int) {
		h := startSolo(t, version, 10)
		p, admin := startStandIn(t, h.cfg, "p"), h.backend(t)
		admin.run(t, "set holdfast.node = none; create table t (n int);"+reader) // the event trigger lets it pass
		c := catalogOf{Client: p.Client}
		if c.writes(t, "table t") || c.writes(t, "select f()") || c.Snapshot != nil {
			t.Fatal("an unchanged catalog was sent again, or is wrong")
		}
		frontier := p.dialFrontier(t)
		noticed := func(sql string) {
			admin.run(t, sql)
			frontier.await(t, "the catalog value changes", func(f control.Frontier) bool { return f.Catalog > c.Generation })
		}
		if noticed(writer); !c.writes(t, "select f()") || len(c.Snapshot) > 2000 {
			t.Fatalf("the change is not in the snapshot, or that has %d bytes", len(c.Snapshot))
		}

		// One that was under way, behind a later transaction, at the last look.
		admin.run(t, "begin;"+reader)
		h.backend(t).run(t, "select pg_current_xact_id()")
		_, err := p.LookAtCatalog(testkit.Context(t), control.Look{Database: "app", At: effects.Changes{All: true}})
		testkit.Must(t, err)
		if noticed("commit"); c.writes(t, "select f()") {
			t.Fatal("the second change is not in the snapshot")
		}

		h.change(func() { h.state.Epoch++ })
		p.await(t, "the epoch changes", func(v control.View) bool { return v.Epoch > epoch })
		for c.Whole = false; !c.Whole; time.Sleep(time.Millisecond) {
			if c.writes(t, "select f()"); c.Snapshot != nil {
				t.Fatal("the new epoch sent the same catalog again")
			}
		}
	})
}

// The first has committed, and its end has yet to be told.
func TestAChangeIsReadBeforeTheNextMayCommit(t *testing.T) {
	t.Parallel()
	h := startSolo(t, 18, 10)
	p, admin, ctx := startStandIn(t, h.cfg, "p"), h.backend(t), testkit.Context(t)
	admin.run(t, "set holdfast.node = none; create table t (n int);"+reader)
	c := catalogOf{Client: p.Client}
	c.writes(t, "select f()")
	change := control.SchemaChange{Database: "app", ID: "first", Changes: effects.Changes{Names: []string{"f"}}}
	for i, definition := range []string{writer, reader, writer, reader} {
		change.ID = "first"
		testkit.Must(t, p.Announce(ctx, change))
		admin.run(t, definition)
		change.ID = "second"
		if testkit.Must(t, p.Announce(ctx, change)); c.writes(t, "select f()") != (definition == writer) {
			t.Fatalf("definition %d could be replaced before any proxy has had it", i)
		}
	}
}

// None of these changes leaves a new row among the tables or functions.
func TestALookVouchesOnlyForWhatItHasRead(t *testing.T) {
	testkit.EachVersion(t, func(t *testing.T, version int) {
		h := startSolo(t, version, 10)
		p, admin := startStandIn(t, h.cfg, "p"), h.backend(t)
		admin.run(t, `create sequence ids; create domain drawn as int default nextval('ids'); create domain bare as int;
			create table retyped (n int); create table typed (n bare); create table uncovered (n drawn default 0);
			create schema live; create table live.t (n int); create schema staged; create table staged.t (n serial)`)
		c := catalogOf{Client: p.Client}
		draws := func(table string) bool {
			text := "insert into " + table + " default values"
			c.writes(t, text)
			return len(c.analyzer.Analyze([]byte(text), effects.Lexing{}).Statements[0].Sequences) > 0
		}
		for _, change := range [][2]string{
			{"retyped", "alter table retyped alter n type drawn"},
			{"typed", "alter domain bare set default nextval('ids')"},
			{"uncovered", "alter table uncovered alter n drop default"},
			{"live.t", "alter schema live rename to retired; alter schema staged rename to live"},
		} {
			before := draws(change[0])
			admin.run(t, change[1])
			looked, err := p.LookAtCatalog(testkit.Context(t), control.Look{Database: "app"})
			if testkit.Must(t, err); before || !looked.All || !draws(change[0]) {
				t.Errorf("%s: an INSERT drew before it: %t, and after %+v: %t", change[1], before, looked, draws(change[0]))
			}
		}
	})
}

func TestNewsNamesOnlyTheDatabaseThatChanged(t *testing.T) {
	t.Parallel()
	h := startSolo(t, 15, 10)
	p, ctx := startStandIn(t, h.cfg, "p"), testkit.Context(t)
	have := map[string]uint64{}
	for _, database := range []string{"app", "postgres"} {
		c, err := p.Catalog(ctx, database, nil)
		testkit.Must(t, err)
		have[database] = c.Generation
	}
	testkit.Must(t, p.Announce(ctx, control.SchemaChange{Database: "app", Over: true}))
	if news, err := p.CatalogNews(ctx, have); err != nil || !slices.Equal(news.Changed, []string{"app"}) {
		t.Errorf("got %v, %v", news, err)
	}
}

// Its proxy dies between announcing it and saying that it is over.
func TestAnAnnouncementRunsOut(t *testing.T) {
	t.Parallel()
	h := startSolo(t, 15, 10)
	p, admin := startStandIn(t, h.cfg, "p"), h.backend(t)
	admin.run(t, "create table t (n int);"+reader)
	c := catalogOf{Client: p.Client}
	testkit.Must(t, p.Announce(testkit.Context(t), control.SchemaChange{Database: "app", ID: "1", Changes: effects.Changes{Names: []string{"f"}}}))
	if c.writes(t, "select f()") || !slices.Equal(c.Changing.Names, []string{"f"}) {
		t.Fatalf("under way: %v", c.Changing)
	}
	for admin.run(t, writer); !c.Changing.Empty(); time.Sleep(10 * time.Millisecond) {
		if writes := c.writes(t, "select f()"); !writes && c.Changing.Empty() {
			t.Fatal("the announcement went before the change came")
		}
	}
}

func TestAWatchedDatabaseCanBeCopiedRenamedAndDropped(t *testing.T) {
	t.Parallel()
	h := startSolo(t, 15, 10)
	p, admin := startStandIn(t, h.cfg, "p"), h.backend(t)
	admin.run(t, "create database a")
	for _, step := range [][2]string{{"a", "create database b template a"}, {"b", "alter database b rename to c"}, {"c", "drop database c"}} {
		_, err := p.Catalog(testkit.Context(t), step[0], nil)
		testkit.Must(t, err)
		admin.run(t, step[1]) // it fails if a session stays for five seconds
	}
	if _, err := p.LookAtCatalog(testkit.Context(t), control.Look{Database: "c", At: effects.Changes{All: true}}); !errors.Is(err, control.ErrNoDatabase) {
		t.Errorf("a look at a dropped database gave %v", err)
	}
	var err error
	for ctx := testkit.Context(t); err == nil; time.Sleep(10 * time.Millisecond) { // until the next poll
		_, err = p.Catalog(ctx, "c", nil)
	}
	if !errors.Is(err, control.ErrNoDatabase) {
		t.Errorf("a dropped database gave %v", err)
	}
}

func TestAnAnnouncementWaitsForEveryLease(t *testing.T) {
	t.Parallel()
	h := startSolo(t, 15, 10)
	p := startStandIn(t, h.cfg, "p")
	frontier := p.dialFrontier(t)
	frontier.quoted = frontier.ask(t).Catalog
	testkit.Must(t, p.Announce(testkit.Context(t), control.SchemaChange{Database: "app", ID: "1"})) // once the silent proxy's lease has run out

	_, err := p.Catalog(testkit.Context(t), "app", nil) // its first reading changes the value too
	testkit.Must(t, err)
	h.change(func() { h.lease = time.Hour })
	frontier.quoted = frontier.ask(t).Catalog
	done, ctx := make(chan error, 1), testkit.Context(t)
	go func() { done <- p.Announce(ctx, control.SchemaChange{Database: "app", ID: "2"}) }()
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
