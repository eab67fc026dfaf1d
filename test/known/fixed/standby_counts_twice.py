"""With five nodes, no client is shown a commit until two standbys have it (C3).

Steps: stall three of the four WAL senders, and commit a row. Terminate the fourth, and stop it on its way out, after it
has freed its slot. That is done by letting it run for microseconds at a time. Its standby reconnects.
Expected: another client's transaction does not see the row.
Before: it does, though the commit is not acknowledged. The server counts the stopped sender beside the new one.
"""

import contextlib
import os
import signal
import time

import psycopg

from lib import ask, background, begin_write, case, need, send_signal, within

SENDERS = "SELECT pid FROM pg_stat_get_wal_senders() WHERE state = 'streaming' AND flush_lsn IS NOT NULL"


def stop_on_its_way_out(db, server, sender):
    db.freeze([sender])
    send_signal(signal.SIGTERM, [sender])
    with contextlib.suppress(ProcessLookupError):
        while ask(server, f"SELECT count(*) FROM pg_get_replication_slots() WHERE active_pid = {sender}") == 1:
            os.kill(sender, signal.SIGCONT)
            until = time.perf_counter() + 20e-6
            while time.perf_counter() < until:
                pass
            os.kill(sender, signal.SIGSTOP)
    time.sleep(0.01)
    if ask(server, f"{SENDERS} AND pid = {sender}") == sender:
        return True
    db.thaw([sender])
    return False


def attempt(db, n, primary, server, client, reader):
    """Says whether the sender was caught under that primary."""
    begin_write(reader)
    senders = [pid for pid, in server.execute(SENDERS)]
    if len(senders) != 4:
        return False
    sender, *others = senders
    client.execute(f"BEGIN; INSERT INTO t VALUES ({n})")
    db.freeze(others)
    commit = background(ask, client, "COMMIT")
    waits = f"{SENDERS} AND pid = {sender} AND flush_lsn = pg_current_wal_flush_lsn() AND EXISTS (SELECT FROM pg_stat_activity WHERE wait_event = 'SyncRep')"
    caught = within(0.5, lambda: ask(server, waits) == sender) and not os.environ.get("CONTROL") and stop_on_its_way_out(db, server, sender)
    seen = background(within, 0.6 * caught, lambda: ask(reader, f"SELECT count(*) FROM t WHERE n = {n}") == 1)
    shown = within(0.8, seen.done) and seen.result()
    same = db.primary() == primary
    assert not (shown and same), "a commit that one standby of four had was shown"
    db.thaw(senders)
    commit.result()
    seen.result()
    return caught and same


def steps(db):
    db.setup("CREATE TABLE t (n int)")
    caught = 0
    for n in range(20):
        # A few of these stalls make the primary hand over, so each attempt finds it anew.
        need(within(60, lambda: db.status().get("serving") and db.healthy()), "the cluster did not heal")
        with contextlib.suppress(psycopg.OperationalError), contextlib.ExitStack() as opened:
            sessions = [opened.enter_context(contextlib.closing(begin())) for begin in (db.server, db.connect, db.connect)]
            caught += attempt(db, n, db.primary(), *sessions)
    print(f"the sender was caught {caught} times")
    need(caught or os.environ.get("CONTROL"), "the sender was never caught on its way out")


case(steps, replicas=4, programs="PG_BIN_OLD")
