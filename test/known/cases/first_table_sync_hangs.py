"""Under Patroni, a subscription's table catches up after a failover that falls at the end of its first copy.

Steps: subscribe through a relay that stalls the cluster's replication when it sees the table's slot being dropped on the publisher.
Kill the primary, and publish row 2 before another is promoted. The relay is slow to pass on a request for a slot's copy.
Expected: rows 1 and 2 arrive.
Today: the new primary's apply worker passes over row 2 and confirms it before the agent can replace the slot, so the table gets no more rows.
With CONTROL=1 row 2 is published once the table has caught up.
"""

import json
import os
import signal
import socket
import subprocess
import threading
import time
import urllib.request

from lib import HOLDFAST, OWNER, PORT, SPARE_PORT, Error, ask, background, case, dial, need, need_program, send_signal, value, within

NAMES = ["db1", "db2", "db3"]
TABLE = "CREATE TABLE t (n int PRIMARY KEY)"
SLOTS = "SELECT count(*) FROM pg_replication_slots"


class Patroni:
    """Three members in strict synchronous mode, set up as docs/patroni.md says, with their agents."""

    def __init__(self, db):
        db.stop()  # only its folders are used
        self.db, self.members, self.agents, etcd = db, {}, {}, f"http://127.0.0.1:{PORT + 10}"
        self.run("etcd", ["etcd", "--data-dir", db.root / "etcd", "--listen-client-urls", etcd, "--advertise-client-urls", etcd,
                          "--listen-peer-urls", f"http://127.0.0.1:{PORT + 11}"])
        parameters = {"wal_keep_size": "1GB", "unix_socket_directories": "", "shared_buffers": "32MB"}
        dynamic = {"ttl": 20, "loop_wait": 1, "retry_timeout": 3, "primary_start_timeout": 0, "synchronous_mode": True,
                   "synchronous_mode_strict": True, "postgresql": {"use_pg_rewind": True, "parameters": parameters}}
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


def relay(listener, look):
    def pump(source, target):
        with source:
            while data := source.recv(65536):
                look(data)
                target.sendall(data)
            target.shutdown(socket.SHUT_RDWR)

    while True:
        near, far = listener.accept()[0], socket.create_connection(("127.0.0.1", SPARE_PORT))
        background(pump, near, far)
        background(pump, far, near)


def steps(db):
    cluster, stalled, control = Patroni(db), threading.Event(), os.environ.get("CONTROL")
    primary, = cluster.having("primary")
    session = cluster.connect(primary)
    senders = value(session, "SELECT array_agg(pid) FROM pg_stat_replication")

    def look(data):
        if b"DROP_REPLICATION_SLOT" in data and not stalled.is_set() and ask(publisher, SLOTS) == 2:
            db.cleanup.callback(send_signal, signal.SIGCONT, senders)
            db.freeze(senders)
            stalled.set()
        if b"pg_copy_logical_replication_slot" in data:
            time.sleep(1)

    def answer(sql):
        return [cluster.once(sql, name) for name in cluster.having("primary")]

    db.pg("initdb", "-U", "postgres", "--no-sync", "publisher")
    with db.plain_server(db.shared / "publisher", "wal_level = logical", "autovacuum = off") as login, dial(**login) as publisher:
        publisher.execute(f"{TABLE}; INSERT INTO t VALUES (1); CREATE PUBLICATION feed FOR TABLE t")
        background(relay, socket.create_server(("127.0.0.1", SPARE_PORT + 1)), look)
        session.execute(TABLE)
        session.execute(f"CREATE SUBSCRIPTION feed CONNECTION 'host=127.0.0.1 port={SPARE_PORT + 1} user=postgres' PUBLICATION feed WITH (synchronous_commit = on)")
        need(stalled.wait(15), "the first copy did not end")
        need(within(2, lambda: ask(publisher, SLOTS) == 1), "the slot was not dropped")
        send_signal(signal.SIGKILL, senders)  # which makes the server end its other processes
        db.pg("pg_ctl", "stop", "-D", primary, "-m", "immediate", programs=db.programs, check=False)
        if control:
            within(30, lambda: answer("SELECT srsubstate <> 'f' FROM pg_subscription_rel") == [True])
        publisher.execute("INSERT INTO t VALUES (2)")
        need(within(40, lambda: set(cluster.having("primary")) - {primary}), "Patroni promoted nobody")
        arrived = within(15, lambda: answer("SELECT count(*) FROM t") == [2])
        assert arrived, f"after 15 s the table has {answer('SELECT count(*) FROM t')} of 2 rows"


case(steps, before=programs, programs="PG_BIN_OLD")
