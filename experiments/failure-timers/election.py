#!/usr/bin/env python3
"""Times an election's steps from the agents' logs, in ms after the fault, while pgbench writes through a proxy.

election.py HOLDFAST crash|freeze [TIMES [RATE [PORT [STANDBYS]]]]     With VERBOSE=1 it prints the logs too.
"""

import datetime
import json
import os
import re
import signal
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

holdfast, fault = sys.argv[1:3]
times, rate, port, standbys = sys.argv[3:] + ["7", "500", "6432", "2"][len(sys.argv) - 3 :]
STEPS = {
    "detected": "looking for a new primary",
    "claimed": "claimed epoch",
    "detached": "engine: detach",
    "fetching": "fetching the log",
    "elected": " wins epoch",
    "released": "engine: stop",
    "promoted": "engine: promote",
    "open": "opened epoch",
}


def status(*args):
    return subprocess.run([holdfast, "status", "--dir", cluster, *args], capture_output=True, text=True).stdout


def healed():
    while True:
        s = json.loads(status("--json") or "{}")
        if s.get("successor") and sum(n["role"] == "standby" for n in s["nodes"]) == int(standbys):
            return next(n for n in json.loads((cluster / "cluster.json").read_text())["nodes"] if n["name"] == s["primary"])
        time.sleep(0.2)


def logged(since):
    for path in cluster.glob("logs/db*.log"):
        for stamp, text in re.findall(r"^time=(\S+) level=\w+ msg=(.*)", path.read_text(), re.M):
            if (at := datetime.datetime.fromisoformat(stamp).timestamp() - since) > 0:
                yield round(at * 1000), path.stem, text


def send(pids, number):
    for pid in pids:
        try:
            os.kill(pid, number)
        except ProcessLookupError:
            pass


def strike(node):
    postmaster = int(Path(node["data_dir"], "postmaster.pid").read_text().split()[0])
    pids = [postmaster, *map(int, Path(f"/proc/{postmaster}/task/{postmaster}/children").read_text().split())]
    began = time.time()
    if fault == "freeze":
        send([node["agent_pid"], *pids], signal.SIGSTOP)
    else:
        send(pids, signal.SIGKILL)
    time.sleep(1.5)
    lines = sorted(logged(began))
    if fault == "freeze":
        send([node["agent_pid"], *pids], signal.SIGCONT)
    row = {step: next((at for at, _, text in lines if words in text), None) for step, words in STEPS.items()}
    for at, name, text in lines if os.environ.get("VERBOSE") else []:
        if at <= (row["open"] or 1500):
            print(at, name, text[:110])
    print(*row.values(), flush=True)
    return row


with tempfile.TemporaryDirectory() as folder:
    os.chmod(folder, 0o755)
    cluster, base = Path(folder, "c"), Path(folder, "base.toml")
    base.write_text('[log]\nlevel = "debug"\n[agent]\nfailure_timeout = "300ms"\n')
    options = ["--engine", "postgres", "--pg-bin", os.environ.get("PG_BIN", ""), "--proxies", "1", "--replicas", standbys, "--port", port]
    quiet = dict(stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    children = [subprocess.Popen([holdfast, "up", "--dir", cluster, "--config", base, *options], **quiet)]
    try:
        while not (cluster / "cluster.json").exists():
            assert children[0].poll() is None, "the cluster did not start"
            time.sleep(0.2)
        dsn = status("--dsn").split()[0]
        subprocess.run(["pgbench", "-qi", dsn], check=True, **quiet)
        children.append(subprocess.Popen(["pgbench", "-nN", "-Mprepared", "-c64", "-R", rate, "-T900", "--max-tries=10", dsn], **quiet))
        rows = []
        for _ in range(int(times)):
            healed()
            time.sleep(2)
            rows.append(strike(healed()))
        print(*(f"{step} {statistics.median(at)}" for step in STEPS if (at := [r[step] for r in rows if r[step] is not None])), sep=", ")
    finally:
        for child in reversed(children):
            child.terminate()
            child.wait()
