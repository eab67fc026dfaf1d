"""A function's variable takes its type by the search path of the server's configuration (J1, B15).

Steps: the server's path begins with the schema fine, whose table prices has cents. That of public has whole numbers. A function keeps 1.25 in a variable of
that column's type. It is called beneath a SET clause for public, and by new sessions. Then the server's path is reloaded as public.
Expected: the new sessions get 1.25, and after the reload 1, as directly.
Before: they get what the backend's first caller got.
Cause: a path that only the configuration gives was taken for public, and for the same after a reload.
"""

from lib import case, wait_for, within

CALL = "SELECT {}()::text, txid_current()"


def steps(db):
    db.setup("CREATE SCHEMA fine; CREATE TABLE fine.prices (amount numeric(9, 2)); CREATE TABLE public.prices (amount int)",
             "CREATE FUNCTION public.kept() RETURNS numeric LANGUAGE plpgsql AS 'DECLARE v prices.amount%TYPE := 1.25; BEGIN RETURN v; END'",
             "CREATE FUNCTION public.coarse() RETURNS numeric LANGUAGE sql SET search_path = public AS 'SELECT kept()'")
    for path, first, expected in ("fine, public", "coarse", "1.25"), ("pg_catalog, public", "kept", "1"):
        if first == "kept":
            db.strangers(CALL.format(first))
        db.setup(f"ALTER SYSTEM SET search_path = {path}", "SELECT pg_reload_conf()")
        wait_for(lambda: db.once("SELECT current_setting('search_path'), txid_current()") == path, "the server did not reload")
        if first == "coarse":
            db.strangers(CALL.format(first))
        assert within(10, lambda: db.strangers(CALL.format("kept")) == {expected}), f"under {path} new sessions do not get {expected}"


case(steps, direct=True, replicas=0)
