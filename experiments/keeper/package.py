#!/usr/bin/python3
"""Checks a built package, and treats its proxy as systemd would. It installs nothing, and runs no systemd.

usage: package.py PACKAGE.deb PORT
"""
import json, os, shutil, signal, socket, subprocess, sys, tempfile, time

import psycopg2


def until(what, condition):
    deadline = time.time() + 60
    while not (result := condition()):
        assert time.time() < deadline, what
        time.sleep(0.05)
    print("ok:", what)
    return result


def members(session):
    """Stands for the unit's cgroup."""
    listing = subprocess.run(["ps", "-o", "pid=,stat=", "-s", str(session)], capture_output=True, text=True).stdout
    return [int(pid) for pid, state in map(str.split, listing.splitlines()) if state[0] != "Z"]


def check(root, binary, port):
    info = json.load(open(f"{root}/c/cluster.json"))["proxies"][0]
    config = shutil.copy(info["config"], os.path.join(os.path.dirname(info["config"]), "unit.toml"))
    text = open(config).read()
    dsn = psycopg2.extensions.parse_dsn(info["dsn"])
    for old, new in ("proxy1", "unit"), (":" + dsn["port"], f":{port + 200}"), (info["http"][info["http"].rindex(":"):], f":{port + 201}"):
        text = text.replace(old, new)
    open(config, "w").write(text)
    notices = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
    notices.bind(f"{root}/notify")
    notices.settimeout(30)
    command = [binary, "proxy", "--config", config]
    subprocess.run(command + ["--dry-run"], check=True)
    first = subprocess.Popen(["setpriv", "--no-new-privs"] + command, env={"NOTIFY_SOCKET": f"{root}/notify"}, start_new_session=True, stderr=open(f"{root}/log", "w"))

    def logged(text, times=1):
        until(text, lambda: open(f"{root}/log").read().count(text) >= times)

    try:
        logged("proxy listening")
        conn = psycopg2.connect(**dsn | {"port": port + 200})
        sql = conn.cursor().execute
        first.kill()
        first.wait()
        main = int(notices.recv(100).removeprefix(b"MAINPID="))
        until("the new main process is in the unit", lambda: main in members(first.pid))
        time.sleep(0.5)  # for it to be given the sockets
        for pid in set(members(first.pid)) - {main}:
            os.kill(pid, signal.SIGKILL)
        logged("proxy listening", 2)
        os.kill(main, signal.SIGHUP)
        logged("reloaded")
        os.kill(main, signal.SIGUSR2)
        logged("no session is left in the old process")
        until("two processes, and the same main one", lambda: len(now := members(first.pid)) == 2 and main in now)
        sql("create table loads ()")
        for pid in members(first.pid):  # KillMode=control-group
            os.kill(pid, signal.SIGTERM)
        logged("draining")
        time.sleep(2)
        conn.commit()
        print("ok: the first connection commits during the drain")
        until("the unit is empty", lambda: not members(first.pid))
    finally:
        for pid in members(first.pid):
            os.kill(pid, signal.SIGKILL)


with tempfile.TemporaryDirectory() as root:
    os.chmod(root, 0o755)
    subprocess.run(["dpkg-deb", "-x", sys.argv[1], root], check=True)
    binary = f"{root}/usr/bin/holdfast"
    for name in "proxy", "agent":
        unit = f"{root}/holdfast-{name}.service"
        open(unit, "w").write(open(f"{root}/lib/systemd/system/holdfast-{name}.service").read().replace("/usr/bin/holdfast", binary))
        verified = subprocess.run(["systemd-analyze", "verify", unit], capture_output=True, text=True)
        assert verified.returncode == 0 and "holdfast" not in verified.stderr, verified.stderr
        print("ok: systemd-analyze verify", name)
    up = subprocess.Popen([binary, "up", "--dir", f"{root}/c", "--engine", "postgres", "--proxies", "1", "--replicas", "0", "--port", sys.argv[2]], stdout=subprocess.DEVNULL)
    try:
        until("a cluster", lambda: os.path.exists(f"{root}/c/cluster.json"))
        check(root, binary, int(sys.argv[2]))
    finally:
        up.terminate()
        up.wait()
