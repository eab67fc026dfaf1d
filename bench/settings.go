package main

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
)

const manySettings = 256

// Settings of PostgreSQL's own that applications commonly change. %d stands for
// the session's number, so that each value differs in every session.
var (
	tunedSettings = []string{
		"application_name = 'client %d'",
		"statement_timeout = '10%05d'",
		"lock_timeout = '10%05d'",
		"idle_in_transaction_session_timeout = '10%05d'",
		"work_mem = '1%05d'",
		"random_page_cost = '1.%05d'",
		"effective_cache_size = '5%05d'",
		"search_path = public, tenant%d",
	}
	zones      = []string{"UTC", "Europe/Paris", "America/New_York", "Asia/Tokyo", "Asia/Kolkata", "America/Sao_Paulo", "Australia/Sydney"}
	dateStyles = []string{"ISO, MDY", "ISO, DMY", "ISO, YMD"}
)

// ownSettings gives a session's settings other than custom ones, each as "name = value".
type ownSettings func(session int) []string

func tuned(count int) ownSettings {
	return func(session int) (sets []string) {
		for _, format := range tunedSettings[:count] {
			sets = append(sets, fmt.Sprintf(format, session))
		}
		return sets
	}
}

// regional is for the sessions of users in several countries.
func regional(session int) []string {
	return append(tuned(2)(session),
		fmt.Sprintf("timezone = '%s'", zones[session%len(zones)]),
		fmt.Sprintf("datestyle = '%s'", dateStyles[session%len(dateStyles)]))
}

// setCommands returns total commands, of which those beyond own set custom settings to value.
func setCommands(total int, own []string, value int) []string {
	commands := make([]string, total)
	for i := range commands {
		if i < len(own) {
			commands[i] = "set " + own[i]
		} else {
			commands[i] = fmt.Sprintf("set app.s%d = '%d'", i, value)
		}
	}
	return commands
}

func (own ownSettings) of(session int) []string {
	if own == nil {
		return nil
	}
	return own(session)
}

// withSettings has each session of w first take total settings, with values of its own.
func withSettings(w workload, total int, own ownSettings) workload {
	setup := w.setup
	w.setup = func(ctx context.Context, c *client) error {
		err := c.Exec(ctx, strings.Join(setCommands(total, own.of(c.id), c.id), ";")).Close()
		if err != nil || setup == nil {
			return err
		}
		return setup(ctx, c)
	}
	return w
}

// readsOfSetting is prepared point reads that also return the last custom setting.
func readsOfSetting(clients int) workload {
	return workload{
		clients: clients,
		setup:   prepare("select code, current_setting('app.s255') from bench_item where id = $1"),
		op: func(ctx context.Context, c *client) error {
			id := c.key()
			return expect(c.ExecPrepared(ctx, "s", [][]byte{text(id)}, nil, nil), text(code(id)), text(int64(c.id)))
		},
	}
}

// besideNone has the same workload without settings as its control.
func (b *bench) besideNone(name string, w workload, own ownSettings) side {
	return b.beside(name, withSettings(w, manySettings, own), w)
}

func (b *bench) settings() comparison {
	prepared, eight := pointReads("prepared", manyClients), tuned(len(tunedSettings))
	return comparison{
		name: "settings", about: "point reads by 1,000 sessions whose settings all differ; the control's have none", columns: pairedColumns,
		sides: []side{
			b.besideNone("256 custom", prepared, nil),
			b.beside("256 custom, one read by each statement", withSettings(readsOfSetting(manyClients), manySettings, nil), prepared),
			b.besideNone("255 custom and application_name", prepared, tuned(1)),
			b.besideNone("252 custom and 4 regional", prepared, regional),
			b.besideNone("248 custom and 8 of PostgreSQL's", prepared, eight),
			b.besideNone("the same 8, not prepared", pointReads("extended", manyClients), eight),
			b.besideNone("the same 8, simple queries", pointReads("simple", manyClients), eight),
		},
	}
}

func (b *bench) settingsOfWriters() comparison {
	updates, blocks, eight := pointWrites(manyClients), transactions(manyClients), tuned(len(tunedSettings))
	return comparison{
		name: "settings/writes", about: "the same with single UPDATEs, and transactions of a read and an UPDATE", columns: pairedColumns,
		sides: []side{
			b.besideNone("UPDATEs, 256 custom", updates, nil),
			b.besideNone("UPDATEs, 248 custom and 8 of PostgreSQL's", updates, eight),
			b.besideNone("UPDATEs as simple queries, the same 8", simpleWrites(manyClients), eight),
			b.besideNone("transactions, 256 custom", blocks, nil),
			b.besideNone("transactions, 248 custom and 8 of PostgreSQL's", blocks, eight),
		},
	}
}

