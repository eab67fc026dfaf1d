"""Blocks like an ORM's and like sysbench's, on five cores: the primary, each standby, the proxy and pgbench have one each.

Usage: rig.py NAME=DIR...   DIR is that of a running `holdfast up --engine postgres --proxies 1`. The name `direct` goes past the proxy.
The sides take turns. MIXES, CLIENTS, RUNS, MODE and RATE choose the load. The mix `drill` is the drill's `orm`, and needs HOLDFAST.
"""
import glob, json, os, re, statistics, subprocess, sys, tempfile, time, urllib.request

BIN, CORES, env = os.environ["PG_BIN"], sorted(os.sched_getaffinity(0)), os.environ.get
sql = lambda dsn, text: subprocess.check_output([BIN + "/psql", dsn, "-qAtc", text], text=True).strip()

ORM_READ = r"""\set a random(1, 50000)
\set b random(1, 49900)
BEGIN;
SELECT id, k, c, pad FROM sbtest1 WHERE id = :a LIMIT 1;
SELECT s.id, s.c, t.pad FROM sbtest2 s JOIN sbtest3 t ON t.id = s.id WHERE s.id = :b LIMIT 1;
SELECT id, k, c FROM sbtest4 WHERE id BETWEEN :b AND :b + 19 ORDER BY k LIMIT 20;
SELECT count(*) FROM sbtest5 WHERE id BETWEEN :b AND :b + 49;
COMMIT;
"""
ORM_WRITE = r"""\set a random(1, 50000)
BEGIN;
SELECT id, k, c, pad FROM sbtest6 WHERE id = :a LIMIT 1;
UPDATE sbtest6 SET pad = 'x' WHERE id = :a;
INSERT INTO history VALUES (1, 1, :a, 1);
COMMIT;
"""
KEY, RANGE = "\\set id random(1, 49000)\n\\set to :id + 99\n", " from sbtest1 where id between :id and :to"
READS = (KEY + "select c from sbtest1 where id = :id;\n") * 10 + "".join(
    KEY + f"select {columns}{RANGE}{order};\n" for columns, order in [("c", ""), ("sum(k)", ""), ("c", " order by c"), ("distinct c", " order by c")])
MIXES = {"orm": [(ORM_READ, 85), (ORM_WRITE, 15)], "oltp": [("begin;\n" + READS + "commit;\n", 1)], "drill": []}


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


class Side:
    def __init__(self, name, folder):
        cluster = json.load(open(folder + "/cluster.json"))
        self.name, self.proxy = name, cluster["proxies"][0]
        self.nodes = sorted(cluster["nodes"], key=lambda n: sql(n["dsn"], "select pg_is_in_recovery()"))
        if not sql(self.proxy["dsn"], "select to_regclass('history')"):
            for n in range(1, 7):
                sql(self.proxy["dsn"], f"create table sbtest{n} (id int primary key, k int, c char(120), pad char(60));"
                    f"insert into sbtest{n} select g, random() * 50000, repeat(md5(g::text), 3), md5(g::text) from generate_series(1, 50000) g")
            sql(self.proxy["dsn"], "create table history (tid int, bid int, aid int, delta int)")
            sql(self.proxy["dsn"], "vacuum analyze")
        for core, tids in zip(CORES, [*map(host, self.nodes), dict(threads(self.proxy["pid"]))]):
            for tid in tids:
                os.sched_setaffinity(tid, [core])

    def usage(self):
        page = urllib.request.urlopen(self.proxy["http"] + "/metrics").read().decode()
        standbys = {tid: ns for n in self.nodes[1:] for tid, ns in host(n).items()}
        moved = 1000 * float(re.search(r"^holdfast_block_reads_total (\S+)", page, re.M)[1])
        return host(self.nodes[0]), standbys, dict(threads(self.proxy["pid"])), {0: moved}

    def measure(self, scripts, clients):
        dsn = self.proxy["dsn"]
        if self.name == "direct":
            dsn, clients = self.nodes[0]["dsn"], str(min(32, int(clients)))
        if not scripts:
            return self.drill(dsn, clients)
        command = ["taskset", "-c", str(CORES[4]), BIN + "/pgbench", "-nM", env("MODE", "extended"), "-c", clients, *scripts, *(["-R", env("RATE")] if env("RATE") else []), dsn]
        bench = subprocess.Popen([*command, "-T", "7", "-P", "1"], stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
        progress = (line for line in bench.stderr if line.startswith("progress") or sys.exit(line))
        for _ in range(3):
            next(progress)
        before, seconds = self.usage(), [re.search(r"([\d.]+) tps, lat ([\d.]+)", next(progress)) for _ in range(3)]
        after, count = self.usage(), sum(float(s[1]) for s in seconds)
        bench.communicate()
        each = (sum(ns - a.get(t, 0) for t, ns in b.items()) / 1000 / count for a, b in zip(before, after))
        return count / 3, statistics.mean(float(s[2]) for s in seconds), *each

    def drill(self, dsn, clients):
        command = ["taskset", "-c", str(CORES[4]), env("HOLDFAST"), "drill"]
        if not sql(self.proxy["dsn"], "select to_regclass('drill_orm.setup')"):
            subprocess.run([*command, "init", "--mix", "orm", "--trucks", "24000", "--dsn", self.proxy["dsn"]], check=True, capture_output=True)
        with tempfile.NamedTemporaryFile() as report:
            load = subprocess.Popen([*command, "load", "--mix", "orm", "--dsn", dsn, "--sessions", clients, "--rate", env("RATE", "0"), "--warmup", "6s", "--duration", "6s",
                                     "--json", report.name, *env("DRILL", "").split()], stdout=open("/dev/null", "w"), stderr=subprocess.STDOUT)
            time.sleep(8)
            before, _, after = self.usage(), time.sleep(4), self.usage()
            if load.wait():
                print("the drill has failed", file=sys.stderr)
            result = json.load(report)
        each = (sum(ns - a.get(t, 0) for t, ns in b.items()) / 4000 / result["tps"] for a, b in zip(before, after))
        return result["tps"], result["p50_ms"], *each


sides = [Side(*arg.split("=")) for arg in sys.argv[1:]]
with tempfile.TemporaryDirectory() as folder:
    for mix in env("MIXES", "orm oltp").split():
        scripts = []
        for i, (text, weight) in enumerate(MIXES[mix]):
            open(f"{folder}/{i}", "w").write(text)
            scripts += ["-f", f"{folder}/{i}@{weight}"]
        for clients in env("CLIENTS", "64").split():
            rows = [[side.measure(scripts, clients) for side in sides] for _ in range(int(env("RUNS", 3)))]
            for side, runs in zip(sides, zip(*rows)):
                rates = sorted(run[0] for run in runs)
                print("%-4s %3s clients %-9s %5.0f a second (%.0f-%.0f), %5.1f ms; µs: primary %5.0f, standbys %5.0f, proxy %5.0f; %4.1f reads on replicas"
                      % (mix, clients, side.name, statistics.median(rates), rates[0], rates[-1], *list(map(statistics.median, zip(*runs)))[1:]), flush=True)
