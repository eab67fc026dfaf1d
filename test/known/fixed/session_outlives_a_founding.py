"""A session ends with its cluster, though its proxy's worker dies before it hears that the cluster was founded again.

Steps: a session is idle. All agents stop, and the worker is killed. The cluster is founded again on one node, and the proxy is reloaded with its credential.
Expected: the session ends and is told why, and a new one is served.
Before: the next worker knew only the new cluster, and served the session from it.
"""

import shutil
import signal
import subprocess
from pathlib import Path

from lib import HOLDFAST, ask, case, failed, family, give_credential, need, send_signal, wait_for


def start(db, kind, name):
    process = subprocess.Popen([HOLDFAST, kind, "--config", db.dir / "conf" / f"{name}.toml"], stderr=subprocess.DEVNULL)
    db.cleanup.callback(stop, process)
    return process


def stop(*processes):
    for process in processes:
        process.send_signal(signal.SIGINT)
    for process in processes:
        process.wait()


def workers(proxy):
    return [pid for pid in family(proxy.pid) if b"HOLDFAST_WORKER=" in Path(f"/proc/{pid}/environ").read_bytes()]


def steps(db):
    db.stop()
    agents, proxy = [start(db, "agent", name) for name in db.nodes], start(db, "proxy", "proxy1")
    need(not db.writes_within(40, "CREATE TABLE t (n int)"), "the cluster does not serve")
    app, survivor = db.connect(), db.primary()
    need(ask(app, "SELECT count(*) FROM t") == 0, "the session is not served")
    stop(*agents)
    send_signal(signal.SIGKILL, workers(proxy))

    (db.dir / survivor / "agent.json").unlink()
    shutil.rmtree(db.dir / survivor / "etcd")
    for name in {survivor, "db1", "proxy1"}:
        config = db.dir / "conf" / f"{name}.toml"
        head, *nodes = config.read_text().split("[[node]]")
        config.write_text("[[node]]".join([head, *[node for node in nodes if f"name = '{survivor}'" in node]]))
    start(db, "agent", survivor)
    config = db.dir / "conf" / f"{survivor}.toml"
    wait_for(lambda: subprocess.run([HOLDFAST, "status", "--config", config], capture_output=True).returncode == 0, "the new cluster did not open")
    give_credential(config)
    proxy.send_signal(signal.SIGHUP)
    need(not db.writes_within(40, "INSERT INTO t VALUES (1)"), "the new cluster does not serve")
    answer = ask(app, "SELECT count(*) FROM t")
    assert failed(answer) and "founded again" in answer, f"a session of the former cluster got: {answer}"


case(steps)
