package main

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
)

// outcomes sorts interrupted transactions.
type outcomes struct {
	rescued, failed int
	// doomed ones failed after another client had changed what they read, as they must.
	doomed int
}

func (o outcomes) counted() int { return o.rescued + o.failed }

func tally(interrupted []*transaction) (o outcomes) {
	for _, t := range interrupted {
		switch {
		case t.err == nil:
			o.rescued++
		case t.changed != "":
			o.doomed++
		default:
			o.failed++
		}
	}
	return o
}

func percent[N int | float64](part, whole N) string {
	if whole == 0 {
		return "none"
	}
	return fmt.Sprintf("%.1f%%", 100*float64(part)/float64(whole))
}

// printTable writes Markdown. The first row is the heading.
func printTable(rows [][]any) {
	for i, row := range rows {
		fmt.Printf(strings.Repeat("| %v ", len(row))+"|\n", row...)
		if i == 0 {
			fmt.Println(strings.Repeat("|---", len(row)) + "|")
		}
	}
	fmt.Println()
}

func printRescues(sites []*site, forecasts map[*site]string) {
	table := [][]any{{"Program", "Had written", "Rescued", "Share", "Forecast", "Apart: had read a changed row"}}
	for _, s := range sites {
		o := tally(s.recorder.interrupted)
		table = append(table, []any{s.title, o.counted(), o.rescued, percent(o.rescued, o.counted()), forecasts[s], o.doomed})
	}
	printTable(table)
}

// A failure is the transactions of one kind that got one error.
type failure struct {
	kind, cause  string
	transactions []*transaction
}

// failures returns the most frequent first.
func (r *recorder) failures() (all []*failure) {
	for _, t := range slices.Concat(r.interrupted, r.errors) {
		if t.err == nil {
			continue
		}
		kind := "had written"
		if t.before == 0 {
			kind = "other"
		} else if t.changed != "" {
			kind = "had read a changed row"
		}
		i := slices.IndexFunc(all, func(f *failure) bool { return f.kind == kind && f.cause == t.cause() })
		if i < 0 {
			i, all = len(all), append(all, &failure{kind: kind, cause: t.cause()})
		}
		all[i].transactions = append(all[i].transactions, t)
	}
	slices.SortStableFunc(all, func(a, b *failure) int { return len(b.transactions) - len(a.transactions) })
	return all
}

// report prints what users noticed and each error's cause. It fails if the audit does.
func (b *bench) report(ctx context.Context, sites []*site) error {
	noticed := [][]any{{"Program", "Requests", "Failed", "Sessions ended", "Longest wait, ms", "Writes audited", "Wrong"}}
	causes := [][]any{{"Program", "Transactions", "Kind", "Error"}}
	allWrong := 0
	for _, s := range sites {
		checked, wrong, err := b.inspect(ctx, s)
		if err != nil {
			return fmt.Errorf("the audit of %s: %w", s.title, err)
		}
		allWrong += wrong
		failed, r := len(s.requests.failed), s.recorder
		noticed = append(noticed, []any{s.title, s.requests.answered + failed, failed, r.ended, r.longest.Milliseconds(), checked, wrong})
		var text strings.Builder
		for _, f := range r.failures() {
			causes = append(causes, []any{s.title, len(f.transactions), f.kind, f.cause})
			for i, t := range f.transactions {
				fmt.Fprintf(&text, "== %d of %d (%s) %s\n%s\n", i+1, len(f.transactions), f.kind, f.cause, t)
			}
		}
		for _, t := range r.interrupted {
			if t.err == nil && t.changed != "" {
				fmt.Fprintf(&text, "== rescued, though the standby had other rows than it read\n%s\n", t)
			}
		}
		b.save("failures-"+s.name+".txt", text.String())
	}
	printTable(noticed)
	printTable(causes)
	return b.wrongValues(allWrong)
}

func (b *bench) wrongValues(n int) error {
	if n == 0 {
		return nil
	}
	return fmt.Errorf("the audit found %d wrong values; see wrong-*.txt in %s", n, b.out)
}

// inspect audits a site on the primary, and saves the details.
func (b *bench) inspect(ctx context.Context, s *site) (checked, wrong int, err error) {
	primary, err := b.cluster.primary(ctx)
	if err != nil {
		return 0, 0, err
	}
	conn, err := pgx.Connect(ctx, s.at(primary).String())
	if err != nil {
		return 0, 0, err
	}
	defer conn.Close(ctx)
	checked, found, err := s.audit(ctx, conn)
	b.save("wrong-"+s.name+".txt", strings.Join(append(found, ""), "\n"))
	b.save("requests-"+s.name+".txt", strings.Join(append(s.requests.failed, ""), "\n"))
	if err == nil && s.recorder != nil {
		err = b.saveShapes(ctx, s, conn)
	}
	return checked, len(found), err
}

const defaultsAndTriggers = `
	select format('%s.%s %s', relname, attname, coalesce('default ' || pg_get_expr(adbin, adrelid), 'identity'))
	from pg_attribute join pg_class on pg_class.oid = attrelid left join pg_attrdef on (adrelid, adnum) = (attrelid, attnum)
	where relname = any($1) and (attidentity <> '' or pg_get_expr(adbin, adrelid) ~* '\(|current_')
	union all
	select pg_get_triggerdef(pg_trigger.oid) || E'\n' || pg_get_functiondef(tgfoid)
	from pg_trigger join pg_class on pg_class.oid = tgrelid where relname = any($1) and not tgisinternal`

// saveShapes writes an example of each kind of transaction that wrote, and its tables' defaults and triggers.
func (b *bench) saveShapes(ctx context.Context, s *site, conn *pgx.Conn) error {
	var text strings.Builder
	var tables []string
	for _, kind := range slices.SortedFunc(maps.Values(s.recorder.shapes), func(a, b *shape) int { return cmp.Compare(b.count, a.count) }) {
		fmt.Fprintf(&text, "== %d like this\n%s\n", kind.count, kind.example)
		for _, statement := range kind.example.statements {
			for _, w := range statement.writes {
				tables = append(tables, w.table)
			}
		}
	}
	rows, _ := conn.Query(ctx, defaultsAndTriggers, tables)
	lines, err := pgx.CollectRows(rows, pgx.RowTo[string])
	b.save("shapes-"+s.name+".txt", text.String()+"== Defaults that are not constants, and triggers\n"+strings.Join(lines, "\n")+"\n")
	return err
}
