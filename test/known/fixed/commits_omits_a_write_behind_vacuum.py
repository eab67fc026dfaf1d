"""`holdfast commits` lists the last transaction in which each connection wrote (CM1).

Steps: each client commits an INSERT, and then sends a statement that commits by itself and another INSERT, with no Sync between them.
Expected: each connection has a line with its second transaction, or one that says that it may have committed more.
Before the fix: the line had the first.
"""

import json

from lib import SYNC, Wire, bind, case, execute, need, parse, query, value

WRITE = "INSERT INTO t VALUES (pg_backend_pid())"


def run(*statements):
    return b"".join(parse(sql) + bind() + execute() for sql in statements)


def steps(db):
    db.setup("CREATE TABLE t (n int)")
    forms = {
        "behind VACUUM": [run("VACUUM t", WRITE) + SYNC],
        "as a Query": [run("VACUUM t") + query(WRITE), SYNC],
        "in a block": [run("VACUUM t", "BEGIN", WRITE) + SYNC, query("COMMIT")],
        "behind a new index": [run("CREATE INDEX CONCURRENTLY ON t (n)", WRITE) + SYNC],
    }
    written = {}
    for form, requests in forms.items():
        client = Wire(db.connect())
        pid = int(client.ask(query("SELECT pg_backend_pid()")))
        client.ask(query("INSERT INTO t VALUES (1)"))
        answers = [client.ask(request) for request in requests]
        xid = value(db.server(), f"SELECT xmin::text FROM t WHERE n = {pid}")
        assert xid, f"{form}: the row was not stored: {answers}"
        written[form] = pid, int(xid)
    result = db.holdfast("commits", "proxy1", "--json", "--span", "10m")
    need(result.stdout, result.stderr)
    lines = json.loads(result.stdout)["commits"]
    omitted = [form for form, (pid, xid) in written.items() if not any(line["pid"] == pid and (line["xid"] == xid or line.get("called")) for line in lines)]
    assert not omitted, f"holdfast commits omits these writes: {omitted}"


case(steps)
