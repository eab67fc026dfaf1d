"""Under Patroni, a sequence value that a client has seen is never issued again, also if the crashed primary is brought back in place (C18, Y1).

Steps: Patroni has the two settings that docs/patroni.md requires, and its default primary_start_timeout. An application draws ids from a busy sequence. A client
opens a block and inserts 100 rows with RETURNING id. The primary's postmaster is killed, and Patroni starts and promotes that server again, which takes
over 15 s. Another client then inserts rows. With CONTROL=1 Patroni keeps loop_wait = 1, so that the same outage is over within a few seconds.
The long loop_wait and wal_writer_delay only make the timing sure. With Patroni's default of 10 s, such outages took either 11 s or about 20 s, and the latter showed it.
Expected: the second client gets none of the first one's ids.
Before the fix: it gets most of them. An application that keeps ids after a rollback, as Hibernate's pools do, then uses them twice.
Cause: the old epoch's seal (keepSealing in internal/shared/control/server/seal.go) lives until a new epoch has opened, and its reservations.expire
goes on. 15 s after the last request it drops the reservation, as soon as the restarted server takes writes. "The record that drops it follows
in the log every draw that relied on it" no longer holds, since the crash has lost those draws. The next epoch's seal then finds nothing to move.
"""

import os
import signal
import time

from lib import HOLDFAST, SPARE_PORT, Patroni, case, failed, give_credential, need, need_patroni, send_signal, within

LOGIN = {"port": SPARE_PORT, "user": "postgres", "password": "secret", "dbname": "postgres"}
INSERT = "INSERT INTO orders (client) SELECT %s FROM generate_series(1, %s) RETURNING id"


def steps(db):
    cluster, config = Patroni(db, primary_start_timeout=300, parameters={"wal_writer_delay": "10s"}), db.root / "proxy.toml"
    config.write_text((db.root / "db1.toml").read_text().replace("[proxy]\n", f"[proxy]\nhttp = ''\nlisten = '127.0.0.1:{SPARE_PORT}'\n"))
    give_credential(config)
    cluster.run("proxy", [HOLDFAST, "proxy", "--config", config])
    need(within(20, lambda: not failed(db.once("CREATE TABLE IF NOT EXISTS orders (id bigserial, client int)", **LOGIN))), "the proxy does not serve")
    first, second, (primary,) = db.connect(**LOGIN), db.connect(**LOGIN), cluster.having("primary")
    if not os.environ.get("CONTROL"):
        need(cluster.rest(primary, "config", {"ttl": 60, "loop_wait": 25, "retry_timeout": 10}, "PATCH"), "Patroni did not take the timers")
    time.sleep(3)

    for rows, pause in [(500, 0)] * 30 + [(1, 0.3)] * 3:
        second.execute("BEGIN")
        second.execute(INSERT % (0, rows))
        second.execute("COMMIT")
        time.sleep(pause)
    first.execute("BEGIN")
    seen = {id for id, in first.execute(INSERT % (1, 100))}
    send_signal(signal.SIGKILL, [int((db.shared / primary / "postmaster.pid").read_text().split()[0])])
    crashed = time.monotonic()

    need(within(90, lambda: not failed(db.once("SELECT pg_current_xact_id()", **LOGIN))), "no primary serves")
    print(f"{cluster.having('primary')} serves {time.monotonic() - crashed:.0f} s after the crash of {primary}")
    again = seen & {id for id, in second.execute(INSERT % (2, 100))}
    assert not again, f"{len(again)} of the 100 ids that one client saw were issued to another"


case(steps, before=need_patroni, replicas=0)
