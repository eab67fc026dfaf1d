"""Agents can stand in front of Patroni's members, whatever those are called.

Steps: set up three members whose names have a dot, a capital, a leading digit, a space, a quote and an @. Write, switch over, and write again.
Expected: the writes are acknowledged, both standbys serve reads, and `holdfast check` finds no error.
Before the fix: no agent started.
Versions: 15 and 18
"""

import json
import subprocess

from lib import HOLDFAST, MEMBERS, SPARE_PORT, CannotRun, Patroni, case, failed, give_credential, need_patroni, wait_for, within

LOGIN = {"port": SPARE_PORT, "user": "postgres", "password": "secret", "dbname": "postgres"}
MEMBERS[:] = ["pg1.Example.test", "2nd host's", "db@3"]


def steps(db):
    try:
        cluster, config = Patroni(db, synchronous_node_count=2), db.root / "proxy.toml"
    except CannotRun as error:
        assert "no agent serves" not in str(error), (db.root / f"agent-{MEMBERS[0]}.log").read_text()[-200:]
        raise
    config.write_text((db.root / f"{MEMBERS[0]}.toml").read_text().replace("[proxy]\n", f"[proxy]\nhttp = ''\nlisten = '127.0.0.1:{SPARE_PORT}'\n"))
    give_credential(config)
    cluster.run("proxy", [HOLDFAST, "proxy", "--config", config])

    def holdfast(*arguments):
        return subprocess.run([HOLDFAST, *arguments, "--config", config], capture_output=True, text=True)

    def readable():
        return sorted(node["name"] for node in json.loads(holdfast("status", "--json").stdout or "{}").get("nodes", []) if node.get("readable"))

    def serves(primary):
        wait_for(lambda: len(cluster.having("sync")) == 2, "a standby is not synchronous")
        assert within(60, lambda: not failed(db.once("SELECT pg_current_xact_id()", **LOGIN))), f"no write on {primary}: {holdfast('status').stdout}"
        assert within(60, lambda: set(readable()) >= set(MEMBERS) - {primary}), f"only {readable()} serve reads: {holdfast('status').stdout}"
        check = holdfast("check")
        assert check.returncode == 0, check.stdout

    (old,) = cluster.having("primary")
    serves(old)
    new = min(set(MEMBERS) - {old})
    wait_for(lambda: cluster.having("primary") == [new] or cluster.rest(old, "switchover", {"leader": old, "candidate": new}), "there was no switchover")
    serves(new)


case(steps, before=need_patroni, replicas=0)
