"""`holdfast commits` lists the last transaction in which each connection wrote (CM1).

Steps: a client commits an INSERT, and then sends VACUUM and another INSERT with one Sync. With CONTROL=1 each has its own.
Expected: the connection has a line with its second transaction, or one that says that it may have committed more.
Today: the line has the first.
"""

import json
import os

from lib import SYNC, Wire, bind, case, execute, need, parse, value


def steps(db):
    db.setup("CREATE TABLE t (n int)")
    client = db.connect()
    pid = value(client, "SELECT pg_backend_pid()")
    client.execute("INSERT INTO t VALUES (1)")
    wire, (vacuum, insert) = Wire(client), (parse(sql) + bind() + execute() for sql in ("VACUUM t", "INSERT INTO t VALUES (2)"))
    answers = [wire.ask(batch, SYNC) for batch in ([vacuum, insert] if os.environ.get("CONTROL") else [vacuum + insert])]
    need(answers[-1] == "INSERT 0 1", answers)
    xid = int(value(db.server(), "SELECT xmin::text FROM t WHERE n = 2"))
    result = db.holdfast("commits", "proxy1", "--json")
    need(result.returncode == 0, result.stderr)
    lines = [line for line in json.loads(result.stdout)["commits"] if line["pid"] == pid]
    assert any(line["xid"] == xid or line.get("called") for line in lines), f"the last commit is {xid}, and holdfast commits gives {[line['xid'] for line in lines]}"


case(steps)
