"""No client of a proxy is shown a commit that a failover then loses, whatever another role sets (P7).

Steps: an ordinary role tries each server. Stall replication. Through a proxy, it turns synchronous_commit off and inserts a row. Another client,
inside a transaction, counts the rows. Fail over, and count again.
Expected: the servers refuse the role, and a row that was shown is still there.
Versions: 15 and 18
"""

from lib import ask, background, case, failed, need, within

COUNT = "SELECT count(*) FROM t"


def steps(db):
    db.setup("CREATE TABLE t (n int)")
    writer, reader = db.connect(proxy=1, **db.shut_out("writer")), db.connect()
    ask(writer, "SET synchronous_commit = off")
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


case(steps, hba=[])
