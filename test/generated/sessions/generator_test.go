package sessions

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
)

const stepsInAProgram = 120

// generator draws one program. It never sees a reply, so a seed always gives the same one.
type generator struct {
	*rand.Rand
	count int // makes names and keys unique

	settings                                      []setting
	leaves, expressions                           []string
	definitions, statements, changes              []string
	reloads, restless, temporary, changesDefaults bool

	user  string
	steps program
	// blocked is the session in a transaction block. There is one at most, and no DDL beside it, so that no step waits for a later one.
	blocked *actor
}

// actor is what the generator knows of a session. After an error it may be wrong, which only leads to more errors.
type actor struct {
	name     string
	habits   []string          // the statements with which it takes on its settings
	prepared map[string]string // by name
}

func pick[T any](g *generator, from []T) T { return from[g.IntN(len(from))] }

func (g *generator) oneOf(from ...string) string { return pick(g, from) }

func (g *generator) chance(percent int) bool { return g.IntN(100) < percent }

func (g *generator) add(who, text string) { g.steps = append(g.steps, step{who, text}) }

func (s setting) assignment(verb, value string) string {
	if s.name != path.name {
		value = "'" + value + "'"
	}
	return verb + " " + s.name + " = " + value
}

func generate(seed uint64) program {
	g := &generator{Rand: rand.New(rand.NewPCG(seed, 0))}
	for range 1 + g.IntN(2) {
		t := pick(g, topics)
		if len(t.changes) == 0 { // those with DDL and grants have more to find
			t = pick(g, topics)
		}
		g.settings, g.changes = append(g.settings, t.settings...), append(g.changes, t.changes...)
		g.statements = append(g.statements, t.statements...)
		for range 3 {
			g.leaves = append(g.leaves, pick(g, t.leaves))
		}
	}
	if g.chance(25) {
		g.settings = append(g.settings, pick(g, []setting{role, path, zone}))
	}
	g.reloads, g.restless, g.temporary, g.changesDefaults = g.chance(25), g.chance(50), g.chance(15), g.chance(25)
	g.user = g.oneOf("alice", "alice", "alice", "boss")
	g.schema()

	actors := make([]*actor, 2+g.IntN(3))
	for i := range actors {
		actors[i] = &actor{name: string(rune('a' + i))}
		g.login(actors[i])
	}
	for len(g.steps) < stepsInAProgram {
		if g.chance(9) {
			g.administer()
		} else if g.blocked != nil && g.chance(40) {
			g.act(g.blocked)
		} else {
			g.act(pick(g, actors))
		}
	}

	var setup program
	foundation := g.foundation(strings.Join(g.definitions, "\n") + g.steps.String())
	for _, sql := range append([]string{strings.Join(foundation, "; ")}, g.definitions...) {
		setup = append(setup, step{onPrimary, "Query " + sql})
	}
	return append(setup, g.steps...)
}

// login connects a session anew. It takes each setting from the startup packet, from a statement, or from the server.
func (g *generator) login(a *actor) {
	text := "login user=" + g.user
	if g.chance(10) {
		text = "login user=bob"
	}
	a.habits, a.prepared = nil, map[string]string{}
	for _, s := range g.settings {
		switch value := pick(g, s.values); {
		case g.chance(30):
		case g.chance(25) && s.ordinary() && !strings.Contains(value, " "):
			text += " " + s.name + "=" + value
		default:
			a.habits = append(a.habits, g.assign(s, value))
		}
	}
	g.add(a.name, text)
	g.settle(a)
}

// ordinary settings can be given at login, and by the server.
func (s setting) ordinary() bool {
	return !slices.Contains([]string{"role", "session_replication_role", "plpgsql.variable_conflict"}, s.name)
}

func (g *generator) settle(a *actor) {
	for _, habit := range a.habits {
		g.add(a.name, "Query "+habit)
	}
}

func (g *generator) assign(s setting, value string) string {
	switch n := g.IntN(10); {
	case n == 0:
		return fmt.Sprintf("select set_config('%s', '%s', false)", s.name, value)
	case n == 1:
		return fmt.Sprintf("select lib.assign('%s', '%s')", s.name, value)
	case n == 2 && s.name == role.name && value != "none" && g.user == "boss":
		return "set session authorization " + value
	}
	return s.assignment("set", value)
}

func (g *generator) administer() {
	s := pick(g, g.settings)
	value := pick(g, s.values)
	// A new default for a custom setting may end sessions (docs/logins.md), and a server never forgets its name.
	// The defaults of transactions and the encoding would also apply to the administrators.
	serverWide := s.ordinary() && !strings.Contains(s.name, ".") && !strings.HasPrefix(s.name, "default_transaction") && s.name != "client_encoding"
	switch {
	case g.reloads && (serverWide || s.name == site.name) && g.chance(40):
		g.add(onPrimary, "reload "+s.assignment("set", value))
	case g.blocked != nil:
	case g.changesDefaults && serverWide && g.chance(40):
		g.add(g.oneOf(onPrimary, admin), "Query alter "+g.oneOf("role "+g.user, "database app")+" "+s.assignment("set", value))
	case len(g.changes) > 0:
		g.add(g.oneOf(onPrimary, admin), "Query "+g.change())
	}
}

func (g *generator) change() string {
	return g.fill(pick(g, g.changes))
}

