"""Where a fleet's CPU and waits go. Usage: account.py RUNS LOADS DIR...

Each DIR is that of a running `holdfast up` on PostgreSQL; they take turns, and every run is printed.
A load is PROXIESxCLIENTS@RATE+PERCENT_OF_WRITES, where a rate of 0 is a closed loop. 0x0@0+0 is idle.
"""
import glob, json, os, re, subprocess, sys, tempfile, time, urllib.request

BIN, SECONDS = os.environ["PG_BIN"], os.environ.get("SECONDS_EACH", "4")
scripts = tempfile.TemporaryDirectory()
for name, text in {"read": "select abalance from pgbench_accounts", "write": "update pgbench_accounts set abalance = abalance + 1"}.items():
    open(f"{scripts.name}/{name}", "w").write(f"\\set id random(1, 100000)\n{text} where aid = :id\n")


def sql(dsn, text):
    return subprocess.check_output([BIN + "/psql", dsn, "-Atc", text], text=True).strip()


def cpu(pids):
    total = 0
    for path in (p for pid in pids for p in glob.glob(f"/proc/{pid}/task/*/schedstat")):
        try:
            total += int(open(path).read().split()[0])
        except OSError:
            pass
    return total / 1e9


def children(pid):
    return [c for path in glob.glob(f"/proc/{pid}/task/*/children") for c in open(path).read().split()]


def requests(cluster):
    pages = "".join(urllib.request.urlopen(p["http"] + "/metrics").read().decode() for p in cluster["proxies"])
    return [sum(map(float, re.findall(rf"^holdfast_agent_requests_total\S*{kind}\S* (\S+)", pages, re.M))) for kind in ("frontier", "round")]


def measure(cluster, proxies, clients, rate, writes):
    primary, *standbys = sorted(cluster["nodes"], key=lambda n: sql(n["dsn"], "select pg_is_in_recovery()"))
    sessions = lambda nodes: [p for n in nodes for p in sql(n["dsn"], "select pid from pg_stat_activity where usename = 'holdfast_agent' and backend_type = 'client backend'").split()]
    groups = {"agent": [primary["agent_pid"]], "its SQL": sessions([primary]), "standbys' agents": [n["agent_pid"] for n in standbys], "their SQL": sessions(standbys),
              "proxies": [pid for p in cluster["proxies"] for pid in [p["pid"], *children(p["pid"])]]}
    asked, used, began = requests(cluster), [cpu(g) for g in groups.values()], time.time()
    args = ["-f", f"{scripts.name}/read@{100 - writes}", "-f", f"{scripts.name}/write@{writes}"]
    runs = [subprocess.Popen([BIN + "/pgbench", "-n", "-M", "prepared", "-T", SECONDS, "-c", str(clients // proxies), *args, *(["-R", str(rate // proxies)] if rate else []), p["dsn"]],
                             stdout=subprocess.PIPE, text=True) for p in cluster["proxies"][:proxies]]
    out = "".join(r.communicate()[0] for r in runs) or time.sleep(int(SECONDS)) or ""
    took = time.time() - began
    used = [cpu(g) - before for g, before in zip(groups.values(), used)]
    mean = lambda pattern: (lambda found: sum(map(float, found)) / max(1, len(found)))(re.findall(pattern + r"latency average = ([\d.]+)", out))
    return "%5.0f/s read %5.3f write %5.3f ms; frontiers %4.0f rounds %4.0f /s; %% of a core: " % (
        sum(map(float, re.findall(r"^tps = ([\d.]+)", out, re.M))), *(mean(f"/{s}\n(?: - [^l].*\n)* - ") for s in ("read", "write")), *((b - a) / took for a, b in zip(asked, requests(cluster)))
    ) + ", ".join("%s %.1f" % (name, 100 * u / took) for name, u in zip(groups, used))


clusters = {d: json.load(open(d + "/cluster.json")) for d in sys.argv[3:]}
for c in clusters.values():
    if sql(c["proxies"][0]["dsn"], "select to_regclass('pgbench_accounts')") == "":
        subprocess.run([BIN + "/pgbench", "-iq", c["proxies"][0]["dsn"]], check=True, capture_output=True)
for load in sys.argv[2].split():
    for _ in range(int(sys.argv[1])):
        for name, c in clusters.items():
            print(load, os.path.basename(name), measure(c, *map(int, re.split("[x@+]", load))), flush=True)
