package effects

import (
	"context"
	"errors"
	"regexp"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"
)

// ReadAsGuest reads a database's whole catalog through a connection that needs no privilege.
// The analyzer lacks the configuration files, and takes each library that the role may not read to do anything.
func ReadAsGuest(ctx context.Context, conn *pgconn.PgConn) (*Analyzer, error) {
	r := reading{Store: &Store{}, conn: conn, found: map[nodeID]*stored{}, guest: true}
	_, _, err := beginReading(ctx, conn)
	if err == nil {
		_, err = r.load(ctx, nil)
	}
	if err := errors.Join(err, conn.Exec(ctx, "rollback").Close()); err != nil {
		return nil, err
	}
	r.apply(r.found, nil, true)
	snapshot, _ := r.Since(nil)
	return NewAnalyzer(snapshot)
}

var (
	guestViews        = strings.NewReplacer(" pg_authid ", " pg_roles ", " pg_file_settings ", " (select ''::text, ''::text where false) files (name, setting) ")
	privilegedSetting = regexp.MustCompile(`current_setting\(('\w+_preload_libraries')\)`)
)

// ForGuest returns a query of the catalog that does without what only a privileged role may read.
func ForGuest(query string) string {
	return privilegedSetting.ReplaceAllString(guestViews.Replace(query), "coalesce((select setting from pg_settings where name = $1), '')")
}
