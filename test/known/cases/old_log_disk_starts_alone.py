"""A former primary whose log's disk has lost its last second never shows what a failover has lost, whenever it returns.

Steps: the volume of a primary's log comes back as it was under 2 s before the host died. A large DELETE was waiting for the
standbys, and had pushed its pages out of the buffers. The node starts again while it cannot reach the others.
Expected (F18): the node is rebuilt or kept out, and the table has all its acknowledged rows.
Today: it follows with no rewind, and after a switchover to it most rows are gone for every client.
Cause: only a stopped server's pages are held against the fork (notePages in internal/agent/postgres/oldlog.go), and with no primary in sight it is started.
With CONTROL=1 it reaches the others at once, and is rebuilt.
"""

import contextlib
import os
import shutil
import signal
import subprocess
import time
from pathlib import Path

import lib
from lib import case, need, send_signal, value, within


class Hosts(lib.Cluster):
    """A cluster whose nodes stay off until the case starts them again."""

    def __init__(self, **options):
        super().__init__(**options)
        self.flags.append("--no-restart")
        self.agents = []

    def everything(self, node):
        """Returns the ids of the node's agent, of its tools and of its server's processes."""
        home, agent, pids = f"{self.dir / node}/", self.nodes[node]["agent_pid"], []
        for process in Path("/proc").glob("[0-9]*"):
            with contextlib.suppress(OSError):
                if os.readlink(process / "fd/0").startswith(home):
                    pids.append(int(process.name))
        return [agent] * bool(agent) + pids

    def power_off(self, *nodes):
        for number in signal.SIGSTOP, signal.SIGSTOP, signal.SIGKILL:
            pids = [pid for node in nodes for pid in self.everything(node)]
            send_signal(number, pids)
        self.frozen = [pid for pid in self.frozen if pid not in pids]
        for node in nodes:
            self.nodes[node]["agent_pid"] = None
            need(within(10, lambda: not self.everything(node)), f"{node} did not stop")
            with contextlib.suppress(OSError, IndexError, ValueError):  # a real host's shared memory would go too
                lines = Path(self.nodes[node]["data_dir"], "postmaster.pid").read_text().split("\n")
                if int(lines[0]) in pids:
                    subprocess.run(["ipcrm", "-m", lines[6].split()[1]], capture_output=True)
        time.sleep(0.2)

    def power_on(self, node, *prefix):
        with (self.dir / "logs" / f"{node}.log").open("a") as log:
            command = [*prefix, lib.HOLDFAST, "agent", "--config", self.dir / "conf" / f"{node}.toml"]
            self.agents.append(subprocess.Popen(command, stdout=log, stderr=log))
        self.nodes[node]["agent_pid"] = self.agents[-1].pid

    def stop(self):
        send_signal(signal.SIGCONT, self.frozen)
        for agent in self.agents:
            agent.send_signal(signal.SIGINT)
        super().stop()
        for agent in self.agents:
            agent.wait()


lib.Cluster = Hosts


ROWS = 60000


def steps(db):
    db.setup(f"CREATE TABLE t AS SELECT n, repeat('x', 200) FROM generate_series(1, {ROWS}) n", "CREATE TABLE other (n int)", "VACUUM FREEZE ANALYZE t", "CHECKPOINT")
    old, snapshot = db.primary(), db.root / "snapshot"
    log = Path(db.nodes[old]["data_dir"], "pg_wal")
    time.sleep(1)
    stamp = lambda: [entry.stat().st_mtime for entry in log.glob("holdfast.stamp.*")]
    before = stamp()
    within(3, lambda: stamp() != before)  # only to make the outcome the same each time
    subprocess.run(["cp", "-a", log, snapshot], check=True)
    writer, admin = db.server(), db.server()
    db.stall_replication()
    lib.background(writer.execute, "DELETE FROM t")
    need(within(2.5, lambda: value(admin, "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND query LIKE 'DELETE%'")), "it does not wait")
    db.power_off(old)
    need(not db.writes_within(30, "INSERT INTO other VALUES (1)"), "there was no failover")
    db.setup(*["INSERT INTO other VALUES (1)"] * 20)
    need(db.once("SELECT count(*) FROM t") == ROWS, "the DELETE has survived")
    shutil.rmtree(log)
    snapshot.rename(log)
    others = [] if os.environ.get("CONTROL") else [node["agent_pid"] for name, node in db.nodes.items() if name != old]
    db.freeze(others)
    db.power_on(old)
    time.sleep(4)
    db.thaw(others)
    if not within(30, db.healthy):
        return need(not os.environ.get("CONTROL"), "the node did not come back")
    time.sleep(2)
    session = db.connect()
    reads = {value(session, "SELECT count(*) FROM t") for _ in range(50)}
    db.holdfast("switchover", "--to", old)
    rows = value(db.server(), "SELECT count(*) FROM t")
    assert reads == {ROWS} and rows == ROWS, f"of {ROWS} acknowledged rows, reads through a proxy gave {sorted(reads)}, and after a switchover the primary has {rows}"


case(steps, settings={"shared_buffers": "4MB"})
