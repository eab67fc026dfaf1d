"""What one role keeps in its schema does not tie up a session whose search path never leads there.

Steps: a role makes an operator = for (point, json) whose function is not understood, and lets PUBLIC use its schema.
Another role calls a function that sets search_path, and the primary is killed. With CONTROL=1 there is no grant.
Expected: the session outlives the failover.
Today: it was pinned, and gets 08006.
Cause: the value that code gives search_path is not known, so only rights bound what the statement may find (internal/shared/effects/sight.go).
"""

import os

from lib import ask, case


def steps(db):
    tenant, clerk = db.role("tenant"), db.role("clerk")
    db.setup("CREATE SCHEMA tenant AUTHORIZATION tenant",
             "CREATE FUNCTION enter(path text) RETURNS text LANGUAGE sql AS $$ SELECT set_config('search_path', path, false) $$")
    db.setup("CREATE FUNCTION tenant.same(point, json) RETURNS bool LANGUAGE plpgsql AS $$ BEGIN EXECUTE $2 ->> 'q'; RETURN true; END $$",
             "CREATE OPERATOR tenant.= (LEFTARG = point, RIGHTARG = json, FUNCTION = tenant.same)",
             "SELECT" if os.environ.get("CONTROL") else "GRANT USAGE ON SCHEMA tenant TO PUBLIC", **tenant)
    session = db.connect(**clerk)
    session.execute("SELECT enter('public')")
    db.fail_over()
    got = ask(session, "SELECT 1")
    assert got == 1, f"it got {got}"


case(steps)
