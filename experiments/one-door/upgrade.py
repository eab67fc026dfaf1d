#!/usr/bin/python3
"""usage: upgrade.py OLD NEW agents|proxies HOST [TLS_MODE [SSL]]

Upgrades a cluster under load by SIGUSR2, beginning with the agents or the proxies. The nodes' HOST is 127.0.0.1, or localhost,
which counts as remote. It fails if a client of a proxy gets an error, or if a direct session outlives the upgrade. PG_BIN and PORT are as for the cases.
With RESTART=1 the agents are stopped and started. With BACK=1 the proxies then go back to OLD, and forward again.
"""

import os
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[2] / "test/known/cases"))
from lib import PORT, ask, background, dial, failed, pg_bin, psycopg, within  # noqa: E402

old, new, first, host, mode, ssl = (sys.argv[1:] + ["auto", "on"][len(sys.argv) - 5:])[:6]
root = Path(tempfile.mkdtemp(prefix="holdfast-"))
root.chmod(0o755)
binary, members, errors, done, enough = root / "holdfast", {}, [], [], threading.Event()
NODES = "".join(f'[[node]]\nname = "db{n}"\nsql = "{host}:{PORT + 10 * n}"\nagent = "{host}:{PORT + 10 * n + 1}"\n'
                f'etcd_peer = "127.0.0.1:{PORT + 10 * n + 2}"\netcd_client = "127.0.0.1:{PORT + 10 * n + 3}"\n' for n in (1, 2, 3))


def start(name, command, text):
    (root / f"{name}.toml").write_text(f"backends = 40\n{text}\n{NODES}")
    members[name] = subprocess.Popen([binary, command, "--config", root / f"{name}.toml"], stderr=(root / f"{name}.log").open("w"))


def tool(*args, build=binary):
    return subprocess.run([build, *args, "--config", root / "db1.toml"], capture_output=True, text=True)


def connect(port, user="postgres"):
    return dial(host="127.0.0.1", port=port, user=user, password="secret", dbname="app")


def admits(port, user="u0"):
    try:
        return not connect(port, user).close()
    except psycopg.OperationalError:
        return False


def work(proxy, user, setup, statements, reconnect):
    try:
        while not enough.is_set():
            with connect(PORT + proxy, user) as session:
                session.execute(setup)
                while not enough.is_set():
                    for sql in statements:
                        session.execute(sql)
                    done.append(1)
                    time.sleep(0.01)
                    if reconnect:
                        break
    except psycopg.Error as error:
        errors.append(f"{setup}: {error.sqlstate} {error}")


def upgrade(kind):
    for name, process in members.items():
        if name.startswith(kind):
            if kind == "db" and os.environ.get("RESTART"):
                process.terminate()
                process.wait()
                members[name] = subprocess.Popen(process.args, stderr=(root / f"{name}.log").open("a"))
                assert within(60, lambda: tool("status").stdout.count(" standby ") >= 2), tool("status")
            else:
                process.send_signal(signal.SIGUSR2)
            time.sleep(2)
    time.sleep(6)


try:
    shutil.copy(old, binary)
    for n in 1, 2, 3:
        start(f"db{n}", "agent", f'secret = "{"0123456789abcdef" * 2}"\n[agent]\nname = "db{n}"\ndir = "{root}/db{n}"\npg_bin = "{pg_bin()}"\n'
              f'superuser_password = "secret"\n[agent.settings]\nshared_buffers = "32MB"\n' + ('ssl = "off"' if ssl == "off" else ""))
    assert within(60, lambda: tool("status").stdout.count("standby") >= 2), tool("status")
    (root / "proxy-credential").write_text(tool("credential").stdout)
    for n in 0, 1:
        start(f"proxy{n}", "proxy", f'[proxy]\nname = "proxy{n}"\nlisten = "127.0.0.1:{PORT + n}"\nhttp = ""\nbackend_tls.mode = "{mode}"')
    assert within(60, lambda: admits(PORT, "postgres") and admits(PORT + 1, "postgres")), "the proxies admit nobody"
    with connect(PORT) as owner:
        owner.execute("CREATE TABLE t (n int); GRANT ALL ON t TO PUBLIC;" + "".join(f"CREATE USER u{n} PASSWORD 'secret';" for n in range(6)))
    assert within(60, lambda: all(admits(PORT + 10 * n) for n in (1, 2, 3))), "a standby lacks the users"
    direct = [connect(PORT + 10 * n, "u0") for n in (1, 2, 3)]
    loads = [("SELECT", ["BEGIN", "INSERT INTO t VALUES (1)", "SELECT pg_sleep(0.02)", "COMMIT"], False), ("SELECT", ["SELECT n FROM t LIMIT 1"], True),
             ("SELECT pg_advisory_lock_shared(1)", ["INSERT INTO t VALUES (2)"], False), ("CREATE TEMP TABLE kept (n int)", ["INSERT INTO kept VALUES (1)"], False),
             ("LISTEN news", ["SELECT 1"], False), ("CREATE TEMP TABLE used (n int)", ["SELECT pg_sleep(0.1)"], True)]
    if os.environ.get("RESTART") or os.environ.get("BACK"):  # pinned sessions survive no switchover, and keep an old process
        loads = loads[:2]
    clients = [background(work, proxy, f"u{n}", *load) for proxy in (0, 1) for n, load in enumerate(loads)]
    assert within(60, lambda: len(done) >= 200 or errors) and not errors, errors
    listed = [line for line in tool("check", build=new).stdout.splitlines() if "direct" in line]
    assert len(listed) == 3 and all("shut out: 1 of" in line for line in listed), listed
    os.rename(shutil.copy(new, root / "next"), binary)
    for kind in ["db", "proxy"] if first == "agents" else ["proxy", "db"]:
        upgrade(kind)
    if os.environ.get("BACK"):
        assert within(20, lambda: not admits(PORT + 10)), "the servers still admit anybody"
        for build in old, new:
            os.rename(shutil.copy(build, root / "next"), binary)
            upgrade("proxy")
    by_address = mode == "disable" and host != "127.0.0.1"  # which here is the direct clients' too
    held = [admits(PORT + 10 * n) for n in (1, 2, 3)]
    enough.set()
    for client in clients:
        client.result()
    time.sleep(8)  # an old process lasts as long as its pinned sessions
    admitted, alive = [admits(PORT + 10 * n) for n in (1, 2, 3)], [not failed(ask(session, "SELECT 1")) for session in direct]
    print(*sys.argv[3:], f": {len(done)} rounds, errors {errors}, direct logins {held} and later {admitted}, old sessions {alive}")
    assert not errors and admitted == alive == [by_address] * 3 and admits(PORT) and admits(PORT + 1)
finally:
    enough.set()
    for process in reversed(members.values()):
        process.send_signal(signal.SIGINT)
        process.wait()
shutil.rmtree(root)
