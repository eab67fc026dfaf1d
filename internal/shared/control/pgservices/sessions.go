package pgservices

import (
	"context"
	"fmt"
	"maps"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

// sessionSettings go in the startup packet, which outranks the defaults of the server, the database and the role.
var sessionSettings = map[string]string{
	"application_name":                    ApplicationName,
	"search_path":                         "pg_catalog, pg_temp",
	"role":                                "none",
	"client_encoding":                     "UTF8",
	"client_min_messages":                 "warning",
	"datestyle":                           "ISO",
	"standard_conforming_strings":         "on",
	"array_nulls":                         "on",
	"default_transaction_isolation":       "read committed",
	"default_transaction_read_only":       "off",
	"synchronous_commit":                  "on",
	"statement_timeout":                   "0",
	"lock_timeout":                        "0",
	"idle_session_timeout":                "0",
	"idle_in_transaction_session_timeout": "0",
	"exit_on_error":                       "off",
	"temp_file_limit":                     "-1",
	"post_auth_delay":                     "0",
	"jit":                                 "off",
	"max_parallel_workers_per_gather":     "0",
	// One that is missing refuses the login.
	"session_preload_libraries": "",
	"local_preload_libraries":   "",
}

// FirstWithLoginTriggers is also the first version with transaction_timeout.
const FirstWithLoginTriggers = 17

// Harden returns a copy of admin whose sessions ignore the defaults of the database and the role.
func Harden(admin *pgx.ConnConfig) *pgx.ConnConfig {
	admin = admin.Copy()
	maps.Copy(admin.RuntimeParams, sessionSettings)
	admin.OnNotice = noteCutWait
	return admin
}

// HardenRecent adds the settings that a server before FirstWithLoginTriggers would refuse.
func HardenRecent(admin *pgx.ConnConfig) {
	admin.RuntimeParams["event_triggers"], admin.RuntimeParams["transaction_timeout"] = "off", "0"
}

// cutWait is the key of the warning that a connection's wait for the standbys has ended with.
const cutWait = "cut wait"

// noteCutWait goes by the warning's source, since its text is translated and its code is
// the general one. Others come at a login, or with each xid when wraparound is near.
func noteCutWait(conn *pgconn.PgConn, notice *pgconn.Notice) {
	if notice.SeverityUnlocalized == "WARNING" && notice.File == "syncrep.c" {
		conn.CustomData()[cutWait] = notice.Message
	}
}

// Confirm runs a statement that commits, on a hardened connection, and returns its row in binary.
// It fails if somebody cancels the wait for the standbys, which the server reports as a success.
func Confirm(ctx context.Context, conn *pgconn.PgConn, sql string) ([][]byte, error) {
	delete(conn.CustomData(), cutWait)
	result := conn.ExecParams(ctx, sql, nil, nil, nil, allBinary).Read()
	if result.Err != nil {
		return nil, result.Err
	}
	if warning, cut := conn.CustomData()[cutWait]; cut {
		return nil, fmt.Errorf("the quorum did not confirm: %s", warning)
	}
	return result.Rows[0], nil
}
