"""What a statement has set stays with its session, also if the function that set it is changed and changed back while the statement runs.

Steps: f reads a locked table, calls g, and reads another. A block calls f. During the first wait g is replaced by one that sets work_mem
and returns 7. During the second it is put back. With CONTROL=1 it is not put back.
Expected: a session that has got 7 has that work_mem, and no other session has it. An error will do too.
Today: it gets 7 and lacks the setting.
Cause: judgedAgain compares the first analysis with that of the newest catalog, and no definition between them counts.
"""

import os

from lib import *

G = "CREATE OR REPLACE FUNCTION g() RETURNS int LANGUAGE plpgsql AS $$BEGIN {}; END$$"


def steps(db):
    db.setup("CREATE TABLE one (); CREATE TABLE two ()", G.format("RETURN 1"), """CREATE FUNCTION f() RETURNS int LANGUAGE plpgsql AS $$DECLARE r int;
             BEGIN PERFORM FROM one; r := g(); PERFORM FROM two; RETURN r; END$$""")
    session, migration, watcher = Wire(db.connect()), db.connect(proxy=1), db.server()
    session.ask(query("SELECT f()"))
    holders = {table: db.server() for table in ("one", "two")}
    for table, holder in holders.items():
        holder.execute(f"BEGIN; LOCK {table}")
    call = background(session.ask, query("BEGIN; SELECT f(); COMMIT"))
    for table, body in ("one", "PERFORM set_config('work_mem', '777', false); RETURN 7"), ("two", "RETURN 1"):
        wait_for(lambda: value(watcher, f"SELECT count(*) FROM pg_locks WHERE relation = '{table}'::regclass AND NOT granted"), f"f does not wait for {table}")
        if table == "one" or not os.environ.get("CONTROL"):
            migration.execute(G.format(body))
        holders[table].execute("ROLLBACK")
    answer, sql = call.result(), "SELECT current_setting('work_mem')"
    others, own = db.strangers(sql), session.ask(query(sql))
    assert (answer != "7" or own == "777kB") and others == {"4MB"}, f"it got {answer} and has {own}; other sessions have {others}"


case(steps, direct=True)
