package sessions

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"holdfast/internal/shared/config"
	"holdfast/internal/tools/local"
	"holdfast/internal/tools/testkit"
	"holdfast/test/pgtest"
)

// Beside the sessions, two superusers act in a program.
const (
	admin     = "admin"   // connects as the sessions do
	onPrimary = "primary" // connects to the server itself
)

// step is a line of pgtest's, "login NAME=VALUE...", or "reload" and the rest of an ALTER SYSTEM.
type step struct{ who, text string }

func (s step) String() string { return s.who + ": " + s.text }

type program []step

func (p program) String() string {
	var text strings.Builder
	for _, s := range p {
		fmt.Fprintln(&text, s)
	}
	return text.String()
}

func (p program) has(text string) bool {
	return slices.ContainsFunc(p, func(s step) bool { return strings.Contains(s.text, text) })
}

func parseProgram(text string) (p program) {
	for line := range strings.Lines(text) {
		if who, rest, ok := strings.Cut(strings.TrimSpace(line), ": "); ok && !strings.HasPrefix(who, "#") {
			p = append(p, step{who, rest})
		}
	}
	return p
}

// server is where a program runs: a bare PostgreSQL, or a cluster.
type server struct {
	t        *testing.T
	dsn      string   // for sessions
	nodes    []string // the primary comes first
	console  string   // of the proxy, if there is one
	reloaded bool
}

func startReference(t *testing.T, version int) *server {
	dsn := testkit.StartPostgres(t, version, "autovacuum=off").DSN
	return (&server{t: t, dsn: dsn, nodes: []string{dsn}}).prepare()
}

// startCluster allows a backend each for a pinned session, for a block, and for everyone else.
func startCluster(t *testing.T, version int) *server {
	cluster := testkit.StartCluster(t, local.Options{PGBin: testkit.PGBin(t, version), Proxies: 1, Backends: 3, Configure: func(member string, f *config.File) {
		testkit.Patient(member, f)
		f.Proxy.LightReads = false // the default
	}})
	s := &server{t: t, dsn: cluster.DSN(0), nodes: []string{cluster.PrimaryNode(t).DSN}, console: strings.Replace(cluster.DSN(0), "/app", "/holdfast", 1)}
	for _, node := range cluster.Standbys(t) {
		s.nodes = append(s.nodes, node.DSN)
	}
	return s.prepare()
}

func (s *server) prepare() *server {
	pgtest.Exec(s.t, s.nodes[0], "create role red; create role blue; create role keepers; create role boss login superuser password 'secret'; "+
		"create role alice login password 'secret' in role red, blue; create role bob login password 'secret' in role red",
		// Directly, anyone may set the first until PL/pgSQL is loaded (docs/compatibility.md).
		"grant set on parameter plpgsql.variable_conflict, session_replication_role to public")
	s.reloaded = true
	return s
}

// baseline is the configuration in which initdb's choices may differ.
var baseline = []string{"reset all", "set app.site = 'none'", "set timezone = 'UTC'", "set datestyle = 'ISO,MDY'", "set default_text_search_config = 'pg_catalog.english'"}

// wipe undoes an earlier program, and closes the proxy's backends, which remember it.
func (s *server) wipe(settle time.Duration) {
	if s.console != "" {
		pgtest.Exec(s.t, s.console, "kill app", "pause app", "resume app")
	}
	sql := "drop schema if exists lib, one, two, three, red, vault cascade; alter database app reset all; alter role boss reset all; revoke keepers from red, blue, alice"
	for _, name := range []string{"red", "blue", "alice"} {
		sql += fmt.Sprintf("; alter role %[1]s nosuperuser nobypassrls; alter role %[1]s reset all", name)
	}
	pgtest.Exec(s.t, s.nodes[0], sql, "vacuum pg_class, pg_depend, pg_type, pg_attribute, pg_proc")
	if s.reloaded {
		s.reload(settle, baseline...)
		s.reloaded = false
	}
}

