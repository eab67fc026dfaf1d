"""No role can put a line of `holdfast commits` in another client's name (CM1).

Steps: a client inserts a row. Another role logs a message in a marker's form, with that client's PID. With CONTROL=1 the message has another prefix.
Expected: the client's only line has its own transaction.
Cause: the author at the end of a token (internal/shared/control/commits.go) was not signed.
"""

import base64
import json
import os
import struct

from lib import case, need, value

PROXY1 = 1158219986  # control.ProxyNumber


def steps(db):
    db.setup("CREATE TABLE t (n int)")
    client, stranger = db.connect(), db.connect(**db.role("stranger"))
    pid, xid = value(client, "SELECT pg_backend_pid()"), int(value(client, "INSERT INTO t VALUES (1) RETURNING xmin::text"))
    token = "B" * 26 + base64.b32encode(struct.pack(">IIH", PROXY1, pid, 0)).decode()
    stranger.execute(f"SELECT pg_logical_emit_message(true, '{'other' if os.environ.get('CONTROL') else 'holdfast'}', '{token} ' || pg_current_xact_id())")
    result = db.holdfast("commits", "proxy1", "--json")
    need(result.stdout, result.stderr)
    listed = [line["xid"] for line in json.loads(result.stdout)["commits"] if line["pid"] == pid]
    assert listed == [xid], f"the client's commit is {xid}, and holdfast commits gives {listed}"


case(steps)
