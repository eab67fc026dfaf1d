"""With five nodes, no client is shown a commit until two standbys have it (C3).

Steps: stall three of the four WAL senders, and commit a row. Terminate the fourth, and hold it on its way out, after it
has freed its slot. It next unmaps the statistics, so strace holds it in munmap. Its standby reconnects.
Expected: another client's transaction does not see the row.
Before: it does, though the commit is not acknowledged. The server counts the stopped sender beside the new one.
"""

import contextlib
import os
import signal
import subprocess

import psycopg

from lib import ask, background, begin_write, case, need, need_program, send_signal, within

SENDERS = "SELECT pid FROM pg_stat_get_wal_senders() WHERE state = 'streaming' AND flush_lsn IS NOT NULL"


@contextlib.contextmanager
def held_on_its_way_out(sender):
    command = ["strace", "-p", str(sender), "-o", os.devnull, "-e", "trace=munmap", "-e", "inject=munmap:delay_enter=60s"]
    with subprocess.Popen(command, stderr=subprocess.PIPE) as tracer:
        try:
            tracer.stderr.readline()  # which says that it has attached
            yield
        finally:
            tracer.kill()


def attempt(db, n, primary, server, client, reader):
    """Says whether the sender was held under that primary."""
    begin_write(reader)
    if not within(10, lambda: len(server.execute(SENDERS).fetchall()) == 4):
        return False
    sender = ask(server, SENDERS)
    others = [pid for pid, in server.execute(SENDERS) if pid != sender]

    def comes_to(condition):
        return within(5, lambda: ask(server, f"{SENDERS} AND pid = {sender} AND {condition}") == sender)

    client.execute(f"BEGIN; INSERT INTO t VALUES ({n})")
    with held_on_its_way_out(sender):
        db.freeze(others)
        commit = background(ask, client, "COMMIT")
        held = comes_to("flush_lsn = pg_current_wal_flush_lsn() AND EXISTS (SELECT FROM pg_stat_activity WHERE wait_event = 'SyncRep')")
        if held and not os.environ.get("CONTROL"):
            send_signal(signal.SIGTERM, [sender])
            held = comes_to("NOT EXISTS (SELECT FROM pg_get_replication_slots() WHERE active_pid = pid)")
        seen = background(within, 0.6 * held, lambda: ask(reader, f"SELECT count(*) FROM t WHERE n = {n}") == 1)
        shown = within(0.8, seen.done) and seen.result()
        same = db.status().get("primary") == primary
        assert not (shown and same), "a commit that one standby of four had was shown"
        db.thaw(others)
    commit.result()
    seen.result()
    return held and same


def steps(db):
    db.setup("CREATE TABLE t (n int)")
    held = 0
    for n in range(20):
        # A few of these stalls make the primary hand over, so each attempt finds it anew.
        need(within(60, lambda: db.status().get("serving") and db.healthy()), "the cluster did not heal")
        with contextlib.suppress(psycopg.OperationalError), contextlib.ExitStack() as opened:
            sessions = [opened.enter_context(contextlib.closing(begin())) for begin in (db.server, db.connect, db.connect)]
            held += attempt(db, n, db.primary(), *sessions)
        if held == 3:
            break
    print(f"the sender was held in {held} attempts of {n + 1}")
    need(held, "the sender was never held on its way out")


case(steps, before=lambda: need_program(["strace", "-V"], "strace"), replicas=4, programs="PG_BIN_OLD")
