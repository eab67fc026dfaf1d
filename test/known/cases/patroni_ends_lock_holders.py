"""Under Patroni, the holder of a session advisory lock goes on after a failover.

Steps: a client of a proxy takes a lock. The primary's server crashes, and Patroni promotes another. With CONTROL=1 there is no crash.
Expected: the unlock returns true.
Today: it gets FATAL 08006.
Cause: nothing has taken the locks before the promotion (docs/session-state.md).
"""

import os

from lib import HOLDFAST, SPARE_PORT, Patroni, ask, case, failed, give_credential, need_patroni, wait_for

LOGIN = {"port": SPARE_PORT, "user": "postgres", "password": "secret", "dbname": "postgres"}


def steps(db):
    cluster, config = Patroni(db), db.root / "proxy.toml"
    config.write_text((db.root / "db1.toml").read_text().replace("[proxy]\n", f"[proxy]\nhttp = ''\nlisten = '127.0.0.1:{SPARE_PORT}'\n"))
    give_credential(config)
    cluster.run("proxy", [HOLDFAST, "proxy", "--config", config])
    wait_for(lambda: not failed(db.once("CREATE TABLE IF NOT EXISTS t ()", **LOGIN)), "the proxy does not serve")
    holder, (old,) = db.connect(**LOGIN), cluster.having("primary")
    holder.execute("SELECT pg_advisory_lock(1)")
    if not os.environ.get("CONTROL"):
        patroni = cluster.hold(old)
        db.pg("pg_ctl", "stop", "-D", old, "-m", "immediate", programs=db.programs)
        db.thaw(patroni)
        wait_for(lambda: not failed(db.once("INSERT INTO t DEFAULT VALUES", **LOGIN)), "no primary serves")
    answer = ask(holder, "SELECT pg_advisory_unlock(1)")
    assert answer is True, f"the unlock got {answer}"


case(steps, before=need_patroni, replicas=0)
