"""`holdfast assess` judges the transactions of a user whose name is an e-mail address, under the prefix that docs/assess.md gives.

Steps: a plain server logs every transaction with that prefix. The user ann@example.org reads a table 20 times. With CONTROL=1 the user is ann.
Expected: the report has those reads under the database postgres, and no other database.
Before the fix: it has them all as unknown, under a database "example.org@postgres", and notes that it cannot read that one's catalog.
Cause: in patternOf (internal/tools/assess/serverlog/stderr.go) %u takes as little as it can, so %u@%d is cut at the first @. The server writes both names as they are.
"""

import json
import os
import subprocess

from lib import HOLDFAST, case, dial, need

USER = "ann" if os.environ.get("CONTROL") else "ann@example.org"


def steps(db):
    db.stop()  # only its folders are used
    db.pg("initdb", "-U", "postgres", "--no-sync", "plain")
    with db.plain_server(db.shared / "plain", "log_line_prefix = '%m [%p] %q%u@%d %v '") as login:
        with dial(**login) as owner:
            owner.execute(f'CREATE TABLE t (n int); CREATE USER "{USER}" IN ROLE pg_read_all_data; ALTER ROLE "{USER}" SET log_transaction_sample_rate = 1')
        with dial(**{**login, "user": USER}, dbname="postgres") as session:
            for n in range(20):
                session.execute(f"SELECT * FROM t WHERE n = {n}")
        result = subprocess.run([HOLDFAST, "assess", "--dsn", "postgres://{user}@{host}:{port}/postgres".format(**login), "--log", db.shared / "plain.log"], capture_output=True, text=True)
    need(result.returncode == 0 and "TRANSACTIONS" in result.stdout, result.stderr[-400:])
    table = [line.split() for line in result.stdout.partition("UNKNOWN\n")[2].partition("\n\n")[0].splitlines()]
    assert table and table[0][:3] == ["postgres", "20", "100.0%"], f"20 reads in the database postgres are reported as {json.dumps(table)}"


case(steps, replicas=0)
