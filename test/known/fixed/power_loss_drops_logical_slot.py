"""A logical slot survives a loss of power of the whole cluster, as it does on a lone server.

Steps: make a logical slot, and commit a row that its consumer has yet to read. Cut the power of all nodes, and start them again.
Expected: the slot gives that row. No commit was lost, and the former primary is back with all of its log.
Before: 42704, the slot does not exist. A standby always won.
"""

from lib import Hosts, ask, case, need, within


def steps(db):
    db.stop()
    hosts = Hosts(db)

    def power_on():
        hosts.power_on(*db.nodes)
        need(within(60, lambda: db.status().get("serving") and db.healthy()), "the cluster did not come back")

    power_on()
    before, session = db.primary(), db.server()
    for sql in "CREATE TABLE t (n int)", "SELECT pg_create_logical_replication_slot('cdc', 'test_decoding')", "INSERT INTO t VALUES (1)":
        session.execute(sql)
    hosts.power_off(*db.nodes)
    power_on()
    answer = ask(db.server(), "SELECT count(*) FROM pg_logical_slot_peek_changes('cdc', NULL, NULL) WHERE data LIKE 'table public.t:%'")
    assert answer == 1, f"the primary was {before} and is {db.primary()}, where the consumer gets: {answer}"


case(steps, settings={"wal_level": "logical"})
