"""Under Patroni, a logical slot that was made on the present primary is kept, though the agents were down when that took over.

Steps: stop the agents. Switch over with Patroni. Make a logical slot on the new primary, and start the agents. With CONTROL=1 there is no switchover.
Expected: the slot stays, as under 72a1acf. Its consumer has read only this primary's log.
Before: it was dropped, like any slot from before the promotion.
"""

import os
import time

from lib import MEMBERS, Patroni, case, failed, need, need_patroni, wait_for


def steps(db):
    cluster = Patroni(db, parameters={"wal_level": "logical"}, ignore_slots=[{"type": "logical"}])
    (primary,), (heir,) = cluster.having("primary"), cluster.having("sync")
    for agent in cluster.agents.values():
        agent.terminate()
        agent.wait()
    if not os.environ.get("CONTROL"):
        cluster.rest(primary, "switchover", {"leader": primary, "candidate": heir})
        wait_for(lambda: cluster.having("primary") == [heir] and cluster.having("sync"), "no switchover")
        wait_for(lambda: cluster.could_fail_over(heir), "the others do not follow")
        primary = heir
    need(not failed(cluster.once("SELECT pg_create_logical_replication_slot('cdc', 'test_decoding')", primary)), "no slot was made")
    for name in MEMBERS:
        cluster.start_agent(name)
    time.sleep(10)
    assert cluster.once("SELECT count(*) FROM pg_replication_slots WHERE slot_name = 'cdc'", primary) == 1, "the slot is gone"


case(steps, before=need_patroni, programs="PG_BIN_OLD")
