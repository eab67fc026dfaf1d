"""Under Patroni, a new primary archives the backlog that other servers have, though it was copied anew.

Steps: the archive is down while some log is written. A standby is copied anew, as by `patronictl reinit`, and Patroni switches over to it.
The archive works again. With CONTROL=1 the standby is not copied.
Expected: the archive gets the first segment of that time.
Before: it got only later ones. The new primary's agent reported the files that it lacked, and did not fetch them.
"""

import os

from lib import ARCHIVE, MEMBERS, Patroni, case, need, need_patroni, value, wait_for, within

SWITCH = "SELECT pg_walfile_name(pg_switch_wal() - 1) FROM pg_logical_emit_message(true, 'case', '')"


def steps(db):
    down = db.shared / "down"
    command = f"test ! -e {down} && ({ARCHIVE.format(shared=db.shared)})"
    cluster = Patroni(db, synchronous_node_count=2, parameters={"archive_mode": "on", "archive_command": command})
    old, = cluster.having("primary")
    new, session = min(set(MEMBERS) - {old}), cluster.connect(old)
    wait_for((db.shared / value(session, SWITCH)).exists, "the archive takes nothing")
    down.touch()
    first, *_ = [value(session, SWITCH) for _ in range(5)]
    if not os.environ.get("CONTROL"):
        born = cluster.once("SELECT pg_postmaster_start_time()::text", new)
        need(cluster.rest(new, "reinitialize", {"force": True}), "Patroni refused to copy the standby")
        wait_for(lambda: cluster.once(f"SELECT pg_postmaster_start_time() > '{born}'", new) is True, "the standby was not copied")
    wait_for(lambda: len(cluster.having("sync")) == 2, "a standby is not synchronous")
    wait_for(lambda: cluster.having("primary") == [new] or cluster.rest(old, "switchover", {"leader": old, "candidate": new}), "there was no switchover")
    wait_for(lambda: "epoch opened" in (db.root / f"agent-{new}.log").read_text(), "the new primary does not serve")
    down.unlink()
    last = value(cluster.connect(new), SWITCH)
    wait_for((db.shared / last).exists, "the new primary does not archive")
    assert within(5, (db.shared / first).exists), f"the archive has {last}, and lacks {first}"


case(steps, before=need_patroni, replicas=0)