func (g *generator) act(a *actor) {
	switch n := g.IntN(100); {
	case n < 50:
		g.add(a.name, g.request(a))
	case n < 58:
		g.add(a.name, g.request(a)+" | "+g.request(a))
	case n < 66:
		g.add(a.name, g.messages(a)+" | "+g.messages(a)+" | Sync")
	case n < 70:
		g.add(a.name, "Query "+g.sql(a)+"; "+g.sql(a))
	case n < 82:
		g.block(a)
	case n < 90:
		g.alter(a)
	case n < 94:
		g.reset(a)
	case n < 96 && g.blocked != a:
		g.login(a)
	case g.user == "boss" && a.name == "a" && g.blocked == nil && len(g.changes) > 0: // a migration, which may pin its session
		g.add(a.name, "Query begin | Query "+g.change()+" | "+g.request(a)+" | Query "+g.oneOf("commit", "rollback"))
	case g.temporary && a.name == "a": // only one session is pinned, as there are few backends
		g.add(a.name, "Query "+g.oneOf("create temp table t as select 1 id, 'temporary' v", "drop table pg_temp.t", "discard temp", "create domain pg_temp.kind as int",
			"declare c cursor with hold for "+g.literal(g.fill(pick(g, queries))), "fetch c", "fetch c", "close c"))
	}
}

func (g *generator) request(a *actor) string {
	if g.chance(40) {
		return "Query " + g.sql(a)
	}
	return g.messages(a) + " | Sync"
}

func (g *generator) key() string {
	g.count++
	return fmt.Sprint(g.count)
}

func (g *generator) literal(statement string) string {
	return strings.ReplaceAll(statement, "{k}", g.key())
}

func parameterized(statement string) string { return strings.ReplaceAll(statement, "{k}", "$1") }

// argument formats a key, if the statement takes one.
func (g *generator) argument(statement, format string) string {
	if !strings.Contains(statement, "{k}") {
		return ""
	}
	return fmt.Sprintf(format, g.key())
}

func (g *generator) statementName() string { return fmt.Sprint("p", g.IntN(5)) }

// sql draws one statement, for either protocol.
func (g *generator) sql(a *actor) string {
	name, statement := g.statementName(), pick(g, g.statements)
	known, prepared := a.prepared[name]
	switch n := g.IntN(100); {
	case n < 4:
		return pick(g, mistakes)
	case n < 12:
		return pick(g, descriptions)
	case n < 16:
		return g.fill("do {q}begin perform lib.tell({e}); end{q}")
	case n < 18 && strings.HasPrefix(statement, "select"):
		return "copy (" + g.literal(statement) + ") to stdout"
	case n < 20 && prepared:
		delete(a.prepared, name)
		return "deallocate " + name
	case n < 45 && prepared:
		return "execute " + name + g.argument(known, "(%s)")
	case n < 45 && !strings.HasPrefix(statement, "call"):
		a.prepared[name] = statement
		return "prepare " + name + " as " + parameterized(statement)
	}
	return g.literal(statement)
}

// messages draws part of a batch.
func (g *generator) messages(a *actor) string {
	name, statement := g.statementName(), pick(g, g.statements)
	known, prepared := a.prepared[name]
	switch n := g.IntN(100); {
	case n < 12:
		return "Run " + g.sql(a)
	case n < 30:
		return "Run " + parameterized(statement) + g.argument(statement, " <- %s")
	case !prepared:
		a.prepared[name] = statement
		return "Parse " + name + " " + parameterized(statement) + g.oneOf("", " | Describe S "+name, " | Call "+name+g.argument(statement, " %s"))
	case n < 36:
		delete(a.prepared, name)
		return "Close S " + name
	case n < 40:
		return "Describe S " + name
	case n < 43:
		return "Call " + name + g.argument(known, " %s") + " =>binary"
	case n < 47:
		return "Bind - " + name + g.argument(known, " %s") + " | Describe P - | Execute - 1 | Execute -"
	}
	return "Call " + name + g.argument(known, " %s")
}

func (g *generator) send(a *actor, sql string) {
	g.add(a.name, g.oneOf("Query "+sql, "Query "+sql, "Run "+sql+" | Sync"))
}

func (g *generator) block(a *actor) {
	switch {
	case g.blocked == nil:
		g.blocked = a
		g.send(a, g.oneOf("begin", "begin", "begin", "begin read only"))
	case g.blocked != a:
	case g.chance(25):
		g.send(a, g.oneOf("savepoint s", "rollback to s"))
	default:
		g.blocked = nil
		g.send(a, g.oneOf("commit", "commit", "rollback"))
	}
}

// alter changes a setting in the middle of a session's life.
func (g *generator) alter(a *actor) {
	if !g.restless {
		return
	}
	s := pick(g, g.settings)
	value := pick(g, s.values)
	switch n := g.IntN(10); {
	case n < 2:
		g.send(a, "reset "+s.name)
	case n < 4:
		g.add(a.name, fmt.Sprintf("Run select set_config('%s', $1, %t) <- '%s' | %s | Sync", s.name, g.chance(50), value, g.messages(a)))
	case n < 7 && g.blocked == a:
		g.send(a, s.assignment("set local", value))
	default:
		g.send(a, g.assign(s, value))
	}
}

// reset does what a client's pool does between two uses.
func (g *generator) reset(a *actor) {
	if g.blocked == a {
		return
	}
	sql := g.oneOf("discard all", "discard all", "reset all", "deallocate all", "discard plans", "discard sequences")
	g.send(a, sql)
	if sql == "discard all" || sql == "deallocate all" {
		clear(a.prepared)
	}
	if strings.HasSuffix(sql, " all") && (!g.restless || g.chance(50)) {
		g.settle(a)
	}
}
