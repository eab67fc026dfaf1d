#!/usr/bin/env python3
"""Runs loads on a fresh cluster whose nodes have cores of their own, and prints a line for each.

    rig.py HOLDFAST WAITS RATE:SECONDS[:CRASHES[:SESSIONS]]...

A rate of 0 is a closed loop. The environment gives PG_BIN, PORT, and optionally NODE_CORES, PROXIES, BACKENDS, MIX, MORE and KEEP.
"""
import collections, contextlib, json, os, shutil, signal, subprocess, sys, tempfile, time
from pathlib import Path

holdfast, waits, *loads = sys.argv[1:]
env, root = os.environ.get, Path(tempfile.mkdtemp(prefix="rig-"))
root.chmod(0o755)
mix, every = env("MIX", "app"), 4


def family(pid):
    found = [pid]
    with contextlib.suppress(OSError):
        for children in Path(f"/proc/{pid}/task").glob("*/children"):
            for child in children.read_text().split():
                found += family(int(child))
    return found


def pin(pids, cores):
    for pid in pids:
        with contextlib.suppress(OSError):
            for thread in os.listdir(f"/proc/{pid}/task"):
                os.sched_setaffinity(int(thread), cores)


def postmaster(node):
    return int(Path(node["data_dir"], "postmaster.pid").read_text().split()[0])


def healed():
    for _ in range(150):
        s = json.loads(subprocess.run([holdfast, "status", "--dir", root / "c", "--json"], capture_output=True, text=True).stdout or "{}")
        if s.get("serving") and sum(bool(n.get("readable")) for n in s["nodes"]) == len(s["nodes"]) - 1:
            return s["primary"]
        time.sleep(0.4)
    raise SystemExit("the cluster did not heal")


def quantile(values, q):
    return round(1000 * sorted(values)[int(q * (len(values) - 1))]) if values else 0


def run(rate, seconds, crashes=0, sessions=0):
    load = subprocess.Popen([holdfast, "drill", "load", "--mix", mix, *(w for p in info["proxies"] for w in ("--dsn", p["dsn"])), "--rate", str(rate),
                             "--sessions", str(sessions or (2000 if rate else 300)), "--duration", f"{seconds}s", "--start-at", "-", "--record", root / "record",
                             *env("MORE", "").split()], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, env={**os.environ, "GOGC": "400"})
    load.stdout.readline()
    start, faults = int(time.time() + 1.2), []
    print(start, file=load.stdin, flush=True)
    time.sleep(start + 3 - time.time())
    for _ in range(crashes):
        primary = healed()
        time.sleep(every)
        if time.time() < start + seconds - 2.5:
            pids = family(postmaster(nodes[primary]))
            faults.append(time.time() - start)
            for pid in pids:
                with contextlib.suppress(OSError):
                    os.kill(pid, signal.SIGKILL)
            time.sleep(2)
    (root / "report").write_text(load.communicate()[0])
    ops = [(float(a), float(b), float(c), w == "true", e) for a, b, c, w, e in map(str.split, subprocess.check_output([waits, root / "record"], text=True).splitlines())]
    between = lambda a, b: [done - due for due, done, _, _, e in ops if a <= due < b and e == "-"]
    served = [w for _, done, _, w, e in ops if seconds / 2 <= done < seconds and e == "-"]
    line = f"{rate}: {len(served) * 2 // seconds}/s w{sum(served) * 2 // seconds} stmt {quantile([o[2] for o in ops], 1)}"
    if faults:
        line += f" p99 before {[quantile(between(f - 2, f - .3), .99) for f in faults]} longest {[quantile(between(f - .2, f + 3), 1) for f in faults]}"
        line += f" gap {[round(1000 * (min(d for due, d, _, w, e in ops if w and due > f + .01) - f)) for f in faults]}"
        line += f" calm {[next((t / 4 for t in range(1, 24) if quantile(between(f + t / 4, f + t / 4 + .25), .99) < 100), 9) for f in faults]}"
    else:
        line += f" p50 {quantile(between(seconds / 2, seconds), .5)} p99 {[quantile(between(t, t + 1), .99) for t in range(min(8, seconds))]}"
    print(line, dict(collections.Counter(o[4] for o in ops if o[4] != "-")) or "", "BROKEN" * (load.returncode != 0), flush=True)
    (root / "faults").write_text(" ".join(str(int((start + f) * 1000)) for f in [0, *faults]))


(root / "base.toml").write_text('[agent.settings]\nshared_buffers = "256MB"\nmax_connections = "400"\n')
up = subprocess.Popen([holdfast, "up", "--dir", root / "c", "--engine", "postgres", "--pg-bin", env("PG_BIN"), "--port", env("PORT"), "--proxies", env("PROXIES", "3"),
                       "--backends", env("BACKENDS", "120"), "--config", root / "base.toml"], stdout=open(root / "up.log", "w"), stderr=subprocess.STDOUT)
try:
    while not (root / "c/cluster.json").exists() and up.poll() is None:
        time.sleep(0.1)
    info = json.loads((root / "c/cluster.json").read_text())
    healed()
    nodes, rest, each = {n["name"]: n for n in info["nodes"]}, sorted(os.sched_getaffinity(0)), list(map(int, env("NODE_CORES", "1,1,1").split(",")))
    pin(family(os.getpid()), rest[sum(each):])
    for i, node in enumerate(nodes.values()):
        pin(family(node["agent_pid"]) + family(postmaster(node)), rest[sum(each[:i]):sum(each[:i + 1])] or rest)
    for load in loads:
        subprocess.run([holdfast, "drill", "init", "--mix", mix, "--dsn", info["proxies"][0]["dsn"], "--trucks", "50000"], check=True, stdout=subprocess.DEVNULL)
        run(*map(int, load.split(":")))
finally:
    up.terminate()
    up.wait()
    for file in [*root.glob("c/*/*.log"), *root.glob("faults"), *root.glob("report"), root / "up.log"] if env("KEEP") else []:
        shutil.copy(file, env("KEEP"))
    shutil.rmtree(root)
