"""A logical slot survives a planned stop and start of the whole cluster, as it did under 72a1acf and does on a lone server.

Steps: on a healthy, idle cluster make a logical slot and commit a row that its consumer has yet to read. Stop all agents gently
(Ctrl-C of `holdfast up`), and start them again. With CONTROL=1 the cluster is not stopped.
Expected: the slot gives that row. No commit was lost, and the former primary is back with all of its log.
Before: 42704, the slot does not exist, every time. The unread changes are gone, and each consumer must start from a new copy. 72a1acf passes.
"""

import os
import time

from lib import Hosts, ask, case, need, within


def steps(db):
    db.setup("CREATE TABLE t (n int)")
    before = db.primary()
    db.server().execute("SELECT pg_create_logical_replication_slot('cdc', 'test_decoding')")
    db.setup("INSERT INTO t VALUES (1)")
    time.sleep(1)
    if not os.environ.get("CONTROL"):
        db.stop()
        Hosts(db).power_on(*db.nodes)
        need(within(60, lambda: db.status().get("serving") and db.healthy()), "the cluster did not come back")
    answer = ask(db.server(), "SELECT count(*) FROM pg_logical_slot_peek_changes('cdc', NULL, NULL) WHERE data LIKE 'table public.t:%'")
    assert answer == 1, f"the primary was {before} and is {db.primary()}, where the consumer gets: {answer}"


case(steps, settings={"wal_level": "logical"})
