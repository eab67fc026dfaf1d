"""Blocks like sysbench's, on three cores: the primary has the first, both standbys the second, and the proxy and pgbench the third.

Usage: measure.py DIR   DIR is that of a running `holdfast up --engine postgres --proxies 1 --backends 32`.
"""
import glob, json, os, re, signal, statistics, subprocess, sys, tempfile, time, urllib.request

BIN, CLIENTS, CORES = os.environ["PG_BIN"], os.environ.get("CLIENTS", "64"), sorted(os.sched_getaffinity(0))
cluster = json.load(open(sys.argv[1] + "/cluster.json"))
proxy = cluster["proxies"][0]
sql = lambda dsn, text: subprocess.check_output([BIN + "/psql", dsn, "-qAtc", text], text=True).strip()
primary = next(n for n in cluster["nodes"] if sql(n["dsn"], "select pg_is_in_recovery()") == "f")

KEY, RANGE = "\\set id random(1, 49000)\n\\set to :id + 99\n", " from item where id between :id and :to"
READS = (KEY + "select note from item where id = :id;\n") * 10 + "".join(
    KEY + f"select {columns}{RANGE}{order};\n" for columns, order in [("note", ""), ("sum(n)", ""), ("note", " order by note"), ("distinct note", " order by note")])
WRITES = "".join("\\set id random(0, 700) * 64 + :client_id + 1\n" + text + ";\n" for text in [
    "update item set n = n + 1 where id = :id", "update item set note = reverse(note) where id = :id",
    "delete from item where id = :id;\ninsert into item values (:id, 0, repeat('n', 96))"])


def threads(pid):
    for task in glob.glob(f"/proc/{pid}/task/*"):
        try:
            yield int(os.path.basename(task)), int(open(task + "/schedstat").read().split()[0])
            for child in open(task + "/children").read().split():
                yield from threads(child)
        except OSError:
            pass


def host(node):
    return dict([*threads(node["agent_pid"]), *threads(open(node["data_dir"] + "/postmaster.pid").readline().strip())])


def usage():
    page = urllib.request.urlopen(proxy["http"] + "/metrics").read().decode()
    standbys = {tid: ns for n in cluster["nodes"] if n is not primary for tid, ns in host(n).items()}
    return host(primary), standbys, dict(threads(proxy["pid"])), {0: 1000 * float(re.search(r"^holdfast_block_reads_total (\S+)", page, re.M)[1])}


def measure(script, side):
    if side != "direct":
        text = open(proxy["config"]).read()
        open(proxy["config"], "w").write(re.sub(r"block_reads = \w+", f"block_reads = {side}", text))
        os.kill(proxy["pid"], signal.SIGHUP)
    dsn, clients = (primary["dsn"], str(min(32, int(CLIENTS)))) if side == "direct" else (proxy["dsn"], CLIENTS)
    run = lambda seconds: subprocess.check_output([BIN + "/pgbench", "-nM", "prepared", "-c", clients, "-T", seconds, "-f", script, dsn], text=True)
    run("3")
    before, out = usage(), run("2")
    count = int(re.search(r"actually processed: (\d+)", out)[1])
    return float(re.search(r"tps = ([\d.]+)", out)[1]), *(sum(ns - a.get(t, 0) for t, ns in b.items()) / 1000 / count for a, b in zip(before, usage()))


if not sql(proxy["dsn"], "select to_regclass('item')"):
    sql(proxy["dsn"], "create table item (id int primary key, n int, note text); insert into item select g, g, repeat(md5(g::text), 3) from generate_series(1, 50000) g")
    sql(proxy["dsn"], "vacuum analyze item")
for tids, core in [(dict(threads(proxy["pid"])), 2)] + [(host(n), int(n is not primary)) for n in cluster["nodes"]]:
    for tid in tids:
        subprocess.run(["taskset", "-pc", str(CORES[core]), str(tid)], capture_output=True)
os.sched_setaffinity(0, [CORES[2]])
sides = os.environ.get("SIDES", "false true").split()
for name, body in [("read only", READS), ("read write", READS + WRITES)]:
    with tempfile.NamedTemporaryFile("w") as script:
        print("begin;\n" + body + "commit;", file=script, flush=True)
        rows = [[measure(script.name, side) for side in sides] for _ in range(int(os.environ.get("RUNS", 3)))]
    for side, runs in zip(sides, zip(*rows)):
        print("%-10s %-6s %5.0f a second; µs: primary %5.0f, standbys %5.0f, proxy %5.0f; %4.1f reads on replicas" % (name, side, *map(statistics.median, zip(*runs))), flush=True)
