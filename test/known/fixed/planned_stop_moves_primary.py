"""A logical slot survives a planned stop of the whole cluster, also if the primary is not the first node.

Steps: switch over, so that db1 is a standby. Make a logical slot, commit a row, and let the standbys catch up. Stop all agents gently
and start them again, three times. With CONTROL=1 there is no switchover.
Expected: the slot gives that row. docs/change-streams.md says that it stays "after a planned stop of the whole cluster".
Before: db1 wins, and the slot does not exist. 72a1acf does that too.
"""

import os
import signal
import time

from lib import Hosts, ask, case, need, send_signal, wait_for, within


def steps(db):
    db.setup("CREATE TABLE t (n int)")
    db.stop()
    hosts = Hosts(db)

    def start():
        hosts.power_on(*db.nodes)
        need(within(40, lambda: db.status().get("serving") and db.healthy()), "the cluster did not start")

    start()
    if not os.environ.get("CONTROL"):
        wait_for(db.could_switch_over, "a standby cannot be promoted")
        need(db.holdfast("switchover").returncode == 0 and within(40, db.healthy), "no switchover")
    before = db.primary()
    db.server().execute("SELECT pg_create_logical_replication_slot('cdc', 'test_decoding')")
    db.server().execute("INSERT INTO t VALUES (1)")
    for _ in range(3):
        time.sleep(1)
        send_signal(signal.SIGINT, [agent.pid for agent in hosts.agents.values()])
        for agent in hosts.agents.values():
            agent.wait()
        start()
        answer = ask(db.server(), "SELECT count(*) FROM pg_logical_slot_peek_changes('cdc', NULL, NULL) WHERE data LIKE 'table public.t:%'")
        assert answer == 1, f"the primary was {before} and is {db.primary()}, where the consumer gets: {answer}"


case(steps, settings={"wal_level": "logical"})
