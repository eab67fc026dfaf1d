"""A statement goes by a new cast between built-in types, or a schema's new name, at once, also without the event trigger.

Steps: a direct connection gives such a cast a function that changes work_mem, or gives a schema whose view does that the name of another.
At once a session uses it, alone or in a block, and then changes backends.
Then, in a large catalog, it makes a view that a computed name leads to, and a function that is called as a column.
Expected: the session has the new value, as directly.
"""

import time

from lib import ask, case, failed, refused, wait_for


def steps(db):
    server, targets = db.server(), ["point", "line", "box", "circle", "polygon"]
    server.execute("ALTER ROLE ALL SET holdfast.event_trigger = off")
    wait_for(lambda: ask(server, "SELECT count(*) FROM pg_event_trigger") == 0, "the trigger stayed")  # DDL beside its drop can fail
    for target in targets:
        db.setup(f"CREATE FUNCTION plain_{target}(int) RETURNS {target} LANGUAGE plpgsql AS $$ BEGIN RETURN NULL; END $$",
                 f"CREATE FUNCTION tuning_{target}(int) RETURNS {target} LANGUAGE plpgsql AS $$ BEGIN SET work_mem = '9MB'; RETURN NULL; END $$",
                 f"CREATE CAST (int AS {target}) WITH FUNCTION plain_{target}")
    for name in "a", "b":
        db.setup(f"CREATE SCHEMA {name}; CREATE VIEW {name}.v AS SELECT '' x",
                 f"CREATE SCHEMA next_{name}; CREATE VIEW next_{name}.v AS SELECT set_config('work_mem', '9MB', false) x")

    def meet(change, use, in_block):
        session = db.connect()
        time.sleep(1)
        ask(session, use)
        server.execute(change)
        if not any(failed(ask(session, sql)) for sql in (["BEGIN", use, "COMMIT"] if in_block else [use])):
            got = db.everywhere(session, "SHOW work_mem")
            assert all(answer == "9MB" or refused(answer) for answer in got), f"after {change}, in place of 9MB it got {got}"

    for i, target in enumerate(targets):
        drop = f"DROP CAST (int AS {target})"
        meet(f"{drop}; CREATE CAST (int AS {target}) WITH FUNCTION tuning_{target}", f"SELECT 1::{target}" + ", txid_current()" * (i < 3), i % 2)
        server.execute(drop)
    for i, name in enumerate("ab"):
        meet(f"ALTER SCHEMA {name} RENAME TO old_{name}; ALTER SCHEMA next_{name} RENAME TO {name}", f"SELECT x FROM {name}.v", i)

    db.setup("DO $$ BEGIN FOR i IN 1..6100 LOOP EXECUTE format('CREATE FUNCTION f%s() RETURNS int RETURN 1', i); END LOOP; END $$",
             "DROP SCHEMA a, b CASCADE", "CREATE TABLE pair AS SELECT 1 n",
             "CREATE FUNCTION look(name text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN EXECUTE format('SELECT x FROM %I', name); END $$")
    for i in range(4):
        meet("CREATE VIEW computed AS SELECT set_config('work_mem', '9MB', false) x", "SELECT look('computed')", i == 3)
        server.execute("DROP VIEW computed")
    meet("CREATE FUNCTION tuned(pair) RETURNS text RETURN set_config('work_mem', '9MB', false)", "SELECT pair.tuned FROM pair", False)


case(steps, direct=True, replicas=0)
