"""No client of a proxy is shown a commit that a failover then loses, whatever a direct connection sets (P7).

Steps: stall replication. A direct connection turns synchronous_commit off, and inserts a row. A client of a proxy,
inside a transaction, counts the rows. Fail over, and count again. With CONTROL=1 the setting is left alone.
Expected: a row that was shown is still there.
Today: the client sees the row, and it is lost.
"""

import os

from lib import ask, background, case, failed, need, within

COUNT = "SELECT count(*) FROM t"


def steps(db):
    db.setup("CREATE TABLE t (n int)")
    writer, reader = db.server(), db.connect()
    if not os.environ.get("CONTROL"):
        writer.execute("SET synchronous_commit = off")
    reader.execute("BEGIN")
    reader.execute(COUNT)

    senders = db.stall_replication()
    within(0.5, background(ask, writer, "INSERT INTO t VALUES (1)").done)
    read = background(ask, reader, COUNT)
    within(0.5, read.done)
    db.fail_over(senders)

    shown, kept = read.result(), db.once(COUNT)
    need(not failed(kept), kept)
    assert failed(shown) or shown <= kept, f"a client saw {shown} row, and {kept} survived the failover"


case(steps)
