"""What reads on replicas cost the primary's host.

Usage: measure.py RUNS DIR...   Each DIR is that of a running `holdfast up` on PostgreSQL; they take turns.
LOADS is a list such as "4x32@0+200": proxies, clients, reads a second (0 is a closed loop) and writes a second.
"""
import glob, json, os, re, statistics, subprocess, sys, time, urllib.request

BIN, SECONDS = os.environ["PG_BIN"], os.environ.get("SECONDS_EACH", "2")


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


def requests(cluster):
    pages = (urllib.request.urlopen(p["http"] + "/metrics").read().decode() for p in cluster["proxies"])
    return sum(float(re.search(r"^holdfast_agent_requests_total\S*frontier\S* (\S+)", page, re.M)[1]) for page in pages)


def pgbench(dsn, *args):
    return subprocess.Popen([BIN + "/pgbench", "-n", "-M", "prepared", "-T", SECONDS, *map(str, args), dsn], stdout=subprocess.PIPE, text=True)


def measure(cluster, proxies, clients, rate, writes):
    primary = next(n for n in cluster["nodes"] if sql(n["dsn"], "select pg_is_in_recovery()") == "f")
    sessions = sql(primary["dsn"], "select pid from pg_stat_activity where usename = 'holdfast_agent'").split()
    read = lambda: (cpu([primary["agent_pid"]]), cpu(sessions), requests(cluster), time.time())
    dsns, before = [p["dsn"] for p in cluster["proxies"]], read()
    runs = [pgbench(d, "-S", "-c", clients // proxies, *(["-R", rate // proxies] if rate else [])) for d in dsns[:proxies]]
    runs += [pgbench(dsns[0], "-N", "-c", 4, "-R", writes)] if writes else []
    outs = [r.communicate()[0] for r in runs] or time.sleep(int(SECONDS)) or []
    agent, server, asked, took = (b - a for a, b in zip(before, read()))
    number = lambda pattern, out: float((re.search(pattern + r"([\d.]+)", out) or [0, 0])[1])
    latency = lambda outs: statistics.mean([number("latency average = ", o) - number("lag: avg ", o) for o in outs] or [0])
    return sum(number("tps = ", o) for o in outs[:proxies]), latency(outs[:proxies]), latency(outs[proxies:]), asked / took, 100 * agent / took, 100 * server / took


clusters = {d: json.load(open(d + "/cluster.json")) for d in sys.argv[2:]}
for c in clusters.values():
    if sql(c["proxies"][0]["dsn"], "select to_regclass('pgbench_accounts')") == "":
        subprocess.run([BIN + "/pgbench", "-iq", c["proxies"][0]["dsn"]], check=True, capture_output=True)
for load in os.environ.get("LOADS", "0x0@0+0 1x32@0+0 4x32@0+0 1x32@0+200 4x32@0+200").split():
    rows = [[measure(c, *map(int, re.split("[x@+]", load))) for c in clusters.values()] for _ in range(int(sys.argv[1]))]
    for name, runs in zip(clusters, zip(*rows)):
        print("%-14s %-8s %6.0f reads/s %5.2f ms, writes %5.2f ms, %5.0f requests/s, agent %4.1f%%, its sessions %4.1f%%" % (load, os.path.basename(name), *map(statistics.median, zip(*runs))), flush=True)
