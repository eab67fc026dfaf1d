"""What a few clients wait for. Usage: few.py RUNS LOADS DIR...

Each DIR is that of a running `holdfast up` on PostgreSQL with pgbench's tables. They take turns with direct connections to the first one's
primary, and with any PgBouncer that $PGBOUNCER names, on $PGBOUNCER_PORT. A load is SCRIPT,CLIENTS[,RATE], and a script that ends in -C connects each time.
"""
import json, os, re, shutil, subprocess, sys, tempfile, time, urllib.parse, urllib.request

BIN = os.environ["PG_BIN"]
read, write = "select abalance from pgbench_accounts where aid = :id;\n", "update pgbench_accounts set abalance = abalance + 1 where aid = :id;\n"
scripts = {"read": read, "write": write, "page": 4 * read + write, "block": f"begin;\n{read}{write}{read}commit;\n", "both": f"{3 * read}begin;\n{read}{write}commit;\n"}
folder = tempfile.mkdtemp()
os.chmod(folder, 0o777)
for name, text in scripts.items():
    open(f"{folder}/{name}", "w").write("\\set id random(1, 100000)\n" + text)
clusters = {d: json.load(open(d + "/cluster.json")) for d in sys.argv[3:]}
primary = next(n["dsn"] for n in clusters[sys.argv[3]]["nodes"] if not os.path.exists(n["data_dir"] + "/standby.signal")) + "?sslmode=disable"
url, port = urllib.parse.urlparse(primary), os.environ.get("PGBOUNCER_PORT")
verifier = subprocess.check_output([BIN + "/psql", primary, "-Atc", "select rolpassword from pg_authid where rolname = user"], text=True).strip()
open(folder + "/users", "w").write(f'"{url.username}" "{verifier}"\n')
open(folder + "/ini", "w").write(f"[databases]\napp = host=127.0.0.1 port={url.port}\n[pgbouncer]\nlisten_addr = 127.0.0.1\nlisten_port = {port}\nunix_socket_dir =\n"
                                 f"auth_type = scram-sha-256\nauth_file = {folder}/users\npool_mode = transaction\nmax_prepared_statements = 100\nserver_tls_sslmode = disable\n")
peer = subprocess.Popen([os.environ.get("PGBOUNCER", "true"), "-q", *(["-u", "nobody"] if os.getuid() == 0 else []), folder + "/ini"])
sides = {"direct": (primary, None)} | ({"pgbouncer": (primary.replace(f":{url.port}/", f":{port}/"), None)} if port else {})
sides |= {d.rstrip("/c").rpartition("/")[2]: (c["proxies"][0]["dsn"], c["proxies"][0]["http"]) for d, c in clusters.items()}


def counts(http):
    page = urllib.request.urlopen(http + "/metrics").read().decode() if http else ""
    return [sum(map(float, re.findall(rf"^holdfast_{name} (\S+)", page, re.M))) for name in (r"agent_requests_total\S*frontier\S*", r"agent_requests_total\S*round\S*", r"\w*reads_total\S*replica\S*")]


def measure(dsn, http, script, clients, rate=None):
    """The median of the latencies in µs, after the first 1.2 s."""
    before = counts(http)
    with tempfile.TemporaryDirectory() as logs:
        subprocess.run([BIN + "/pgbench", "-n", "-T", os.environ.get("SECONDS_EACH", "3"), "-c", clients, "-j", clients, "-f", f"{folder}/{script.removesuffix('-C')}", "-l",
                        *(["-C"] if script.endswith("-C") else ["-M", "prepared"]), *(["-R", rate] if rate else []), dsn], cwd=logs, check=True, capture_output=True)
        rows = sorted((int(f[4]) + int(f[5]) / 1e6, int(f[2]) - int(f[6] if rate else 0)) for name in os.listdir(logs) for f in map(str.split, open(f"{logs}/{name}")))
    times = sorted(took for at, took in rows if at > rows[0][0] + 1.2)
    return f"{times[len(times) // 2]}:{len(times) / (rows[-1][0] - rows[0][0] - 1.2):.0f}/s", [(b - a) / len(rows) for a, b in zip(before, counts(http))]


try:
    time.sleep(0.3)
    for load in sys.argv[2].split():
        runs = [{name: measure(*side, *load.split(",")) for name, side in sides.items()} for _ in range(int(sys.argv[1]))]
        for name, (_, http) in sides.items():
            print(f"{load:14} {name:10}", *(f"{run[name][0]:>14}" for run in runs), "frontiers %.2f rounds %.2f on replicas %.2f" % tuple(runs[-1][name][1]) if http else "", flush=True)
finally:
    peer.terminate()
    shutil.rmtree(folder)
