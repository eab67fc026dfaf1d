"""A switchover keeps a listener when nobody has notified, also if its database has an unlogged table.

Steps: a database has an unlogged table, which nobody uses. One session runs LISTEN and stays idle. Nothing
else runs. An operator runs holdfast switchover, and then another session sends one notification.
Expected: the listener carries on and gets that notification, as docs/session-state.md says. With CONTROL=1
the table is an ordinary one, and it does.
Before: the listener gets FATAL 08006, "it may have missed notifications", at every switchover, and so at every
restart of the primary's agent. The proxy logs "the new primary may have notified before the proxy listened again".
"""
import os
import time

from lib import ask, case, failed, need, wait_for, within


def steps(cluster):
    kind = "" if os.environ.get("CONTROL") else "UNLOGGED"
    cluster.setup(f"CREATE {kind} TABLE heartbeats (worker int)", "INSERT INTO heartbeats VALUES (1)")
    listener, heard = cluster.connect(), []
    listener.add_notify_handler(lambda note: heard.append(note.payload))
    listener.execute("LISTEN work")
    time.sleep(2)
    wait_for(cluster.could_switch_over, "the standbys are not ready")
    moved = cluster.holdfast("switchover")
    need(moved.returncode == 0, moved.stderr)
    time.sleep(2)
    answer = ask(listener, "SELECT 1")
    assert not failed(answer), f"the idle listener was ended by a switchover: {answer}"
    cluster.setup("NOTIFY work, 'after'")
    assert within(30, lambda: ask(listener, "SELECT 1") and heard == ["after"]), f"the listener heard {heard}"


case(steps)
