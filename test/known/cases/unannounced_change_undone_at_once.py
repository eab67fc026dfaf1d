"""A custom setting that nothing else names stays with its session, also if the function that makes it stands for only a moment, and nothing announces it.

Steps: the database has no event trigger. f takes a lock, calls g, and takes another. While it waits for the first, a direct connection
replaces g by one that makes app.x and returns 7. As soon as it waits for the second, g is put back.
Expected: a session that has got 7 has the setting, and no other session has it. An error will do.
Today: it gets 7 and lacks it.
Cause: the agent does not read the catalog between the two changes, so no proxy has the name, and no view lists such a setting.
"""

from lib import *

G = "CREATE OR REPLACE FUNCTION g() RETURNS int LANGUAGE plpgsql AS $$BEGIN {}; END$$"
WAITS = "EXISTS (SELECT FROM pg_locks WHERE locktype = 'advisory' AND objid = {} AND NOT granted)"
FLIP = f"""DO $flip$BEGIN {G.format("@; RETURN 7")}; COMMIT; PERFORM pg_advisory_unlock(1);
           WHILE NOT {WAITS.format(2)} LOOP END LOOP; {G.format("RETURN 1")}; COMMIT; PERFORM pg_advisory_unlock(2); END$flip$"""
HAS = "SELECT (current_setting('app.x', true) IS NOT DISTINCT FROM 'y')::text"


def steps(db):
    db.setup(G.format("RETURN 1"), """CREATE FUNCTION f() RETURNS int LANGUAGE plpgsql AS $$DECLARE r int;
             BEGIN PERFORM pg_advisory_xact_lock(1); r := g(); PERFORM pg_advisory_xact_lock(2); RETURN r; END$$""")
    migration = db.server()
    migration.execute("ALTER ROLE ALL SET holdfast.event_trigger = off")
    wait_for(lambda: not value(migration, "SELECT count(*) FROM pg_event_trigger"), "the event triggers stay")
    session = Wire(db.connect())
    migration.execute("SELECT pg_advisory_lock(1), pg_advisory_lock(2)")
    call = background(session.ask, query("SELECT f()"))
    wait_for(lambda: value(migration, "SELECT " + WAITS.format(1)), "f does not wait")
    migration.execute(FLIP.replace("@", "PERFORM set_config('app.x', 'y', false)"))
    answer = call.result()
    others, own = {other for other in db.strangers(HAS) if not failed(other)}, session.ask(query(HAS))
    kept = own.code == "55000" if failed(own) else own == "true"
    assert answer == "7" and kept and others == {"false"}, f"it got {answer} and has {own}; other sessions have {others}"


case(steps, direct=True)