// reload returns once every server has signalled its backends, as it does before it accepts another connection.
func (s *server) reload(settle time.Duration, changes ...string) {
	s.reloaded = true
	client := pgtest.Connect(s.t, s.nodes[0])
	defer client.Close()
	client.Exec(s.t, "set app.site = ''") // PostgreSQL 15 alters only a setting that it knows
	for _, change := range changes {
		client.Exec(s.t, "alter system "+change)
	}
	mark := fmt.Sprint("reload ", time.Now().UnixNano())
	client.Exec(s.t, "alter system set krb_server_keyfile = '"+mark+"'", "select pg_reload_conf()")
	for _, node := range s.nodes {
		testkit.Eventually(s.t, "a server has reloaded", func() error {
			if rows := pgtest.Exec(s.t, node, "show krb_server_keyfile"); !strings.Contains(rows[0], mark) {
				return fmt.Errorf("it still has %s", rows)
			}
			return nil
		})
	}
	if s.console != "" {
		time.Sleep(settle)
	}
}

// conduct is how a program is run.
type conduct struct {
	// settle is the time that the proxy gets to learn of a reload.
	settle time.Duration
	// forgets tells before which steps a session's backend loses what it has cached.
	forgets func(step int) bool
}

// run returns each step's replies. It ends early if a step gets no answer.
func (s *server) run(p program, c conduct) (all []pgtest.Replies, err error) {
	s.wipe(c.settle)
	clients := map[string]*pgtest.Client{admin: pgtest.Connect(s.t, s.dsn), onPrimary: pgtest.Connect(s.t, s.nodes[0])}
	defer func() {
		for _, client := range clients {
			client.Close()
		}
	}()
	for _, client := range clients {
		client.Exec(s.t, "set search_path = one")
	}
	for i, st := range p {
		var replies pgtest.Replies
		verb, rest, _ := strings.Cut(st.text, " ")
		switch client := clients[st.who]; {
		case verb == "reload":
			s.reload(c.settle, rest)
		case verb == "login":
			if client != nil {
				client.Close()
			}
			if client, err = pgtest.Dial(s.dsn, startup(rest)); err != nil {
				return all, err
			}
			clients[st.who] = client
			replies = reported(client, nil)
		case client == nil:
			return all, fmt.Errorf("%s has not logged in", st.who)
		default:
			if c.forgets != nil && c.forgets(i) {
				s.invalidate(clients[onPrimary], client)
			}
			if replies, err = client.Do(st.text); err != nil {
				return all, err
			}
			replies = reported(client, replies)
		}
		all = append(all, withoutKnownIssues(replies, p[:i+1]))
	}
	return all, nil
}

func startup(pairs string) map[string]string {
	parameters := map[string]string{"password": pgtest.Password}
	for pair := range strings.FieldsSeq(pairs) {
		name, value, _ := strings.Cut(pair, "=")
		parameters[name] = value
	}
	return parameters
}

// oid matches a number that differs from server to server.
var oid = regexp.MustCompile(`OID \d+`)

// reported replaces each ParameterStatus by one last reply, with all that the client now believes.
func reported(client *pgtest.Client, replies pgtest.Replies) (others pgtest.Replies) {
	for _, reply := range replies {
		if name, value, _ := strings.Cut(reply.Brief, "="); reply.Type == "ParameterStatus" {
			client.Parameters[name] = strings.Trim(strings.ReplaceAll(value, `\"`, `"`), `"`)
		} else {
			reply.Detail = oid.ReplaceAllString(reply.Detail, "OID")
			others = append(others, reply)
		}
	}
	believed := maps.Clone(client.Parameters)
	for name, value := range believed {
		believed[name] = strings.Trim(value, `"`)
	}
	return append(others, pgtest.Reply{Type: "Parameters", Brief: fmt.Sprint(believed)})
}

// invalidate does what anyone's DDL, GRANT or ANALYZE may do at any time: the backends compile their functions, and plan
// their statements, domains' checks and indexes' expressions again. A block need not notice that, so it is told to discard its plans.
func (s *server) invalidate(superuser, session *pgtest.Client) {
	superuser.Exec(s.t, "create schema passing; create domain passing.d as int check (true); drop schema passing cascade; "+
		"update pg_class set relname = relname where relnamespace = to_regnamespace('lib'); "+
		"update pg_proc set proname = proname where pronamespace = to_regnamespace('lib')")
	if session.Status == 'T' {
		_, err := session.Must("Parse forget discard plans | Bind forget forget | Execute forget | Close P forget | Close S forget | Sync")
		testkit.Must(s.t, err)
	}
}
