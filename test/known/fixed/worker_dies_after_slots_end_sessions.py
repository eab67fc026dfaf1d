"""A write of which a dead worker has seen no reply runs again, also after a promotion has ended sessions for a failover slot (docs/keeper.md).

Steps: the standbys have sessions, and then copy a failover slot whose consumer is behind. The primary crashes.
The workers are then killed under a lone write, whose backend ends by itself.
Expected: the write succeeds.
Before: 40001, since those sessions' ends passed for an operator's doing.
"""

import signal

from lib import ask, background, case, failed, need, need_version, send_signal, value, wait_for


def steps(db):
    db.setup("CREATE TABLE t (n int)")
    early = {node: db.server(node) for node in db.standbys()}
    db.server().execute("SELECT pg_create_logical_replication_slot('cdc', 'test_decoding', failover => true)")
    db.setup("INSERT INTO t VALUES (0)")
    for session in early.values():
        wait_for(lambda: value(session, "SELECT count(*) FROM pg_replication_slots WHERE slot_name = 'cdc' AND NOT temporary"), "the slot was not copied")
    db.fail_over()
    need(failed(ask(early[db.primary()], "SELECT 1")), "the promotion ended no session")
    need(not db.writes_within(30, "INSERT INTO t VALUES (0)"), "the new primary takes no write")
    watcher, workers, session = db.connect(proxy=1), db.worker_pids(), db.connect(options="-c client_connection_check_interval=1")
    answer = background(ask, session, "INSERT INTO t SELECT 1 FROM pg_sleep(2)")
    wait_for(lambda: value(watcher, "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep' AND query LIKE 'INSERT%'"), "the write did not begin")
    send_signal(signal.SIGKILL, workers)
    assert not failed(answer.result()), f"the write got {answer.result()}"


case(steps, before=lambda: need_version(18), settings={"wal_level": "logical"})
