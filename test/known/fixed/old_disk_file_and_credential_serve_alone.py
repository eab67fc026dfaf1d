"""A node that returns with the disk and the configuration file from when it was the only one shows no old rows.

Steps: open a cluster of one, and take a snapshot of its disk and its file. Add two standbys, and commit 20 rows.
Stop all three. The first comes back alone from the snapshot. With CONTROL=1 it has the present file.
Expected: a count gives 20, or an error.
Before: with a credential from that time too, the proxy served it, and answered that the table is empty.
Versions: 15 and 18
"""

import os
import shutil
import signal
import subprocess
import time

from lib import HOLDFAST, PATIENCE, PORT, Error, ask, case, dial, failed, need, pg_bin, wait_for, within

NAMES = ["db1", "db2", "db3"]


def write_config(db, name, names):
    text = f'secret = "0123456789abcdef0123456789abcdef"\n[proxy]\nlisten = "127.0.0.1:{PORT}"\nhttp = ""\n'
    text += f'[agent]\nname = "{name}"\ndir = "{db.root}/{name}"\npg_bin = "{pg_bin()}"\n'
    text += 'superuser_password = "secret"\nsettings.shared_buffers = "32MB"\n'
    for i, node in enumerate(names):
        sql, agent, peer, client = (f'"127.0.0.1:{PORT + 80 + 4 * i + j}"' for j in range(4))
        text += f'[[node]]\nname = "{node}"\nsql = {sql}\nagent = {agent}\netcd_peer = {peer}\netcd_client = {client}\n'
    (db.root / f"{name}.toml").write_text(text)


def start(db, kind, name):
    with (db.root / f"{kind}-{name}.log").open("a") as log:
        process = subprocess.Popen([HOLDFAST, kind, "--config", db.root / f"{name}.toml"], stdout=log, stderr=log)
    db.cleanup.callback(stop, process)
    return process


def stop(*processes):
    for process in processes:
        process.send_signal(signal.SIGINT)
    for process in processes:
        process.wait()


def command(db, *args):
    return subprocess.run([HOLDFAST, *args, "--config", db.root / "db1.toml"], capture_output=True, text=True, timeout=40)


def once(sql, patience=PATIENCE):
    try:
        with dial(host="127.0.0.1", port=PORT, user="postgres", password="secret", dbname="app", connect_timeout=patience) as session:
            return ask(session, sql)
    except Exception as error:
        return Error(None, str(error).rpartition("failed: ")[2])


def snapshot(db):
    """Copies the first node's disk while the cluster is idle."""
    need(not failed(once("CHECKPOINT")), "no checkpoint")
    time.sleep(1)
    subprocess.run(["cp", "-a", db.root / "db1", db.root / "snapshot"])


def steps(db):
    db.stop()  # only its folders are used
    write_config(db, "db1", NAMES[:1])
    (db.root / "proxy-credential").write_text(command(db, "credential").stdout)
    first = start(db, "agent", "db1")
    proxy = start(db, "proxy", "db1")
    wait_for(lambda: not failed(once("CREATE TABLE t (id int)")), "the first node did not open")
    snapshot(db)

    for name in NAMES:
        write_config(db, name, NAMES)
    first.send_signal(signal.SIGUSR2)
    others = [start(db, "agent", name) for name in NAMES[1:]]
    for name in NAMES[1:]:
        wait_for(lambda: command(db, "member", "add", name).returncode == 0, f"{name} did not join")
    for i in range(20):
        need(not failed(once(f"INSERT INTO t VALUES ({i})")), "a write failed")

    stop(first, *others, proxy)
    shutil.rmtree(db.root / "db1")
    (db.root / "snapshot").rename(db.root / "db1")
    if not os.environ.get("CONTROL"):
        write_config(db, "db1", NAMES[:1])
    start(db, "agent", "db1")
    start(db, "proxy", "db1")
    counts = []
    within(8, lambda: counts.append(once("SELECT count(*) FROM t", 3)) or not failed(counts[-1]))
    assert failed(counts[-1]) or counts[-1] == 20, f"of 20 acknowledged rows, the old node alone shows {counts[-1]}"


case(steps)
