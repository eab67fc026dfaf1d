#!/usr/bin/env python3
"""The main job on one machine of 32 cores: a fleet under open-loop load, through crashes of the primary."""
import argparse
import collections
import glob
import json
import os
import re
import signal
import subprocess
import tempfile
import time
import urllib.request
from datetime import datetime

flags = argparse.ArgumentParser(description=__doc__)
flags.add_argument("holdfast")
flags.add_argument("pg_bin")
for name, default in dict(mix="app", sessions=40000, rate=20000, proxies=12, replicas=6, backends=400, rows=200000, port=21000,
                          warmup=5, calm=6, between=8, faults="crash crash crash crash crash", toml="", drivers="pgx-prepared").items():
    flags.add_argument("--" + name, default=default, type=type(default))
flags.add_argument("--apart", action="store_true", help="give servers, proxies and clients cores of their own")
flags.add_argument("--keep", help="a new folder for the cluster, which is kept")
o = flags.parse_args()
SHARDS = 4
cores = sorted(os.sched_getaffinity(0))
cut = [0, len(cores) * 14 // 32, len(cores) * 26 // 32, len(cores)]
server_cores, proxy_cores, client_cores = [cores[a:b] if o.apart else cores for a, b in zip(cut, cut[1:])]


def start(where, *args, **more):
    return subprocess.Popen([o.holdfast, *map(str, args)], preexec_fn=lambda: os.sched_setaffinity(0, where), text=True, **more)


def read(path):
    try:
        return open(path, errors="replace").read()
    except OSError:  # the process has ended
        return ""


def family(pid):
    return [pid] + [p for path in glob.glob(f"/proc/{pid}/task/*/children") for child in read(path).split() for p in family(int(child))]


def send(number, pids):
    for pid in pids:
        try:
            os.kill(pid, number)
        except ProcessLookupError:
            pass


def postmaster(node):
    return int(read(node["data_dir"] + "/postmaster.pid").split("\n")[0] or 0)


def primary():
    return next(n for n in info["nodes"] if postmaster(n) and not os.path.exists(n["data_dir"] + "/standby.signal"))


def ticks():
    """CPU by role and process."""
    roles, first = {"clients": [s.pid for s in shards], "proxies": [p for proxy in info["proxies"] for p in family(proxy["pid"])]}, primary()
    for node in info["nodes"]:
        role = "primary" if node is first else "standbys"
        roles.setdefault(role + " agent", []).append(node["agent_pid"])
        for pid in family(postmaster(node)):
            title = read(f"/proc/{pid}/cmdline")
            roles.setdefault(role + (" agent's SQL" if re.search(r"holdfast\w* \w+ \S+ (idle|SEL|BIND)", title) else " backends" if " app " in title else " other"), []).append(pid)
    return {(role, pid): sum(map(int, read(f"/proc/{pid}/stat").rpartition(")")[2].split()[11:13])) for role, pids in roles.items() for pid in pids}


def host_ticks():
    return list(map(int, read("/proc/stat").split()[1:9]))


def metrics():
    """The fleet's sums, with backends by their server's role and their state."""
    sums, first = collections.Counter(), primary()["name"]
    for proxy in info["proxies"]:
        page = urllib.request.urlopen("http://" + proxy["http"].removeprefix("http://").rstrip("/") + "/metrics").read().decode()
        for name, labels, n in re.findall(r"^holdfast_(\w+)(\S*) (\S+)$", page, re.M):
            if name == "server_connections":
                name = ("primary " if f'"{first}"' in labels else "replicas ") + re.search(r'state="(\w+)', labels)[1]
            sums[name + (" " + labels.split('"')[1] if name == "agent_requests_total" else "")] += float(n)
    return sums


def sleep_until(moment):
    time.sleep(max(0, moment - time.time()))


def play():
    for proxy in info["proxies"]:
        for pid in family(proxy["pid"]):
            for thread in os.listdir(f"/proc/{pid}/task"):
                os.sched_setaffinity(int(thread), proxy_cores)
    dsns = [arg for proxy in info["proxies"] for arg in ("--dsn", proxy["dsn"])]
    assert start(cores, "drill", "init", *dsns[:2], "--mix", o.mix, "--trucks", o.rows, stdout=subprocess.DEVNULL).wait() == 0
    for node in [primary(), *info["nodes"]]:  # or one that rejoins would replay the whole load
        subprocess.run([o.pg_bin + "/psql", "-Xq", node["dsn"], "-c", "checkpoint"], check=True)
    faults, began = o.faults.split(), time.time()
    for i in range(SHARDS):
        shards.append(start(client_cores, "drill", "load", *dsns, "--uneven", "--mix", o.mix, "--drivers", o.drivers, "--shard", f"{i}/{SHARDS}", "--start-at=-",
                            "--sessions", o.sessions // SHARDS, "--rate", o.rate / SHARDS, "--warmup", f"{o.warmup}s", "--duration", f"{o.calm + o.between * len(faults)}s",
                            "--json", f"{folder}/{i}.json", stdin=subprocess.PIPE, stdout=subprocess.PIPE))
    assert all(s.stdout.readline() for s in shards), "the sessions did not open"
    print(f"logins {time.time() - began:.0f} s; ", end="")
    began = time.time() + 1
    for s in shards:
        print(f"{began:.3f}", file=s.stdin, flush=True)
    sleep_until(began + o.warmup)
    counted, before, host, since = metrics(), ticks(), host_ticks(), time.time()
    sleep_until(began + o.warmup + o.calm - 1)
    spent, host = collections.Counter(), [b - a for a, b in zip(host, host_ticks())]
    for key, n in ticks().items():
        spent[key[0]] += max(0, n - before.get(key, 0)) * 1e4 / (time.time() - since) / o.rate
    print(f"idle {host[3] / sum(host):.0%}, withheld {host[7] / sum(host):.0%}; us an operation:", ", ".join(f"{role} {n:.0f}" for role, n in sorted(spent.items())))
    now, operations = metrics(), (time.time() - since) * o.rate
    print("for each:", ", ".join(f"{name.replace('_total', '')} {(n - counted[name]) / operations:.2f}" for name, n in now.items()
                                 if "_total" in name and "bytes" not in name and n - counted[name] > operations / 50))
    print(", ".join(f"{name} {n:.0f}" for name, n in now.items() if name.startswith(("primary ", "replicas ", "clients_waiting", "pinned"))))
    struck = []
    for i, fault in enumerate(faults):
        sleep_until(began + o.warmup + o.calm + o.between * i)
        node = primary()
        pids = family(postmaster(node))
        struck.append(1000 * time.time())
        if fault == "crash":
            send(signal.SIGKILL, pids)
        else:
            send(signal.SIGSTOP, [node["agent_pid"], *pids])
            time.sleep(3)
            send(signal.SIGCONT, [node["agent_pid"], *pids])
    for s in shards:
        s.communicate()
    return began, struck


def summarize(began, struck):
    start(cores, "drill", "merge", "--json", f"{folder}/all.json", *(f"{folder}/{i}.json" for i in range(SHARDS)), stdout=subprocess.DEVNULL).wait()
    r = json.load(open(f"{folder}/all.json"))
    rescues = [r["ordinary_transactions"], r["transactions_that_saw_generated_values"]]
    calm = [w for w in r["timeline"] if 1000 * (began + o.warmup) <= w["unix_ms"] < 1000 * (began + o.warmup + o.calm) - 500]
    usual = sorted(w["p99_ms"] for w in calm)[len(calm) // 2]
    print(f"{r['tps']:.0f} a second, p50 {r['p50_ms']:.1f}, p99 {r['p99_ms']:.0f}; calm p99 {usual:.0f}, at worst {max(w['p99_ms'] for w in calm):.0f}; errors {r['errors']}, "
          f"violations { {v['promise']: v['violations'] for v in r['verdicts'] if v['violations']} or 0}, dropped {r['dropped_sessions'] + r['dropped_with_their_state']}, "
          f"rescued {sum(x['rescued'] for x in rescues)} of {sum(x['interrupted'] for x in rescues)}, on replicas {r['replica_share']:.0%}")
    for at, following in zip(struck, struck[1:] + [float("inf")]):
        windows, end = [w for w in r["timeline"] if at - 500 <= w["unix_ms"] < following - 500], at
        for w in windows:
            if w["unix_ms"] < end + 1000 and w["p99_ms"] > max(2 * usual, 50):
                end = max(end, w["unix_ms"] + 100)
        print(f"longest {max(w['longest_ms'] for w in windows):.0f} ms, normal after {end - at:.0f}; ", end="")
        steps = collections.defaultdict(list)
        for stamp, line in logged:
            if at <= stamp < following:
                for step, n, unit in re.findall(r"(\w+)=([\d.]+)(ms|s|µs)\b", line):
                    steps[step if "failover is" in line else step.upper()].append(float(n) * {"s": 1000, "ms": 1, "µs": 0.001}[unit])
        print(" ".join(f"{step[:4]} {max(times):.0f}" for step, times in steps.items()))


def timelines():
    lines = [line for path in glob.glob(f"{folder}/cluster/logs/*") for line in read(path).splitlines() if re.search("the (failover is|replays are) over", line)]
    return [(1000 * datetime.fromisoformat(re.search(r"\d{4}-\S+", line)[0]).timestamp(), line) for line in lines]


with tempfile.TemporaryDirectory() as scratch:
    folder, shards = o.keep or scratch, []
    os.makedirs(folder, exist_ok=True)
    os.chmod(folder, 0o755)
    open(f"{folder}/more.toml", "w").write(f'{o.toml}\n[agent.settings]\nshared_buffers = "1GB"\nmax_wal_size = "8GB"\n')
    up = start(server_cores, "up", "--dir", f"{folder}/cluster", "--engine", "postgres", "--pg-bin", o.pg_bin, "--proxies", o.proxies, "--replicas", o.replicas,
               "--backends", o.backends, "--port", o.port, "--config", f"{folder}/more.toml", stdout=subprocess.DEVNULL)
    try:
        while not read(f"{folder}/cluster/cluster.json"):
            assert up.poll() is None, "the cluster did not start"
            time.sleep(0.2)
        time.sleep(5)
        info = json.load(open(f"{folder}/cluster/cluster.json"))
        played = play()
        logged = timelines()
        summarize(*played)
    finally:
        for process in [*shards, up]:
            process.terminate()
            process.wait()
