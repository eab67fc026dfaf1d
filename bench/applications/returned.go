package main

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgproto3"
)

// returnedRows holds what committed inserts returned to the driver, most of which no user is shown.
type returnedRows struct {
	inserts []*statement
	// deletedFrom has tables. updated has, for each table, every word of its updates.
	deletedFrom map[string]bool
	updated     map[[2]string]bool
}

var (
	wordPattern   = regexp.MustCompile(`\w+`)
	assignPattern = regexp.MustCompile(`(?is)\bset\b(.*?)(\breturning\b|$)`)
)

func (r *returnedRows) note(t *transaction) {
	for _, s := range t.statements {
		for _, w := range s.writes {
			switch w.verb {
			case "delete":
				r.deletedFrom[w.table] = true
			case "insert":
				if t.committed() && len(s.rows) > 0 {
					r.inserts = append(r.inserts, s)
				}
			}
			for _, word := range wordPattern.FindAllString(assignPattern.FindString(s.sql), -1) {
				r.updated[[2]string{w.table, word}] = true
			}
		}
	}
}

// A generatedColumn gets a sequence value, a UUID or the time by default.
type generatedColumn struct {
	TableOID              uint32
	Number                uint16
	Relation, Table, Name string
	Key                   bool
}

const generatedColumns = `
	select attrelid, attnum, attrelid::regclass::text, relname, attname,
		exists (select from pg_constraint where conrelid = attrelid and contype = 'p' and conkey = array[attnum])
	from pg_attribute join pg_class on pg_class.oid = attrelid left join pg_attrdef on (adrelid, adnum) = (attrelid, attnum)
	where attidentity <> '' or pg_get_expr(adbin, adrelid) ~* 'nextval|uuid|now\(|current_timestamp'`

// audit looks each returned row up by its key. It must be there, unless the program deletes from
// that table, and have its statement's token and each generated value that the program never updates.
func (r *returnedRows) audit(ctx context.Context, conn *pgx.Conn) (checked int, wrong []string, err error) {
	rows, _ := conn.Query(ctx, generatedColumns)
	columns, err := pgx.CollectRows(rows, pgx.RowToStructByPos[generatedColumn])
	if err != nil {
		return 0, nil, err
	}
	for _, s := range r.inserts {
		var key generatedColumn
		var where string
		var places []int
		var formats []int16
		same := "true"
		for _, c := range columns {
			i := slices.IndexFunc(s.fields, func(f pgproto3.FieldDescription) bool {
				return f.TableOID == c.TableOID && f.TableAttributeNumber == c.Number
			})
			if i < 0 || !c.Key && r.updated[[2]string{c.Table, c.Name}] {
				continue
			}
			places, formats = append(places, i), append(formats, format(s.bind.ResultFormatCodes, i))
			if name := (pgx.Identifier{c.Name}).Sanitize(); c.Key {
				key, where = c, fmt.Sprintf("%s = $%d", name, len(places))
			} else {
				same += fmt.Sprintf(" and %s is not distinct from $%d", name, len(places))
			}
		}
		if !key.Key {
			continue
		}
		sent := tokenPattern.FindAllString(fmt.Sprintf("%s %s", s.sql, s.bind.Parameters), -1)
		for _, row := range s.rows {
			var values [][]byte
			for _, i := range places {
				values = append(values, row[i])
			}
			sql := fmt.Sprintf("select %s, stored::text from %s stored where %s", same, key.Relation, where)
			found := conn.PgConn().ExecParams(ctx, sql, values, nil, formats, nil).Read()
			if found.Err != nil {
				return 0, nil, found.Err
			}
			if len(found.Rows) == 0 && r.deletedFrom[key.Table] {
				continue
			}
			checked++
			if len(found.Rows) == 0 || string(found.Rows[0][0]) != "t" || isAnothers(string(found.Rows[0][1]), sent) {
				wrong = append(wrong, fmt.Sprintf("%s: the driver was given %q, and the database has %q", key.Table, row, found.Rows))
			}
		}
	}
	return checked, wrong, nil
}

// isAnothers reports whether a row has tokens, and none of those that were sent.
func isAnothers(row string, sent []string) bool {
	return len(sent) > 0 && tokenPattern.MatchString(row) && !slices.ContainsFunc(sent, func(token string) bool { return strings.Contains(row, token) })
}
