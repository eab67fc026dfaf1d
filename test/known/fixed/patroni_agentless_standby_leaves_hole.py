"""Under Patroni the archive gets no hole, also if the standbys' agents were down while it fell behind.

Steps: close the archive, and kill the standbys' agents. Log more than wal_keep_size, with checkpoints. Start those agents,
cut the primary's power, and open the archive. With CONTROL=1 the agents keep running.
Expected: the new primary archives the first segment of that time.
Before: no standby had kept it.
"""

import os

from lib import ARCHIVE, PATIENCE, Patroni, case, need_patroni, value, wait_for, within

STAND_IN = "SELECT count(*) FROM pg_replication_slots WHERE slot_name = 'holdfast_archive_by_primary'"
SWITCH = "SELECT pg_walfile_name(pg_switch_wal() - 1) FROM pg_logical_emit_message(true, 'case', '')"


def steps(db):
    closed = db.shared / "closed"
    cluster = Patroni(db, parameters={
        "wal_keep_size": "16MB", "archive_mode": "on", "archive_command": f"test ! -e {closed} && ({ARCHIVE.format(shared=db.shared)})"})
    (primary,), standbys = cluster.having("primary"), cluster.having("replica")
    session, away = cluster.connect(primary), [] if os.environ.get("CONTROL") else standbys
    wait_for((db.shared / value(session, SWITCH)).exists, "the archive takes nothing")
    closed.touch()
    for name in away:
        cluster.agents[name].kill()
        cluster.agents[name].wait()
    # The small wal_keep_size would not last the second in which the primary's agent notices.
    within(PATIENCE, lambda: all(cluster.once(STAND_IN, name) == 1 for name in away))
    first, *_, last = [value(session, SWITCH) for _ in range(40)]

    def removed():
        for name in primary, *standbys:
            cluster.once("CHECKPOINT", name)
        return not any((db.shared / name / "pg_wal" / first).exists() for name in away)

    within(10, removed)
    for name in away:
        cluster.start_agent(name)
    wait_for(lambda: all(cluster.once(STAND_IN, name) == 0 for name in away), "the primary's agent has not heard from them")
    cluster.hold(primary)
    cluster.power_off(primary)
    cluster.agents[primary].kill()
    closed.unlink()
    wait_for((db.shared / last).exists, "no new primary archived the backlog")
    assert within(PATIENCE, (db.shared / first).exists), f"the archive has {last}, and lacks {first}"


case(steps, before=need_patroni, programs="PG_BIN_OLD", replicas=0)
