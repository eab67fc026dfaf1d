#!/usr/bin/env python3
"""measure.py PG_BIN PORT BUILD...: the CPU of the primary's backends for one block, through each build at the same time."""

import json
import os
import signal
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from urllib.parse import urlsplit

PG_BIN, PORT, *BUILDS = sys.argv[1:]
RATE, BLOCKS, CLIENTS, RUNS = 150, 1200, 4, 7
SCHEMA = """create role r{0} login password 'r'; create schema r{0} authorization r{0}; set role r{0};
create table customers (id int primary key, spent int default 0, updated_at timestamptz);
create table orders{0} (id bigserial primary key, token uuid default gen_random_uuid(), customer int, created_at timestamptz default now());
insert into customers select generate_series(1, 10000)"""
BLOCK = """\\set id random(1, 10000)
begin;
insert into orders{0} (customer) values (:id) returning *;
update customers set spent = spent + 1, updated_at = now() where id = :id returning *;
commit;
"""


def psql(dsn, sql):
    return subprocess.run([f"{PG_BIN}/psql", dsn, "-qAtc", sql], check=True, capture_output=True, text=True).stdout.split()


def cpu(primary, role):
    pids = psql(primary, f"select pid from pg_stat_activity where usename = 'r{role}'")
    return {pid: int(Path(f"/proc/{pid}/schedstat").read_text().split()[0]) for pid in pids}


def measure(root, cluster):
    primary = next(node["dsn"] for node in cluster["nodes"] if psql(node["dsn"], "select pg_is_in_recovery()") == ["f"])
    costs = [[] for _ in BUILDS]
    for run in range(RUNS + 1):  # the first warms up
        before = [cpu(primary, i) for i in range(len(BUILDS))]
        loads = [subprocess.Popen([f"{PG_BIN}/pgbench", "-n", "-M", "prepared", "-c", str(CLIENTS), "-t", str(BLOCKS // CLIENTS), "-R", str(RATE), "-f", root / f"{i}.sql",
                                   f"postgres://r{i}:r@127.0.0.1:{urlsplit(proxy['dsn']).port}/app"], stdout=subprocess.DEVNULL) for i, proxy in enumerate(cluster["proxies"])]
        assert not any([load.wait() for load in loads])
        after = [cpu(primary, i) for i in range(len(BUILDS))]
        if run > 0 and all(was.keys() <= now.keys() for was, now in zip(before, after)):  # or a backend has taken its count with it
            for i in range(len(BUILDS)):
                costs[i].append((sum(after[i].values()) - sum(before[i].values())) / 1000 / BLOCKS)
    for build, own in zip(BUILDS, costs):
        ratios = [first / this for first, this in zip(costs[0], own)]
        print(f"{build}: {statistics.median(own):.0f} us; the first build costs {statistics.median(ratios):.3f} times that ({min(ratios):.3f}-{max(ratios):.3f}, {len(own)} runs)")


with tempfile.TemporaryDirectory() as name:
    root = Path(name)
    root.chmod(0o755)
    started = [subprocess.Popen([BUILDS[0], "up", "--dir", root / "c", "--engine", "postgres", "--pg-bin", PG_BIN, "--port", PORT,
                                 "--proxies", str(len(BUILDS)), "--no-restart"], stdout=subprocess.DEVNULL)]
    try:
        while not (root / "c/cluster.json").exists():
            assert started[0].poll() is None
            time.sleep(0.2)
        cluster = json.loads((root / "c/cluster.json").read_text())
        for i, (build, proxy) in enumerate(zip(BUILDS, cluster["proxies"])):
            psql(proxy["dsn"], SCHEMA.format(i))
            (root / f"{i}.sql").write_text(BLOCK.format(i))
            os.kill(proxy["pid"], signal.SIGINT)
            while Path(f"/proc/{proxy['pid']}").exists():
                time.sleep(0.1)
            started.append(subprocess.Popen([build, "proxy", "--config", root / f"c/conf/proxy{i + 1}.toml"], stderr=subprocess.DEVNULL))
        time.sleep(3)
        measure(root, cluster)
    finally:
        for process in reversed(started):
            process.send_signal(signal.SIGINT)
            process.wait()
