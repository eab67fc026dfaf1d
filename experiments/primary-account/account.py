#!/usr/bin/env python3
"""What an operation of the drill costs the primary, by process and by statement, on direct connections and through proxies."""
import argparse
import collections
import json
import os
import re
import subprocess
import tempfile
import time
import urllib.request

flags = argparse.ArgumentParser(description=__doc__)
flags.add_argument("holdfast")
flags.add_argument("pg_bin")
flags.add_argument("runs", nargs="+", help="each is direct:RATE or proxy:RATE")
for name, default in dict(mix="orm", sessions=256, proxies=2, backends=64, cores=4, port=21000, warmup=10, seconds=6, top=0, without="").items():
    flags.add_argument("--" + name, default=default, type=type(default))
o = flags.parse_args()
cores = sorted(os.sched_getaffinity(0))


def sql(dsn, query):
    return json.loads(subprocess.check_output([o.pg_bin + "/psql", dsn, "-XAtc", f"select coalesce(json_agg(q), '[]') from ({query}) q"]))


def stat(pid):
    try:
        return open(f"/proc/{pid}/stat").read().rsplit(")", 1)[1].split()
    except OSError:
        return [0] * 20


def family(pid):
    children = collections.defaultdict(list)
    for p in filter(str.isdigit, os.listdir("/proc")):
        children[int(stat(p)[1])].append(int(p))
    found = [pid]
    for p in found:
        found += children[p]
    return found


def threads(pid):
    try:
        return [(int(t), int(open(f"/proc/{pid}/task/{t}/schedstat").read().split()[0]) / 1e3) for t in os.listdir(f"/proc/{pid}/task")]
    except OSError:
        return []


def own(pid):
    return sum(us for _, us in threads(pid))


def ended(pid):
    return sum(map(int, stat(pid)[13:15])) * 1e4


def spent(primary, others, proxies):
    """In microseconds, by the kind of process. A backend that has ended counts as a client's."""
    kinds = {r["pid"]: r["kind"] for r in sql(primary["dsn"], """select pid, case when backend_type <> 'client backend' then 'server'
        when datname = 'app' and client_addr is not null then 'clients' else 'agent-sql' end kind from pg_stat_activity""")}
    us = collections.Counter()
    for p in family(primary["agent_pid"]):
        us["agent" if p == primary["agent_pid"] else kinds.get(p, "server")] += own(p)
        us["clients"] += ended(p)
    for name, pids in ("standbys", [n["agent_pid"] for n in others]), ("proxies", [p["pid"] for p in proxies]):
        us[name] = sum(own(p) + ended(p) for pid in pids for p in family(pid))
    for proxy in proxies:
        for line in urllib.request.urlopen(proxy["http"] + "/metrics").read().decode().splitlines():
            if m := re.match(r'holdfast_(?:agent_requests_total.kind="(call|frontier)".|(?:server_connections_)?(opened|scrubbed|block_reads)_total) (.*)', line):
                us["#" + (m[1] or m[2])] += float(m[3])
    return us


def label(query):
    query = re.sub(r"\s+", " ", query).replace("pg_catalog.", "").replace('"', "")
    for name, pattern in (("check+rows", r"numscans.*pg_type"), ("facts+check", r"(?<!^select \()pg_stat_get_xact_numscans.*now\(\)|now\(\).*numscans"), ("check", "numscans"), ("marker", r"xact_lock.*emit_m"),
                          ("set_config", r"^select where set_config"), ("app write", r"(?i)^(update|insert)|FOR UPDATE"), ("app function", "order_amount"),
                          ("app read", r"(?i)\b(orders|line_items|products|users|order_totals)\b"), ("savepoint", "SAVEPOINT")):
        if re.search(pattern, query):
            return name
    return query.removeprefix("select ")[:28]


