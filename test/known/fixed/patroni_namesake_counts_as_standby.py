"""Under Patroni, no commit is acknowledged that no other member has (P1).

Steps: the WAL sender of the asynchronous standby stalls. The synchronous standby loses its power,
and a clone of it that is no member streams with its name and slot before Patroni notices. A client of a proxy writes. With CONTROL=1 there is no clone.
Expected: the write waits or fails.
Before the fix: it was acknowledged.
Cause: a sender was known only by its name and slot, as it is to Patroni.
Versions: 15 and 18
"""

import os
import signal
import subprocess

from lib import HOLDFAST, SPARE_PORT, Patroni, ask, background, case, failed, give_credential, need_patroni, send_signal, value, wait_for, within

LOGIN = {"port": SPARE_PORT, "user": "postgres", "password": "secret", "dbname": "postgres"}


def steps(db):
    cluster, config = Patroni(db), db.root / "proxy.toml"
    config.write_text((db.root / "db1.toml").read_text().replace("[proxy]\n", f"[proxy]\nhttp = ''\nlisten = '127.0.0.1:{SPARE_PORT}'\n"))
    give_credential(config)
    cluster.run("proxy", [HOLDFAST, "proxy", "--config", config])
    wait_for(lambda: not failed(db.once("CREATE TABLE IF NOT EXISTS t ()", **LOGIN)), "the proxy does not serve")
    client, (primary,) = db.connect(**LOGIN), cluster.having("primary")
    server = cluster.connect(primary)
    patroni = cluster.hold(primary)
    member = value(server, "SELECT application_name FROM pg_stat_replication WHERE sync_state = 'sync'")
    others = value(server, "SELECT array_agg(pid) FROM pg_stat_replication WHERE sync_state <> 'sync'")
    db.cleanup.callback(send_signal, signal.SIGCONT, others)
    db.freeze(others)
    cluster.power_off(member)
    slot = f"FROM pg_replication_slots WHERE slot_name = '{member}'"
    wait_for(lambda: value(server, f"SELECT NOT active {slot}"), "the slot is in use")
    if not os.environ.get("CONTROL"):
        subprocess.run(["cp", "-a", db.shared / member, db.shared / "clone"], check=True)
        db.cleanup.callback(db.pg, "pg_ctl", "stop", "-D", "clone", "-m", "immediate", programs=db.programs, check=False)
        db.pg("pg_ctl", "start", "-D", "clone", "-l", "clone.log", "-o", f"-p {SPARE_PORT + 1}", programs=db.programs)
        wait_for(lambda: value(server, f"SELECT active {slot}"), "the clone does not stream")
    db.thaw(patroni)
    write = background(ask, client, "INSERT INTO t DEFAULT VALUES")
    assert not within(8, write.done) or failed(write.result()), "a commit was acknowledged that no other member has"


case(steps, before=need_patroni, replicas=0)
