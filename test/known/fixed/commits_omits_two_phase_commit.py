"""`holdfast commits` lists the last transaction in which a connection wrote, also if that was committed in two phases (CM1).

Steps: a proxy's client commits one INSERT, and then another by PREPARE TRANSACTION and COMMIT PREPARED. Run `holdfast commits proxy1`.
Expected: the connection's line has the second transaction. With CONTROL=1 that ends in a plain COMMIT.
Before: the line had the first.
"""

import json
import os

from lib import case, need, value


def steps(db):
    db.setup("CREATE TABLE t (n int)")
    client = db.connect()
    pid = value(client, "SELECT pg_backend_pid()")
    ending = ["COMMIT"] if os.environ.get("CONTROL") else ["PREPARE TRANSACTION 'order 2'", "COMMIT PREPARED 'order 2'"]
    for sql in ["INSERT INTO t VALUES (1)", "BEGIN", "INSERT INTO t VALUES (2)", *ending]:
        client.execute(sql)
    xid = int(value(db.server(), "SELECT xmin::text FROM t WHERE n = 2"))
    result = db.holdfast("commits", "proxy1", "--json")
    need(result.stdout, result.stderr)
    listed = [line["xid"] for line in json.loads(result.stdout)["commits"] if line["pid"] == pid]
    assert xid in listed, f"the connection's last commit is {xid}, and holdfast commits gives {listed}"


case(steps, settings={"max_prepared_transactions": "5"})
