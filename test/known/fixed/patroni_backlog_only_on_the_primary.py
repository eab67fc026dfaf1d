"""Under Patroni the archive gets no hole, also if every standby was copied anew while it was down, and the primary is lost.

Steps: the archive is down while some log is written. Both standbys are copied anew, as by `patronictl reinit`.
Cut the primary's power, and open the archive.
Expected: the new primary archives each segment of that time, with the same content.
Before: only the lost primary had them.
"""

from lib import ARCHIVE, MEMBERS, PATIENCE, Patroni, case, need, need_patroni, value, wait_for, within

SWITCH = "SELECT pg_walfile_name(pg_switch_wal() - 1) FROM pg_logical_emit_message(true, 'case', '')"


def steps(db):
    down = db.shared / "down"
    cluster = Patroni(db, parameters={"archive_mode": "on", "archive_command": f"test ! -e {down} && ({ARCHIVE.format(shared=db.shared)})"})
    old, = cluster.having("primary")
    standbys, session = sorted(set(MEMBERS) - {old}), cluster.connect(old)
    wait_for((db.shared / value(session, SWITCH)).exists, "the archive takes nothing")
    down.touch()
    backlog = {name: (db.shared / old / "pg_wal" / name).read_bytes() for name in [value(session, SWITCH) for _ in range(5)]}
    for name in standbys:
        born = cluster.once("SELECT pg_postmaster_start_time()::text", name)
        need(cluster.rest(name, "reinitialize", {"force": True}), "Patroni refused to copy the standby")
        wait_for(lambda: cluster.once(f"SELECT pg_postmaster_start_time() > '{born}'", name) is True, "the standby was not copied")
        wait_for(lambda: cluster.could_fail_over(old), "the standby does not stream")
    within(PATIENCE, lambda: all((db.shared / name / "pg_wal" / "holdfast_backlog" / max(backlog)).exists() for name in standbys))
    cluster.hold(old)
    cluster.power_off(old)
    cluster.agents[old].kill()
    down.unlink()
    wait_for(lambda: set(cluster.having("primary")) - {old}, "there was no failover")
    for name, content in backlog.items():
        assert within(PATIENCE, (db.shared / name).exists), f"the archive lacks {name}"
        assert within(PATIENCE, lambda: (db.shared / name).read_bytes() == content), f"the archive's {name} differs"


case(steps, before=need_patroni, replicas=0)
