"""`holdfast commits` lists the last transaction in which each connection wrote (CM1), so a commit sent after its line has not taken effect.

Steps: a table's trigger runs a check whose SQL is stored in another table. Each client commits a plain INSERT. Then, outside a block, it sends
an INSERT into that table, or a CALL that commits and fails, in a request that begins with something else. Run `holdfast commits proxy1`.
Expected: each connection has a line with its second transaction, or one that says that it may have committed more.
Before the fix: the line had the first. The second's xid was only among those that name no client.
Cause: such a statement gets no marker, and only one that came first in its request named its client (internal/proxy/relay/authors.go).
"""

import json

from lib import SYNC, Wire, bind, case, execute, need, parse, pg_version, query, value

ORDER = "INSERT INTO orders VALUES (pg_backend_pid())"


def run(sql):
    return parse(sql) + bind() + execute()


def steps(db):
    db.setup("CREATE TABLE t (n int)", "CREATE TABLE orders (n int)", "CREATE TABLE rules AS SELECT 'SELECT 1 / $1' AS test",
             "CREATE FUNCTION validate() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN EXECUTE (SELECT test FROM rules) USING NEW.n; RETURN NEW; END'",
             "CREATE TRIGGER validate BEFORE INSERT ON orders FOR EACH ROW EXECUTE FUNCTION validate()",
             "CREATE PROCEDURE store(n int) LANGUAGE plpgsql AS 'BEGIN INSERT INTO orders VALUES (n); COMMIT; PERFORM 1 / 0; END'")
    call = "CALL store(pg_backend_pid())"
    forms = {
        "behind a SELECT": [run("SELECT 1") + run(ORDER) + SYNC],
        "as a Query behind a SELECT": [run("SELECT 1") + query(ORDER), SYNC],
        "behind a Parse": [parse("SELECT 1", "other") + run(ORDER) + SYNC],
        "behind a Bind": [parse("SELECT 1", "other") + bind("other", "unused") + run(ORDER) + SYNC],
        "by EXECUTE": [query(f"PREPARE p AS {ORDER}"), query("INSERT INTO t VALUES (2)"), query("EXECUTE p")],
        "a CALL behind a Parse": [parse("SELECT 1", "other") + run(call) + SYNC],
    }
    if pg_version() < 18:  # later, it could not commit there
        forms["a CALL behind a SELECT"] = [run("SELECT 1") + run(call) + SYNC]
    written = {}
    for form, requests in forms.items():
        client = Wire(db.connect())
        pid = int(client.ask(query("SELECT pg_backend_pid()")))
        client.ask(query("INSERT INTO t VALUES (1)"))
        answers = [client.ask(request) for request in requests]
        xid = value(db.server(), f"SELECT xmin::text FROM orders WHERE n = {pid}")
        assert xid, f"{form}: the order was not stored: {answers}"
        written[form] = pid, int(xid)
    result = db.holdfast("commits", "proxy1", "--json", "--span", "10m")
    need(result.stdout, result.stderr)
    lines = json.loads(result.stdout)["commits"]
    omitted = [form for form, (pid, xid) in written.items() if not any(line["pid"] == pid and (line["xid"] == xid or line.get("called")) for line in lines)]
    assert not omitted, f"holdfast commits omits these writes: {omitted}"


case(steps)
