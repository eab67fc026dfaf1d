package logicalslot

import (
	"context"
	"fmt"
	"log/slog"
	"strings"

	"github.com/jackc/pgx/v5"

	"holdfast/internal/shared/cluster"
)

// Age says whether a server had a slot before its promotion.
type Age int

// The ages.
const (
	Unknown Age = iota
	Older
	Younger
)

const (
	startsQuery = `select slot_name::text, coalesce(restart_lsn < $1::text::pg_lsn, false) from pg_replication_slots where slot_type = 'logical' and not temporary`

	// A slot does not record when it was made, and a consumer moves all its positions. But its directory lasts as long as it does,
	// and the promotion made the history file. SQL has no time of birth. stat prints 0 where the file system has none.
	birthsScript = `set local session_replication_role = replica;
create temporary table births (path text, born numeric);
copy pg_temp.births from program 'LC_ALL=C stat -c "%%n %%.9W" pg_wal/%08X.history %s' (delimiter ' ')`
	birthsQuery = `select split_part(slot.path, '/', 2), slot.born > promotion.born from pg_temp.births slot, pg_temp.births promotion
where starts_with(slot.path, 'pg_replslot') and starts_with(promotion.path, 'pg_wal') and least(slot.born, promotion.born) > 0 and slot.born <> promotion.born`
)

// AgesAt has every lasting logical slot of a primary that was promoted at that fork.
func AgesAt(ctx context.Context, conn *pgx.Conn, log *slog.Logger, fork cluster.Fork) (map[string]Age, error) {
	ages := map[string]Age{}
	var slot string
	var older bool
	var doubtful []string
	rows, _ := conn.Query(ctx, startsQuery, fork.Start.String()) // the rows carry the error
	_, err := pgx.ForEachRow(rows, []any{&slot, &older}, func() error {
		if ages[slot] = Older; !older {
			ages[slot], doubtful = Unknown, append(doubtful, "pg_replslot/"+slot) // a name has only letters, digits and underscores
		}
		return nil
	})
	if err != nil || doubtful == nil {
		return ages, err
	}
	if err := readBirths(ctx, conn, fork, doubtful, ages); conn.IsClosed() {
		return nil, err
	} else if err != nil {
		log.Warn("cannot tell whether some logical slots are younger than the promotion", "error", err)
	}
	return ages, nil
}

func readBirths(ctx context.Context, conn *pgx.Conn, fork cluster.Fork, paths []string, ages map[string]Age) error {
	tx, err := conn.Begin(ctx)
	if err != nil {
		return err
	}
	defer tx.Rollback(ctx) //nolint:errcheck // a failure closes the connection, to the same effect
	if _, err := tx.Exec(ctx, fmt.Sprintf(birthsScript, fork.Epoch, strings.Join(paths, " "))); err != nil {
		return err
	}
	var slot string
	var younger bool
	rows, _ := tx.Query(ctx, birthsQuery) // the rows carry the error
	_, err = pgx.ForEachRow(rows, []any{&slot, &younger}, func() error {
		if ages[slot] = Older; younger {
			ages[slot] = Younger
		}
		return nil
	})
	return err
}
