package effects

import (
	"context"
	"errors"
	"io"
	"slices"
	"strconv"

	"github.com/jackc/pgx/v5/pgconn"

	"holdfast/internal/shared/effects/imports"
)

// C code that is labelled immutable, or that runs for an index or a type, is trusted to change no setting
// if its library is well known or has no means to. The library is read through the server, whose files the agent may not see.

// afterRead is something to do once it is known what an unknown library can reach.
type afterRead struct {
	file string // as pg_proc gives it
	do   func(imports.Reach)
}

func (l *loader) withReach(file string, do func(imports.Reach)) {
	if _, known := libraryFlags[libraryName(file)]; !known {
		l.awaiting = append(l.awaiting, afterRead{file, do})
	}
}

func (l *loader) ifLibrarySets(file string, do func()) {
	l.withReach(file, func(reach imports.Reach) {
		if reach.Sets {
			do()
		}
	})
}

// noteStableC is for a function that is not volatile, and may still change a setting.
func (l *loader) noteStableC(function nodeID) {
	implied := function.at(functionImplied)
	l.flag(implied, notProven)
	l.node(implied).Traits |= RunsStableC
	l.node(function).Traits |= RunsStableC
}

// noteLibraryReads has the settings that only C code reads asked for, like those that stored code reads.
// Code that may keep state in a setting whose name nobody knows pins its session.
func (l *loader) noteLibraryReads(function nodeID, file string) {
	l.withReach(file, func(reach imports.Reach) {
		if reach.Keeps {
			l.flag(function, opaque)
			l.flag(function.at(functionImplied), opaque)
		}
		for _, name := range reach.Names {
			l.node(function).Calls = append(l.node(function).Calls, storedCall{Name: "current_setting", Args: []string{name, "true"}})
		}
	})
}

const (
	// indexCodeQuery gives the C functions of a table's indexes.
	indexCodeQuery = `select distinct indrelid, p.oid, probin from pg_index, unnest(indclass::oid[]) class,
		lateral (select opcfamily, opcmethod from pg_opclass where oid = class and class >= 16384 offset 0) c,
		lateral (select amproc from pg_amproc where amprocfamily = opcfamily union all select amhandler from pg_am where oid = opcmethod) f,
		lateral (select oid, probin from pg_proc where oid = amproc and prolang = 13 offset 0) p where indrelid WANTED order by 1, 2`
	// typeCodeQuery gives those that sort, hash, read or write values. The last are known by their signatures.
	typeCodeQuery = `select p.oid, amproclefttype, amprocrighttype, a.oid, probin from pg_amproc a join pg_proc p on p.oid = amproc
			join pg_opfamily f on f.oid = amprocfamily where a.oid >= 16384 and prolang = 13 and opfmethod in (403, 405)
		union all select oid, prorettype, proargtypes[0], oid, probin from pg_proc where oid >= 16384 and prolang = 13 and greatest(prorettype, proargtypes[0]) >= 16384
			and (prorettype in ('cstring'::regtype, 'bytea'::regtype) or proargtypes[0] in ('cstring'::regtype, 'internal'::regtype))
			and not pg_is_other_temp_schema(pronamespace) order by 4, 1`
)

func (l *loader) indexCode(r row) {
	table, function := r.oid(0), r.oid(1)
	l.ifLibrarySets(r.text(2), func() {
		for _, a := range []action{actRead, actCheck, actUpkeep} {
			l.useImplied(l.action(table, a), function)
		}
	})
}

func (l *loader) typeCode(r row) {
	function, left, right, p := r.oid(0), r.oid(1), r.oid(2), part{Node: partNode(r.oid(3))}
	l.ifLibrarySets(r.text(4), func() { l.implyForTypes(function, p, left, right) })
}

// readLibraries does what has waited for them.
func (l *loader) readLibraries(ctx context.Context, conn *pgconn.PgConn) error {
	read := map[string]imports.Reach{}
	for _, next := range l.awaiting {
		reach, done := read[next.file]
		if !done {
			var err error
			if reach, err = l.reachOf(ctx, conn, next.file); err != nil {
				return err
			}
			read[next.file] = reach
		}
		next.do(reach)
	}
	return nil
}

// filesQuery finds each file that the server could take for a library. A session's path may differ from the agent's, so the default always counts.
const filesQuery = `select distinct path, size, modification, change from (select setting from pg_config where name = 'PKGLIBDIR') own (libdir),
	regexp_replace($1, '^[$]libdir/(?=[^/]*$)', '') bare, unnest(string_to_array('$libdir:' || current_setting('dynamic_library_path'), ':')) folder,
	unnest('{"",.so}'::text[]) suffix, replace(case when bare ~ '/' then bare else folder || '/' || bare end || suffix, '$libdir', libdir) path,
	pg_stat_file(path, true) where not isdir order by 1`

// libraryFile is one version of a file.
type libraryFile struct{ path, size, modified, changed string }

// reachOf gives imports.Any for a library that the server cannot find or read.
func (l *loader) reachOf(ctx context.Context, conn *pgconn.PgConn, name string) (imports.Reach, error) {
	if err := conn.Exec(ctx, "savepoint library").Close(); err != nil {
		return imports.Any, err
	}
	found := conn.ExecParams(ctx, filesQuery, [][]byte{[]byte(name)}, nil, nil, nil).Read()
	all := imports.Reach{}
	if found.Err != nil || len(found.Rows) == 0 {
		all = imports.Any
	}
	for _, r := range found.Rows {
		file := libraryFile{string(r[0]), string(r[1]), string(r[2]), string(r[3])}
		reach, has := l.reaches[file]
		if !has {
			var err error
			if reach, err = imports.Read(serverFile(ctx, conn, file.path)); err == nil {
				l.reaches[file] = reach
			}
		}
		all = imports.Reach{Sets: all.Sets || reach.Sets, Defines: all.Defines || reach.Defines, Keeps: all.Keeps || reach.Keeps, Names: slices.Concat(all.Names, reach.Names)}
	}
	return all, errors.Join(ctx.Err(), conn.Exec(ctx, "rollback to library; release library").Close())
}

type readerAt func(into []byte, offset int64) (int, error)

func (read readerAt) ReadAt(into []byte, offset int64) (int, error) { return read(into, offset) }

func serverFile(ctx context.Context, conn *pgconn.PgConn, path string) readerAt {
	return func(into []byte, offset int64) (int, error) {
		params := [][]byte{[]byte(path), strconv.AppendInt(nil, offset, 10), strconv.AppendInt(nil, int64(len(into)), 10)}
		got := conn.ExecParams(ctx, "select pg_read_binary_file($1, $2, $3)", params, nil, nil, []int16{1}).Read()
		if got.Err != nil {
			return 0, got.Err
		}
		if n := copy(into, got.Rows[0][0]); n < len(into) {
			return n, io.EOF
		}
		return len(into), nil
	}
}
