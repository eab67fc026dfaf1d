"""`holdfast commits` gives each connection its own last commit (CM1).

Steps: a client inserts a row. Its role logs that commit's token again, on another connection: in a plain statement, in a DO that commits
by itself, and in such a DO with one digit changed. The case reads the token from the WAL.
Expected: the command says "incomplete" and fails, and no line of the client's has another's transaction.
Before the fix: the client's line had the other connection's.
Versions: 15 and 18
"""

import json
import time

from lib import case, need, value

MARKERS = """SELECT description FROM pg_get_wal_records_info('{}', pg_current_wal_flush_lsn())
             WHERE resource_manager = 'LogicalMessage' AND xid = '{}'"""


def steps(db):
    db.setup("CREATE TABLE t (n int)", "GRANT ALL ON t TO PUBLIC", "CREATE EXTENSION pg_walinspect")
    login, server = db.role("clerk"), db.server()
    other, emit = db.connect(**login), "pg_logical_emit_message(true, 'holdfast', '{} ' || pg_current_xact_id())"
    alone = f"DO $$BEGIN PERFORM {emit}; COMMIT; END$$"
    for form, changed in (f"SELECT {emit}", False), (alone, False), (alone, True):
        client, start = db.connect(**login), value(server, "SELECT pg_current_wal_lsn()::text")
        began = time.monotonic()
        pid, xid = value(client, "SELECT pg_backend_pid()"), int(value(client, "INSERT INTO t VALUES (1) RETURNING xmin::text"))
        token = bytes.fromhex(value(server, MARKERS.format(start, xid)).partition("bytes):")[2]).decode().split()[0]
        other.execute(form.format("BC"[token[0] == "B"] + token[1:] if changed else token))
        result = db.holdfast("commits", "proxy1", "--json", "--span", f"{time.monotonic() - began}s")
        need(result.stdout, result.stderr)
        answer = json.loads(result.stdout)
        listed = [line["xid"] for line in answer["commits"] or [] if line["pid"] == pid]
        assert listed == [xid] or not listed and xid in answer["disputed_xids"], f"the client's commit is {xid}, and holdfast commits gives {listed}"
        assert result.returncode == 1 and "incomplete" in result.stderr, f"the list passes for whole: {result.stdout}"


case(steps)
