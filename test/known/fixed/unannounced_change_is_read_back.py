"""What a statement has left stays with its session, also if a function that leaves it stands for only a moment, and nothing announces it.

Steps: the database has no event trigger. f takes a lock, calls g, and takes another. While it waits for the first, a direct connection
replaces g by one that leaves something and returns 7. As soon as it waits for the second, g is put back.
Expected: a session that has got 7 has what g left, and no other session has it.
Before: it got 7 and lacked it. The agent does not read the catalog between the two changes, so no proxy has the passing definition.
"""

from lib import *

G = "CREATE OR REPLACE FUNCTION g() RETURNS int LANGUAGE plpgsql AS $$BEGIN {}; END$$"
WAITS = "EXISTS (SELECT FROM pg_locks WHERE locktype = 'advisory' AND objid = {} AND NOT granted)"
FLIP = f"""DO $flip$BEGIN {G.format("@; RETURN 7")}; COMMIT; PERFORM pg_advisory_unlock(1);
           WHILE NOT {WAITS.format(2)} LOOP END LOOP; {G.format("RETURN 1")}; COMMIT; PERFORM pg_advisory_unlock(2); END$flip$"""
FORMS = [  # what g does, and whether a session has that
    ("PERFORM set_config('work_mem', '777', false)", "current_setting('work_mem') = '777kB'"),
    ("PERFORM pg_advisory_lock(7)", "pg_advisory_unlock(7)"),
    ("CREATE TEMP TABLE mine ()", "to_regclass('mine') IS NOT NULL"),
    ("PERFORM set_config('app.x', 'y', false)", "current_setting('app.x', true) IS NOT DISTINCT FROM 'y'"),  # a view reads it
]


def steps(db):
    db.setup(G.format("RETURN 1"), """CREATE FUNCTION f() RETURNS int LANGUAGE plpgsql AS $$DECLARE r int;
             BEGIN PERFORM pg_advisory_xact_lock(1); r := g(); PERFORM pg_advisory_xact_lock(2); RETURN r; END$$""",
             "CREATE VIEW reader AS SELECT current_setting('app.x', true)")
    migration = db.server()
    migration.execute("ALTER ROLE ALL SET holdfast.event_trigger = off")
    wait_for(lambda: not value(migration, "SELECT count(*) FROM pg_event_trigger"), "the event triggers stay")
    for leaves, has in FORMS:
        session = Wire(db.connect())
        migration.execute("SELECT pg_advisory_lock(1), pg_advisory_lock(2)")
        call = background(session.ask, query("SELECT f()"))
        wait_for(lambda: value(migration, "SELECT " + WAITS.format(1)), "f does not wait")
        migration.execute(FLIP.replace("@", leaves))
        answer, sql = call.result(), f"SELECT ({has})::text"
        others, own = db.strangers(sql), session.ask(query(sql))
        assert answer == "7" and own == "true" and others == {"false"}, f"after {leaves} it got {answer} and has {own}; other sessions have {others}"


case(steps, direct=True)
