"""`holdfast commits` gives each connection its own last commit (CM1).

Steps: a client inserts a row. Its role logs that commit's token again, on another connection. The case reads the token from the WAL. With CONTROL=1 the message has another prefix.
Expected: the client's only line has its own transaction.
Today: it has the other connection's.
Cause: a token's signature (internal/control/authorkey.go) cannot cover the xid, which the proxy does not know yet.
"""

import json
import os

from lib import case, need, value

MARKERS = """SELECT description FROM pg_get_wal_records_info('{}', pg_current_wal_flush_lsn())
             WHERE resource_manager = 'LogicalMessage' AND xid = '{}'"""


def steps(db):
    db.setup("CREATE TABLE t (n int)", "GRANT ALL ON t TO PUBLIC", "CREATE EXTENSION pg_walinspect")
    login, server = db.role("clerk"), db.server()
    client, other, start = db.connect(**login), db.connect(**login), value(server, "SELECT pg_current_wal_lsn()::text")
    pid, xid = value(client, "SELECT pg_backend_pid()"), int(value(client, "INSERT INTO t VALUES (1) RETURNING xmin::text"))
    token = bytes.fromhex(value(server, MARKERS.format(start, xid)).partition("bytes):")[2]).decode().split()[0]
    other.execute(f"SELECT pg_logical_emit_message(true, '{'other' if os.environ.get('CONTROL') else 'holdfast'}', '{token} ' || pg_current_xact_id())")
    result = db.holdfast("commits", "proxy1", "--json")
    need(result.returncode == 0, result.stderr)
    listed = [line["xid"] for line in json.loads(result.stdout)["commits"] if line["pid"] == pid]
    assert listed == [xid], f"the client's commit is {xid}, and holdfast commits gives {listed}"


case(steps)
