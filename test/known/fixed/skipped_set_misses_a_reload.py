"""A reload reaches open sessions within 2 s (W17), unless a session has its own value of the setting.

Steps: a table's trigger lifts statement_timeout for a bulk row, and for no other. A session inserts an ordinary row. An operator then sets
statement_timeout by ALTER SYSTEM, and reloads.
Expected: the session has the new timeout on every backend, as directly. With CONTROL=1 it inserts nothing.
Before: it keeps the old default for good, on all backends or on all but the one that ran the trigger.
Cause: keepSetting (internal/proxy/relay/settings/changes.go) makes whatever is read back the session's own. noteSetByCode (definer.go) asks for the source only if the
setting is not one that anybody may change. A RESET in code, a SET that a handler rolls back, and set_config(name, NULL, false) do the same.
"""

import os
import time

from lib import case


def steps(db):
    db.setup("CREATE TABLE t (bulk bool)",
             "CREATE FUNCTION lift() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN IF NEW.bulk THEN SET statement_timeout = 0; END IF; RETURN NEW; END'",
             "CREATE TRIGGER lift BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION lift()")
    session = db.connect()
    if not os.environ.get("CONTROL"):
        session.execute("INSERT INTO t VALUES (false)")
    db.setup("ALTER SYSTEM SET statement_timeout = '33s'", "SELECT pg_reload_conf()")
    time.sleep(4)
    got = db.everywhere(session, "SHOW statement_timeout")
    assert got == {"33s"}, f"the session has {sorted(got)}"


case(steps, direct=True, replicas=0)
