"""A replay stores what its first run stored, or ends with 40001 (P4).

Steps: a block inserts the result of a function. Another session alters that function: KIND=strict (the default) makes it STRICT, and KIND=owner gives a
SECURITY DEFINER one another owner. With KIND=privileges the block creates a table, and the other runs ALTER DEFAULT PRIVILEGES. Fail over, and commit.
Expected: what the first run stored, or 40001. CONTROL=1 leaves the change out.
Before: COMMIT, with NULL in place of 'x', the other role's name, or a table that the other role may read.
Cause: the version of the proxy's copy of the catalog does not move for these, though "any DDL" is said to bar a replay.
"""

import os

from lib import ask, case, failed

KINDS = {
    "strict": ("INSERT INTO t VALUES (label(NULL))", "ALTER FUNCTION label STRICT", "TABLE t"),
    "owner": ("INSERT INTO t VALUES (who())", "ALTER FUNCTION who OWNER TO clerk", "TABLE t"),
    "privileges": ("CREATE TABLE n ()", "ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO clerk", "SELECT has_table_privilege('clerk', 'n', 'select')"),
}


def steps(db):
    write, change, read = KINDS[os.environ.get("KIND", "strict")]
    db.role("clerk")
    db.setup("CREATE TABLE t (v text)", "CREATE FUNCTION label(n int) RETURNS text LANGUAGE plpgsql AS $$ BEGIN RETURN 'x'; END $$",
             "CREATE FUNCTION who() RETURNS text LANGUAGE plpgsql SECURITY DEFINER AS $$ BEGIN RETURN current_user; END $$")
    with db.server() as server:
        server.execute(f"BEGIN; {write}")
        first = ask(server, read)
        server.execute("ROLLBACK")
    session = db.connect()
    session.execute("BEGIN")
    session.execute(write)
    if not os.environ.get("CONTROL"):
        db.setup(change)
    db.fail_over()
    answer = ask(session, "COMMIT")
    assert failed(answer) or (stored := db.once(read)) == first, f"the first run stored {first!r}, and the replay committed {stored!r}"


case(steps)
