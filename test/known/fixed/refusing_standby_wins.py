"""An acknowledged ALTER SYSTEM survives a failover, also if one standby refuses its value.

Steps: restart one standby's server with a smaller stack, and set a max_stack_depth that only the others accept. Stall the
other standby, and commit. Lose the primary. The first standby no longer has the log that the other tries to fetch.
Expected: the new primary has the value. Or the statement fails, no node keeps the value, and one that all accept can be set.
Before: the standby that refused it had the longest log and won, and the value was gone. With CONTROL=1 it has that log.
"""

import os
import resource
from pathlib import Path

from lib import ask, background, case, failed, need, wait_for, within

STORED = "SELECT count(*) FROM pg_file_settings WHERE name = 'max_stack_depth'"


def steps(db):
    primary, (refuser, heir) = db.primary(), db.standbys()
    resource.prlimit(db.nodes[refuser]["agent_pid"], resource.RLIMIT_STACK, (4 << 20, 4 << 20))
    streaming = f"pid IN (SELECT pid FROM pg_stat_replication WHERE state = 'streaming' AND application_name LIKE '{refuser}@%')"
    former = db.processes(primary, streaming)
    db.crash(refuser)
    wait_for(lambda: db.processes(primary, streaming) not in ([], former) and db.healthy() and db.could_switch_over(), "the standby did not come back")
    if failed(db.once("ALTER SYSTEM SET max_stack_depth = '5MB'")):
        servers = [db.server(node) for node in db.nodes]
        assert within(5, lambda: all(ask(server, STORED) == 0 for server in servers)), "a node keeps the value of a statement that failed"
        answer = db.once("ALTER SYSTEM SET max_stack_depth = '3MB'")
        assert not failed(answer) and all(ask(server, STORED) == 1 for server in servers), f"a value that all accept got {answer}"
        return
    need(within(10, lambda: "refuses" in str(db.status())), "the standby took the value")

    db.stalled, watcher = db.status(), db.server(refuser)
    senders = db.processes(primary, f"application_name LIKE '{heir}@%'")
    log, away = Path(db.nodes[refuser]["data_dir"], "pg_wal"), db.shared
    db.freeze(senders)
    needed = ask(db.server(), "SELECT pg_walfile_name(pg_current_wal_lsn() + 1)")
    db.setup("CREATE TABLE t AS SELECT repeat('x', 1000) FROM generate_series(1, 5000)")
    need(within(10, lambda: ask(watcher, "SELECT count(*) FROM t") == 5000), "the commit was not replayed")

    hidden = [] if os.environ.get("CONTROL") else [needed]
    for name in hidden:
        (log / name).rename(away / name)
    db.freeze([db.nodes[primary]["agent_pid"]])  # or else its server would come back, and win
    failover = background(db.fail_over, senders)
    within(25, lambda: failover.done() or ask(watcher, "SELECT pg_is_in_recovery()") is False)
    for name in hidden:  # that spares the other a rebuild
        (away / name).rename(log / name)
    failover.result()
    assert ask(db.server(), STORED) == 1, "the new primary lacks the acknowledged value"


case(steps)
