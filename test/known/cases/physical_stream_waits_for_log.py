"""A physical START_REPLICATION on a connection with replication=database is begun or refused at once.

Steps: on an idle cluster, ask for the log from its end, up to five times.
Expected: each answer comes within 3 s.
Today: it comes with the next record or keepalive, which can take half of wal_sender_timeout.
Cause: CopyBothResponse waits for the next message (internal/proxy/streamstart.go), and only a logical stream begins with a keepalive.
"""

import select

from lib import Wire, case, query, value


def steps(db):
    server = db.server()
    for _ in range(5):
        stream = Wire(db.connect(replication="database"))
        stream.send(query("START_REPLICATION " + value(server, "SELECT pg_current_wal_flush_lsn()::text")))
        assert select.select([stream.socket], [], [], 3)[0], "there is no answer within 3 s"


case(steps, direct=True)
