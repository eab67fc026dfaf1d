"""A statement that sends rows elsewhere passes on no commit that a failover then loses (P7).

Steps: a block exports a table by COPY TO PROGRAM. Stall replication. Another client of a proxy runs a DO block that inserts a row,
turns synchronous_commit off, and commits. The first block exports the table again. Fail over. With CONTROL=1 the setting is left alone.
Expected: a row that was exported is still there.
Today: the program gets the row, and it is lost.
Cause: a proxy can hold only replies (docs/commit-mode.md, Limits).
"""

import os

from lib import ask, background, case, failed, need, within

SETTING = "" if os.environ.get("CONTROL") else "SET LOCAL synchronous_commit = off;"


def steps(db):
    db.setup("CREATE TABLE t (n int)")
    exporter, writer, file = db.connect(), db.connect(), db.shared / "exported"
    export = f"COPY t TO PROGRAM 'cat > {file}'"
    exporter.execute("BEGIN")
    exporter.execute(export)

    senders = db.stall_replication()
    within(0.5, background(ask, writer, f"DO $$BEGIN INSERT INTO t VALUES (1); {SETTING} COMMIT; END$$").done)
    background(ask, exporter, export)
    within(0.5, file.read_text)
    db.fail_over(senders)

    exported, kept = len(file.read_text().split()), db.once("SELECT count(*) FROM t")
    need(not failed(kept), kept)
    assert exported <= kept, f"{exported} row was exported, and {kept} survived the failover"


case(steps)
