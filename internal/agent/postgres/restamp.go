package postgres

import (
	"os"
	"strings"
	"syscall"
)

// A standby whose agent is down goes on making restartpoints, and may remove the log that checkUnstamped needs. So it renews
// the stamps itself after each, by its archive_cleanup_command: that of the log first, as the agent does, and its note last.
// A primary's gate runs the same command after each checkpoint.

const restampFile = "restamp"

// restampScript runs in the data directory, and takes the stamps' name. Its notes lie beside it, with the stamps' time.
const restampScript = `for stamp in pg_tblspc/*/PG_*/"$1"; do
  test -d "$stamp" -a -d "pg_wal/$1" || continue
  test ! "$stamp" -ot "$1" || continue # an old disk must stay known as one
  if test -z "$at"; then
    exec 9<pg_tblspc
    flock 9
    stat -c %y "pg_wal/$1" | grep -qF .000000000 || exit 0 # see stampOf
    at=@$(($(stat -c %Y "pg_wal/$1") + 1))
    touch -c -d "$at" "pg_wal/$1"
    sync "pg_wal/$1"
  fi
  oid=${stamp#*/}
  touch -c -d "$at" "$stamp"
  sync "$stamp"
  touch -d "$at" "$0.${oid%%/*}"
  sync "$0.${oid%%/*}" "${0%/*}"
done
`

func (s *Server) restampCommand() string {
	return "sh -e '" + strings.ReplaceAll(s.ServerPath(restampFile), "'", `'\''`) + "' " + stampPrefix + s.Opts.Name
}

// restampNote exists if the server has stamped that tablespace since the agent did.
func (s *Server) restampNote(oid string) string { return s.ServerPath(restampFile + "." + oid) }

// stampAlone keeps that script from setting a stamp back meanwhile.
func (s *Server) stampAlone() error {
	lock, err := os.Open(s.DataPath("pg_tblspc"))
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX); err != nil {
		return err
	}
	return s.stamp()
}
