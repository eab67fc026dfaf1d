"""A branch that a session first takes after a reload has no constant that was folded before it (P5).

Steps: others take one branch of a function, and a session the other. bytea_output is changed by a reload. The session sees the new value, and takes the first branch.
Expected: it gets the new form, as directly.
Before: for about 0.1 s it got the old one.
Cause: only a session's first run of a statement had the backend look for a reload (heedReload in relay/reload.go).
"""

from lib import case, value


def steps(db):
    db.setup("CREATE FUNCTION f(n int) RETURNS text LANGUAGE plpgsql AS "
             "$$ BEGIN PERFORM txid_current(); IF n = 1 THEN RETURN 'a'::bytea::text; END IF; RETURN ''; END $$")
    admin = db.server()
    for output, want in [("escape", "a"), ("hex", r"\x61")] * 5:
        reader = db.connect()
        db.strangers("SELECT f(1)")
        value(reader, "SELECT f(0)")
        admin.execute(f"ALTER SYSTEM SET bytea_output = {output}")
        admin.execute("SELECT pg_reload_conf()")
        while value(reader, "SELECT current_setting('bytea_output'), txid_current_if_assigned()") != output:
            pass
        answer = value(reader, "SELECT f(1)")
        assert answer == want, f"under {output} the branch gave {answer}"


case(steps, direct=True, backends=12)
