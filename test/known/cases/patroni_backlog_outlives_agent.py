"""Under Patroni, a failover leaves no hole in the archive, although the standbys' agents have restarted behind a long backlog.

Steps: the archive is down while the primary writes more than wal_keep_size, and every server makes a checkpoint. Restart the standbys'
agents, and let two more checkpoints pass. Switch over, lose the old primary, and bring the archive back.
Expected: the archive gets every segment.
Today: the first of the backlog are gone from the standbys. `holdfast check` says so.
Cause: Patroni drops a lasting slot that it does not know, so an agent's is temporary (internal/observe/keep.go), and a new one begins at the last restartpoint.
With CONTROL=1 the agents do not restart.
"""

import json
import os
import subprocess
import time
import urllib.request

from lib import HOLDFAST, OWNER, PORT, Error, ask, case, dial, need, need_program, value, within

NAMES = ["db1", "db2", "db3"]


class Patroni:
    """Three members in strict synchronous mode, set up as docs/patroni.md says, with their agents."""

    def __init__(self, db, parameters=None, **dynamic):
        db.stop()  # only its folders are used
        self.db, self.members, self.agents, etcd = db, {}, {}, f"http://127.0.0.1:{PORT + 10}"
        self.run("etcd", ["etcd", "--data-dir", db.root / "etcd", "--listen-client-urls", etcd, "--advertise-client-urls", etcd,
                          "--listen-peer-urls", f"http://127.0.0.1:{PORT + 11}"])
        parameters = {"wal_keep_size": "1GB", "unix_socket_directories": "", "shared_buffers": "32MB", **(parameters or {})}
        dynamic = {"ttl": 20, "loop_wait": 1, "retry_timeout": 3, "primary_start_timeout": 0, "synchronous_mode": True,
                   "synchronous_mode_strict": True, "postgresql": {"use_pg_rewind": True, "parameters": parameters}, **dynamic}
        nodes = "".join(f'[[node]]\nname = "{name}"\nsql = "{self.address(name, 0)}"\nagent = "{self.address(name, 1)}"\n'
                        f'patroni = "http://{self.address(name, 2)}"\n' for name in NAMES)
        for name in NAMES:
            sql, api = self.address(name, 0), self.address(name, 2)
            (db.root / f"{name}.yml").write_text(json.dumps({
                "scope": "case", "name": name, "etcd3": {"hosts": etcd[7:]}, "watchdog": {"mode": "off"},
                "restapi": {"listen": api, "connect_address": api}, "bootstrap": {"dcs": dynamic, "initdb": ["no-sync", {"wal-segsize": "1"}]},
                "postgresql": {
                    "listen": sql, "connect_address": sql, "data_dir": str(db.shared / name), "bin_dir": str(db.programs),
                    "pgpass": str(db.shared / f"{name}.pgpass"), "basebackup": {"checkpoint": "fast"},
                    "pg_hba": ["host all,replication all 127.0.0.1/32 scram-sha-256"],
                    "authentication": {"superuser": {"username": "postgres", "password": "secret"},
                                       "replication": {"username": "replicator", "password": "secret"}}}}))
            (db.root / f"{name}.toml").write_text(
                f'secret = "0123456789abcdef0123456789abcdef"\nbackends = 20\n[proxy]\nbackend_tls.mode = "disable"\n'
                f'[agent]\nname = "{name}"\ndir = "{db.root}/agent-{name}"\nsuperuser_password = "secret"\n{nodes}')
            self.start(name)
        need(within(45, lambda: self.having("sync") and len(self.having("replica")) == 2), "Patroni did not start")
        for name in NAMES:
            self.start_agent(name)
        need(within(20, lambda: any("epoch opened" in log.read_text() for log in db.root.glob("agent-*.log"))), "no agent serves")

    def address(self, name, offset):
        return f"127.0.0.1:{PORT + 80 + 4 * NAMES.index(name) + offset}"

    def run(self, name, command, **options):
        with (self.db.root / f"{name}.log").open("a") as log:
            process = subprocess.Popen(command, stdout=log, stderr=log, cwd=self.db.shared, **options)
        self.db.cleanup.callback(process.wait)
        self.db.cleanup.callback(process.kill)
        return process

    def start(self, name):
        self.members[name] = self.run(name, ["patroni", self.db.root / f"{name}.yml"], user=OWNER)
        self.db.cleanup.callback(self.power_off, name)

    def start_agent(self, name):
        self.agents[name] = self.run(f"agent-{name}", [HOLDFAST, "agent", "--config", self.db.root / f"{name}.toml"])

    def power_off(self, name):
        self.members[name].kill()
        self.db.pg("pg_ctl", "stop", "-D", name, "-m", "immediate", programs=self.db.programs, check=False)

    def rest(self, name, path, body=None, method=None):
        request = urllib.request.Request(f"http://{self.address(name, 2)}/{path}", body and json.dumps(body).encode(), method=method)
        try:
            with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=20):
                return True
        except OSError:
            return False

    def having(self, role):
        return [name for name in NAMES if self.rest(name, role)]

    def connect(self, name):
        port = self.address(name, 0).partition(":")[2]
        self.db.sessions.append(dial(host="127.0.0.1", port=port, user="postgres", password="secret", dbname="postgres"))
        return self.db.sessions[-1]

    def once(self, sql, name):
        try:
            with self.connect(name) as session:
                return ask(session, sql)
        except Exception as error:
            return Error(None, str(error).rpartition("failed: ")[2])


def programs():
    need_program(["patroni", "--version"], "Patroni")
    need_program(["etcd", "--version"], "etcd")


def steps(db):
    archive = db.shared / "archive"
    archive.mkdir(0o555)
    cluster = Patroni(db, {"wal_keep_size": "16MB", "archive_mode": "on", "archive_command": f"cp %p {archive}/%f"})
    primary, = cluster.having("primary")
    standbys, session = cluster.having("replica"), cluster.connect(primary)
    session.execute("CREATE TABLE t (id int)")

    def fill(count):
        names = []
        for _ in range(count):
            session.execute("INSERT INTO t VALUES (0)")
            names.append(value(session, "SELECT pg_walfile_name(pg_switch_wal())"))
        session.execute("CHECKPOINT; INSERT INTO t VALUES (0)")
        end = value(session, "SELECT pg_current_wal_flush_lsn()::text")
        for name in standbys:
            need(within(10, lambda: cluster.once(f"SELECT pg_last_wal_replay_lsn() >= '{end}'", name) is True), "a standby lags")
            cluster.once("CHECKPOINT", name)
        return names

    time.sleep(3)
    left = fill(20)
    for name in [] if os.environ.get("CONTROL") else standbys:
        cluster.agents[name].terminate()
        cluster.agents[name].wait()
        cluster.start_agent(name)
    time.sleep(3)
    left += fill(1) + fill(1)
    need(cluster.rest(primary, "switchover", {"leader": primary}), "Patroni refused the switchover")
    cluster.power_off(primary)
    archive.chmod(0o777)
    need(within(20, (archive / left[-1]).exists), "the backlog was not archived")
    within(8, (archive / left[0]).exists)
    missing = [name for name in left if not (archive / name).exists()]
    assert not missing, f"the archive lacks {len(missing)} segments, from {missing[0]}"


case(steps, before=programs, programs="PG_BIN_OLD")
