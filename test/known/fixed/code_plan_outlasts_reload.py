"""A session's first call of a function after a reload has no constant that was folded before it (P5).

Steps: sessions call a function that turns a constant bytea into text. bytea_output is changed by a reload. A session that has seen the new value calls it.
Expected: it gets the new form, as directly.
Before: for about 0.1 s it got the old one.
Cause: sessions share the plans of functions until the proxy hears of the reload from the agent.
"""

from lib import case, value


def steps(db):
    db.setup("CREATE FUNCTION f() RETURNS text LANGUAGE plpgsql AS $$ BEGIN PERFORM txid_current(); RETURN 'a'::bytea::text; END $$")
    admin = db.server()
    for output, want in [("escape", "a"), ("hex", r"\x61")] * 3:
        reader = db.connect()
        db.strangers("SELECT f()")
        admin.execute(f"ALTER SYSTEM SET bytea_output = {output}")
        admin.execute("SELECT pg_reload_conf()")
        while value(reader, "SELECT current_setting('bytea_output'), txid_current_if_assigned()") != output:
            pass
        answer = value(reader, "SELECT f()")
        assert answer == want, f"under {output} the first call gave {answer}"


case(steps, direct=True, backends=12)
