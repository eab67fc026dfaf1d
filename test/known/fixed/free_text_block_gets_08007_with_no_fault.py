"""With no fault, no statement is told that its outcome is unknown (C8, C47).

Steps: a session logs in with -c app.tenant=2. In a block it calls a search function that splices a condition into a SELECT,
and then a helper that sets app.tenant locally from its argument.
Expected: success, as directly, or the 40001 that the manual gives a transaction which cannot move.
Without the fix: 08007, "It may have committed: the connection to the server was lost". Nothing was lost or written.
Cause: keepsStartup (internal/proxy/relay/resets.go) leaves the backend to fail the block, which after free text counts as an interruption.
"""

from lib import ask, case, failed


def steps(db):
    db.setup("CREATE TABLE t (id int)",
             "CREATE FUNCTION search(condition text) RETURNS bigint LANGUAGE plpgsql AS $$ DECLARE n bigint; "
             "BEGIN EXECUTE 'SELECT count(*) FROM t WHERE ' || condition INTO n; RETURN n; END $$")
    db.setup("CREATE FUNCTION set_tenant(id text) RETURNS text LANGUAGE plpgsql AS $$ BEGIN RETURN set_config('app.tenant', id, true); END $$")
    session = db.connect(options="-c app.tenant=2")
    session.execute("BEGIN")
    session.execute("SELECT search(%s)", ["id > 0"])
    got = ask(session, "SELECT set_tenant('1')")
    assert got == "1" or failed(got) and got.code == "40001", f"the helper got {got}"
    session.execute("ROLLBACK")
    session.execute("BEGIN")
    session.execute("SELECT search(%s)", ["id > 0"])
    assert (got := ask(session, "SELECT set_tenant('1')")) == "1", f"the second try got {got}"


case(steps, direct=True, replicas=0)