def run(cluster, primary, side, rate):
    dsns = [primary["dsn"] + "?sslmode=disable"] if side == "direct" else [p["dsn"] for p in cluster["proxies"]]
    others = [n for n in cluster["nodes"] if n is not primary]
    sessions = min(o.sessions, 128) if side == "direct" else o.sessions
    load = subprocess.Popen([o.holdfast, "drill", "load", "--mix", o.mix, "--sessions", str(sessions), "--rate", rate, "--warmup", f"{o.warmup}s", "--duration", f"{o.seconds}s",
                             "--start-at", "-", *(f"--dsn={d}" for d in dsns), *(["--without", o.without] if o.without else [])], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True,
                            start_new_session=True)
    load.stdout.readline()
    start = int(time.time()) + 1
    print(start, file=load.stdin, flush=True)
    time.sleep(start + o.warmup - .2 - time.time())
    sql(primary["dsn"], "select pg_stat_statements_reset()")
    began, before = time.time(), spent(primary, others, cluster["proxies"])
    time.sleep(o.seconds - .5)
    took, us = time.time() - began, spent(primary, others, cluster["proxies"])
    us.subtract(before)
    statements = sql(primary["dsn"], "select query, calls, plans, total_plan_time + total_exec_time ms from pg_stat_statements")
    report = load.communicate()[0]
    served, waits = re.search(r"Throughput\s+([\d,]+).*; (.*)", report).groups()
    ops = int(served.replace(",", "")) * took
    total = sum(us[k] for k in ("clients", "agent", "agent-sql", "server"))
    print(f"{side} {served}/s {waits}; errors {re.search(r'Errors +(.*)', report)[1][:30]}; {report.split(chr(10))[-2][:6]}; primary {total / ops:.0f}:",
          *(f"{k} {v / ops:.{3 if k[0] == '#' else 0}f}" for k, v in sorted(us.items(), reverse=True) if v))
    sums = collections.defaultdict(collections.Counter)
    for s in statements:
        sums[label(s.pop("query"))].update(s)
    for name, s in sorted(sums.items(), key=lambda e: -e[1]["ms"] - e[1]["calls"] / 100)[:o.top if side != "direct" else o.top // 5]:
        print(f" {s['calls'] / ops:.3f} {s['plans'] / ops:.3f} {s['ms'] * 1e3 / ops:.0f} {name}")


with tempfile.TemporaryDirectory() as folder:
    os.chmod(folder, 0o755)
    open(folder + "/more.toml", "w").write('[proxy]\ndrain_delay = "0s"\n[agent.settings]\nshared_preload_libraries = "pg_stat_statements"\n"pg_stat_statements.max" = "20000"\n' +
                                           ('"pg_stat_statements.track_planning" = "on"\n' if o.top else '"pg_stat_statements.track" = "none"\n'))
    os.sched_setaffinity(0, cores[o.cores:])
    up = subprocess.Popen([o.holdfast, "up", "--dir", folder + "/c", "--engine", "postgres", "--pg-bin", o.pg_bin, "--port", str(o.port), "--proxies", str(o.proxies),
                           "--backends", str(o.backends), "--config", folder + "/more.toml"], stdout=subprocess.PIPE, text=True)
    try:
        next(line for line in up.stdout if line.startswith("Ready"))
        cluster = json.load(open(folder + "/c/cluster.json"))
        primary = next(n for n in cluster["nodes"] if not sql(n["dsn"], "select pg_is_in_recovery() r")[0]["r"])
        subprocess.check_call([o.holdfast, "drill", "init", "--mix", o.mix, "--dsn", cluster["proxies"][0]["dsn"], "--trucks", "100000"])
        subprocess.check_call([o.pg_bin + "/psql", cluster["proxies"][0]["dsn"], "-Xqc", "create extension pg_stat_statements"])
        for pid in family(primary["agent_pid"]):
            for thread, _ in threads(pid):
                subprocess.call(["taskset", "-pc", ",".join(map(str, cores[:o.cores])), str(thread)], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        for each in o.runs:
            run(cluster, primary, *each.split(":"))
    finally:
        up.terminate()
        up.wait()