// tenantSchemas gives each of %d tenants a role, and a schema with a table whose codes are the tenant's own.
// The note makes it long enough for the planner to use its index.
const tenantSchemas = `do $$ begin for n in 0 .. %d - 1 loop
	if to_regrole('bench_tenant' || n) is null then execute format('create role bench_tenant%%s', n); end if;
	if to_regnamespace('bench_tenant' || n) is null then execute format('
		create schema bench_tenant%%1$s authorization bench_tenant%%1$s;
		create table bench_tenant%%1$s.bench_own as select g::bigint id, g * 31 + 7 + %%1$s code, repeat(''x'', 100) note from generate_series(0, %d - 1) g;
		alter table bench_tenant%%1$s.bench_own add primary key (id), owner to bench_tenant%%1$s;
		analyze bench_tenant%%1$s.bench_own', n);
	commit; end if;
end loop; end $$`

// tenants has each session read its tenant's table, which it finds by its search path.
func (b *bench) tenants() comparison {
	const rows = 500
	type layout struct {
		tenant     func(session int) int
		statements int
	}
	evenly := func(tenants int) layout { return layout{func(session int) int { return session % tenants }, 1} }
	// A tenant's share of the sessions falls with its rank. A tenth are the first one's.
	skewed := layout{func(session int) int { return int(math.Pow(manyClients, float64(session)/manyClients)) - 1 }, 4}
	sessions := func(l layout, withRole bool) workload {
		names := []string{"a", "b", "c", "d"}[:l.statements]
		w := workload{clients: manyClients}
		w.setup = func(ctx context.Context, c *client) error {
			for _, name := range names {
				if _, err := c.Prepare(ctx, name, "select code as "+name+" from bench_own where id = $1", nil); err != nil {
					return err
				}
			}
			return nil
		}
		w.op = func(ctx context.Context, c *client) error {
			id, name := c.key()%rows, names[rand.IntN(len(names))]
			return expect(c.ExecPrepared(ctx, name, [][]byte{text(id)}, nil, nil), text(code(id)+int64(l.tenant(c.id))))
		}
		return withSettings(w, manySettings, func(session int) []string {
			sets := []string{fmt.Sprintf("search_path = bench_tenant%d, public", l.tenant(session))}
			if withRole {
				sets = append(sets, fmt.Sprint("role = bench_tenant", l.tenant(session)))
			}
			return sets
		})
	}
	among := func(name string, tenants int, l layout, withRole bool) side {
		one := layout{evenly(1).tenant, l.statements}
		row := b.beside(name, sessions(l, withRole), sessions(one, false))
		return side{row.name, func(ctx context.Context) ([]float64, error) {
			if err := execute(ctx, b.primary, fmt.Sprintf(tenantSchemas, tenants, rows)); err != nil {
				return nil, err
			}
			return row.measure(ctx)
		}}
	}
	return comparison{
		name: "tenants", about: "prepared point reads by 1,000 sessions, each in its tenant's schema; the control has one tenant", columns: pairedColumns,
		sides: []side{
			among("20 tenants", 20, evenly(20), false), among("20 tenants, each with a role", 20, evenly(20), true),
			among("1,000 tenants", manyClients, evenly(manyClients), false),
			among("Zipf tenants, 4 statements", manyClients, skewed, false),
		},
	}
}

// sets measures what a new session does first. An operation gives 256 settings new values, and checks one.
func (b *bench) sets() comparison {
	with := func(name string, own ownSettings, asOne bool) side {
		w := workload{clients: 64, op: func(ctx context.Context, c *client) error {
			value := (c.id*1000 + int(c.sent)) % 100_000
			commands := setCommands(manySettings, own.of(value), value)
			if asOne {
				commands = []string{strings.Join(commands, ";")}
			}
			for _, command := range commands {
				if err := c.Exec(ctx, command).Close(); err != nil {
					return err
				}
			}
			return expectEach(c.Exec(ctx, "show app.s255"), text(int64(value)))
		}}
		return b.side(b.oursWith("Holdfast, "+name, ""), b.measureLoop(w))
	}
	own := tuned(len(tunedSettings))
	return comparison{
		name: "sets", about: "rounds of 256 SETs, 64 clients", columns: throughputColumns,
		sides: []side{
			with("one string, all custom", nil, true),
			with("one string, 8 of PostgreSQL's", own, true),
			with("one at a time, all custom", nil, false),
			with("one at a time, 8 of PostgreSQL's", own, false),
		},
	}
}
