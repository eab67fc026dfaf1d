"""Under Patroni, a new primary archives the backlog, or `holdfast check` names the file that is gone (patroni.md).

Steps: the archive is down while some log is written, and two segments of it vanish from every server. A standby is copied anew, as by `patronictl reinit`,
and Patroni switches over to it. The archive works again. Restart the new primary's agent, as an upgrade does. Run `holdfast check`.
One of the two turns up on the third server.
Expected: that one is archived, and check names the other until a base backup has been taken.
Before the fix: check warned of the hole, and after the restart said nothing of it.
"""

import subprocess
import time

from lib import ARCHIVE, HOLDFAST, MEMBERS, OWNER, PATIENCE, Patroni, case, need, need_patroni, wait_for, within


def steps(db):
    command = f"test ! -e {db.shared}/down && ( {ARCHIVE.format(shared=db.shared)} )"
    cluster = Patroni(db, synchronous_node_count=2, parameters={"archive_mode": "on", "archive_command": command})
    old, = cluster.having("primary")
    new, third = sorted(set(MEMBERS) - {old})

    def check():
        return subprocess.run([HOLDFAST, "check", "--config", db.root / f"{new}.toml"], capture_output=True, text=True).stdout

    def serves(times):
        return (db.root / f"agent-{new}.log").read_text().count("epoch opened") >= times

    def write(name):
        cluster.connect(name).execute("CREATE ROLE r" + str(time.time_ns()))
        return cluster.once("SELECT pg_walfile_name(pg_switch_wal())", name)

    (db.shared / "down").touch()
    _, _, found, gone, _ = [write(old) for _ in range(5)]
    content = (db.shared / old / "pg_wal" / found).read_bytes()
    cluster.connect(old).execute("CHECKPOINT")  # so that no restart needs them
    checkpoint = cluster.once("SELECT checkpoint_lsn::text FROM pg_control_checkpoint()", old)
    for name in new, third:
        wait_for(lambda: cluster.once(f"SELECT pg_last_wal_replay_lsn() > '{checkpoint}'", name) is True, "a standby lags")
        cluster.connect(name).execute("CHECKPOINT")
    for name in MEMBERS:
        for path in [path for segment in (found, gone) for path in (db.shared / name / "pg_wal").rglob(segment)]:
            path.unlink()
    born = cluster.once("SELECT pg_postmaster_start_time()::text", new)
    need(cluster.rest(new, "reinitialize", {"force": True}), "Patroni refused to copy the standby")
    wait_for(lambda: cluster.once(f"SELECT pg_postmaster_start_time() > '{born}'", new) is True, "the standby was not copied")
    wait_for(lambda: len(cluster.having("sync")) == 2, "a standby is not synchronous")
    time.sleep(3)
    wait_for(lambda: cluster.having("primary") == [new] or cluster.rest(old, "switchover", {"leader": old, "candidate": new}), "there was no switchover")
    wait_for(lambda: serves(1) and cluster.could_fail_over(new), "the new primary does not serve")
    (db.shared / "down").unlink()
    wait_for((db.shared / write(new)).exists, "the new primary does not archive")
    wait_for(lambda: "base backup" in check(), "check does not name the hole")
    cluster.agents[new].terminate()
    cluster.agents[new].wait()
    cluster.start_agent(new)
    wait_for(lambda: serves(2), "the agent did not come back")
    assert within(30, lambda: "base backup" in check(), 0.5), "check no longer names the hole"
    aside = db.shared / third / "pg_wal" / "holdfast_backlog"
    subprocess.run(["mkdir", "-p", aside], user=OWNER, check=True)
    (aside / found).write_bytes(content)
    assert within(PATIENCE, (db.shared / found).exists), "a segment that has turned up is not archived"
    assert within(PATIENCE, lambda: f"{gone} (1 of 1 such), and this one has not found it" in check(), 0.5), "check does not name the other"
    db.pg("pg_basebackup", "-d", f"postgres://postgres:secret@{cluster.address(new, 0)}", "-D", "backup", "-c", "fast", "--no-sync")
    assert within(30, lambda: "base backup" not in check(), 0.5), "check asks for a base backup after one has been taken"


case(steps, before=need_patroni, replicas=0)
