"""Holdfast's event trigger is in no dump and keeps no role from being dropped, also in a database that has default privileges.

Steps: on PostgreSQL 15, make a database as an upgraded or adopted cluster has one: without the trigger, and with the common
ALTER DEFAULT PRIVILEGES GRANT EXECUTE ON FUNCTIONS TO clerk. Let the agent install the trigger. Later retire that role, by DROP OWNED and DROP ROLE.
Dump the database, and restore it into a new one. With CONTROL=1 the default privileges come after the trigger.
Expected: the restore succeeds, and the dump does not name holdfast_ddl.
Before: the dump revokes a right on pg_catalog.holdfast_ddl() from a role that is only a number, and the restore fails. pg_upgrade restores the same way.
Cause: createTrigger (internal/shared/control/pgservices/trigger.go) makes the function under the superuser's default privileges, and
ALTER EXTENSION ADD records those in pg_init_privs, which DROP OWNED leaves before PostgreSQL 17.
"""

import os

from lib import PATIENCE, ask, case, need, within

DEFAULTS = "ALTER DEFAULT PRIVILEGES GRANT EXECUTE ON FUNCTIONS TO clerk"


def steps(db):
    def triggers(count):
        return within(PATIENCE, lambda: db.once("SELECT count(*) FROM pg_event_trigger") == count)

    control = os.environ.get("CONTROL")
    db.setup("CREATE ROLE clerk", "CREATE TABLE t AS SELECT 1 AS n", "ALTER DATABASE app SET holdfast.event_trigger = off")
    need(triggers(0), "the triggers stayed")
    db.setup("SELECT" if control else DEFAULTS, "ALTER DATABASE app RESET holdfast.event_trigger")
    need(triggers(2), "the triggers did not come")
    db.setup(DEFAULTS if control else "SELECT", "DROP OWNED BY clerk", "DROP ROLE clerk", "CREATE DATABASE copy")
    dsn = db.nodes[db.primary()]["dsn"]
    db.pg("pg_dump", "-d", dsn, "-f", "dump.sql", programs=db.programs)
    named = [line for line in (db.shared / "dump.sql").read_text().splitlines() if "holdfast_ddl" in line and not line.startswith("--")]
    restore = db.pg("psql", "-d", dsn, "-q", "-v", "ON_ERROR_STOP=1", "-c", r"\connect copy", "-f", "dump.sql", programs=db.programs, check=False)
    assert not named and restore.returncode == 0, f"the dump has {named}, and its restore says: {restore.stdout[-120:]}"
    assert ask(db.connect(dbname="copy"), "SELECT n FROM t") == 1


case(steps, programs="PG_BIN_OLD")
