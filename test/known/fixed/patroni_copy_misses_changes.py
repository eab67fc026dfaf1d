"""Under Patroni, a permanent slot's consumer gets every commit whole after a switchover, or is told that the slot is gone.

Steps: a slot's consumer reads beside overlapping transactions, of which one has inserted row 100 and stays open. Make the slot
a permanent one, so that Patroni copies it now. That transaction inserts row 101 and commits. Switch over, and read the slot.
Expected: rows 100 and 101, or the slot does not exist.
Before: neither came, and there was no error. Patroni copies the slot's state without the snapshot at which it begins.
"""

from lib import Patroni, case, failed, need, need_patroni, value, within

SLOT = "SELECT count(*) FROM pg_replication_slots WHERE slot_name = 'feed'"
ROWS = r"SELECT coalesce(string_agg(substring(data from 'integer\]:(\d+)'), ','), '') FROM pg_logical_slot_{}_changes('feed', null, null)"


def steps(db):
    cluster = Patroni(db, parameters={"wal_level": "logical"}, ignore_slots=[{"name": "feed"}], synchronous_node_count=2)
    old, = cluster.having("primary")
    admin = cluster.connect(old)

    def begin(row):
        session = cluster.connect(old)
        session.execute(f"BEGIN; INSERT INTO t VALUES ({row})")
        return session

    def opened(name):
        return (db.root / f"agent-{name}.log").read_text().count("epoch opened")

    admin.execute("CREATE TABLE t (id int)")
    admin.execute("SELECT pg_create_logical_replication_slot('feed', 'test_decoding')")
    last = begin(1)
    for row in 2, 3, 100:
        admin.execute("CHECKPOINT")  # which logs the running transactions
        earlier, last = last, begin(row)
        earlier.execute("COMMIT")
    admin.execute("CHECKPOINT")
    for _ in range(4):  # until the slot begins just before row 100
        value(admin, ROWS.format("get"))
    need(cluster.rest(old, "config", {"slots": {"feed": {"database": "postgres", "plugin": "test_decoding"}}}, "PATCH"), "Patroni refused the slot")
    need(within(60, lambda: [cluster.once(SLOT, name) for name in cluster.having("sync")] == [1, 1]), "Patroni did not copy the slot")
    last.execute("INSERT INTO t VALUES (101); COMMIT")
    need(value(admin, ROWS.format("peek")) == "100,101", "the original lacks the rows")

    new = min(set(cluster.members) - {old})
    need(within(60, lambda: opened(new) or cluster.rest(old, "switchover", {"leader": old, "candidate": new})), "no switchover")
    need(within(60, lambda: opened(new)), "the new primary does not serve")
    within(5, lambda: "output plugin" not in str(cluster.once(ROWS.format("peek"), new)))
    got = cluster.once(ROWS.format("peek"), new)
    assert got == "100,101" or failed(got) and "does not exist" in str(got), f"the consumer got {got!r}"


case(steps, before=need_patroni, programs="PG_BIN_OLD")
