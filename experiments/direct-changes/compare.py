#!/usr/bin/env python3
"""Runs pgbench against clusters of two builds in turn, and prints speed, and the CPU time of the servers and the proxy.

usage: compare.py OLD NEW PG_BIN PORT [ROUNDS] [WORKLOAD...]
"""
import contextlib, glob, json, os, re, statistics, subprocess, sys, tempfile, time

old, new, pg, port = sys.argv[1:5]
rounds = int(sys.argv[5]) if len(sys.argv) > 5 else 5
seconds = "3"
READ = "select abalance from pgbench_accounts where aid = :k;"
WRITE = "update pgbench_accounts set abalance = abalance + 1 where aid = :k;"
TEMP = "begin; create temp table x (n int) on commit drop; commit;"
WORKLOADS = {  # mode, clients, script, options of the sessions, whether temporary tables are made beside it
    "read": ("prepared", 96, READ, "", False),
    "read-simple": ("simple", 96, READ, "", False),
    "read-alone": ("prepared", 1, READ, "", False),
    "write": ("prepared", 96, WRITE, "", False),
    "write-setting": ("prepared", 96, WRITE, "-c app.tenant=1", False),
    "block": ("prepared", 96, f"begin;\n{WRITE}\n{READ}\ncommit;", "", False),
    "read-temp": ("prepared", 96, READ, "", True),
    "write-temp": ("prepared", 96, WRITE, "", True),
}


def cpu(root):
    """The CPU seconds of a process and of all below it."""
    parent, used = {}, {}
    for path in glob.glob("/proc/[0-9]*/stat"):
        with contextlib.suppress(OSError):
            fields = open(path).read().rpartition(")")[2].split()
            pid = int(path.split("/")[2])
            parent[pid], used[pid] = int(fields[1]), sum(map(int, fields[11:15]))
    below = lambda pid: pid in root or pid in parent and below(parent[pid])
    return sum(n for pid, n in used.items() if below(pid)) / os.sysconf("SC_CLK_TCK")


def bench(dsn, mode, clients, script, options, *more):
    return subprocess.Popen([f"{pg}/pgbench", "-n", "-M", mode, "-c", str(clients), "-j", "4", "-T", seconds, "-f", script, *more, dsn],
                            env={**os.environ, "PGOPTIONS": options}, stdout=subprocess.PIPE, text=True)


with tempfile.TemporaryDirectory() as top, contextlib.ExitStack() as stack:
    os.chmod(top, 0o755)
    clusters = []
    for i, build in enumerate([old, new]):
        up = subprocess.Popen([build, "up", "--dir", f"{top}/{i}", "--engine", "postgres", "--pg-bin", pg, "--port", str(int(port) + 200 * i),
                               "--proxies", "1", "--backends", "24"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        stack.callback(up.wait)
        stack.callback(up.terminate)
        while not os.path.exists(f"{top}/{i}/cluster.json"):
            time.sleep(0.2)
        info = json.load(open(f"{top}/{i}/cluster.json"))
        servers = {int(open(node["data_dir"] + "/postmaster.pid").readline()) for node in info["nodes"]}
        clusters.append(({up.pid} | servers, info["proxies"][0]["dsn"]))
        subprocess.run([f"{pg}/pgbench", "-q", "-i", "-s", "2", clusters[i][1]], check=True, stderr=subprocess.DEVNULL)
    open(f"{top}/temp", "w").write(TEMP)
    for name in sys.argv[6:] or WORKLOADS:
        mode, clients, script, options, temp = WORKLOADS[name]
        open(f"{top}/script", "w").write("\\set k random(1, 200000)\n" + script)
        runs = [[], []]
        for _ in range(rounds + 1):
            for (root, dsn), results in zip(clusters, runs):
                beside = temp and bench(dsn, "simple", 1, f"{top}/temp", "", "-R", "20")
                before, out = cpu(root), bench(dsn, mode, clients, f"{top}/script", options).communicate()[0]
                done = int(re.search(r"processed: (\d+)", out)[1])
                results.append((float(re.search(r"tps = ([\d.]+)", out)[1]), (cpu(root) - before) / done * 1e6))
                beside and beside.wait()
        cells = []
        for column in 0, 1:
            a, b = ([run[column] for run in results[1:]] for results in runs)  # the first warms up
            ratios = [y / x for x, y in zip(a, b)]
            cells += [f"{statistics.median(a):,.0f}", f"{statistics.median(b):,.0f}", f"{statistics.median(ratios):.2f} ({min(ratios):.2f}-{max(ratios):.2f})"]
        print(f"| `{name}` |", " | ".join(cells), "|", flush=True)
