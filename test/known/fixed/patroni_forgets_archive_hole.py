"""Under Patroni, a new primary archives the backlog, or `holdfast check` names the file that is gone (patroni.md).

Steps: the archive is down while some log is written. A standby is copied anew, as by `patronictl reinit`, and Patroni switches over to it.
The archive works again. Restart the new primary's agent, as an upgrade does. Run `holdfast check`.
Expected: it names the hole until a base backup has been taken.
Before the fix: the restore ends early, though both other servers had that log. Check warned of it, and after the restart says nothing of it.
"""

import subprocess
import time

from lib import ARCHIVE, HOLDFAST, MEMBERS, Patroni, case, need, need_patroni, wait_for, within


def steps(db):
    command = f"test ! -e {db.shared}/down && ( {ARCHIVE.format(shared=db.shared)} )"
    cluster = Patroni(db, synchronous_node_count=2, parameters={"archive_mode": "on", "archive_command": command})
    old, = cluster.having("primary")
    new = min(set(MEMBERS) - {old})

    def check():
        return subprocess.run([HOLDFAST, "check", "--config", db.root / f"{new}.toml"], capture_output=True, text=True).stdout

    def serves(times):
        return (db.root / f"agent-{new}.log").read_text().count("epoch opened") >= times

    def write(name):
        cluster.connect(name).execute("CREATE ROLE r" + str(time.time_ns()))
        return cluster.once("SELECT pg_walfile_name(pg_switch_wal())", name)

    (db.shared / "down").touch()
    for _ in range(5):
        write(old)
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
    db.pg("pg_basebackup", "-d", f"postgres://postgres:secret@{cluster.address(new, 0)}", "-D", "backup", "-c", "fast", "--no-sync")
    assert within(30, lambda: "base backup" not in check(), 0.5), "check asks for a base backup after one has been taken"


case(steps, before=need_patroni, replicas=0)
