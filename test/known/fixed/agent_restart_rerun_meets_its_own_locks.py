"""Under Patroni, a transaction that runs again after a restart of the primary's agent answers as if it had run once (P4, B10, Y1).

Steps: two sessions each begin a block, and send a statement that takes 5 s. One tries an advisory lock that nobody else uses. The other claims all of
five jobs with FOR UPDATE SKIP LOCKED, and nobody else uses that table. The primary's agent is stopped and started, as for an upgrade.
The server goes on running. With CONTROL=1 the agent is not restarted.
Expected: true and five jobs, or an error.
Before the fix: false and no jobs, with no error, and COMMIT succeeds. The second run meets the locks of the first, whose backend is still at work.
Cause: Session.interrupted (internal/proxy/relay/recover.go) and changeOver (epoch.go) skip the fence for a backend of an earlier epoch unless ruling.NeedsVerdict,
which is false if that backend can commit nothing. But under Patroni it lives on, on the same server, with its locks, until its statement ends.
"""

import os
import time

from lib import HOLDFAST, SPARE_PORT, Patroni, ask, background, case, failed, give_credential, need, need_patroni, within

LOGIN = {"port": SPARE_PORT, "user": "postgres", "password": "secret", "dbname": "postgres"}
EXPECTED = {
    "SELECT pg_try_advisory_xact_lock(1), pg_sleep(5)": True,
    "WITH claimed AS (UPDATE jobs SET done = true WHERE id IN (SELECT id FROM jobs FOR UPDATE SKIP LOCKED) RETURNING id) "
    "SELECT (SELECT count(*) FROM claimed), pg_sleep(5)": 5,
}


def steps(db):
    cluster, config = Patroni(db), db.root / "proxy.toml"
    config.write_text((db.root / "db1.toml").read_text().replace("[proxy]\n", f"[proxy]\nhttp = ''\nlisten = '127.0.0.1:{SPARE_PORT}'\n"))
    give_credential(config)
    cluster.run("proxy", [HOLDFAST, "proxy", "--config", config])
    need(within(20, lambda: not failed(db.once("SELECT 1", **LOGIN))), "the proxy does not serve")
    db.setup("CREATE TABLE jobs AS SELECT generate_series(1, 5) AS id, false AS done", **LOGIN)
    sessions, (primary,) = [db.connect(**LOGIN) for _ in EXPECTED], cluster.having("primary")
    for session in sessions:
        session.execute("BEGIN")
    answers = [background(ask, session, sql) for session, sql in zip(sessions, EXPECTED)]
    need(within(3, lambda: cluster.once("SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'", primary) == 2), "the statements did not begin")
    if not os.environ.get("CONTROL"):
        cluster.agents[primary].terminate()
        cluster.agents[primary].wait()
        cluster.start_agent(primary)
    wrong = []
    for session, answer, right in zip(sessions, answers, EXPECTED.values()):
        got = answer.result(30)
        if not failed(ask(session, "COMMIT")) and not failed(got) and got != right:
            wrong.append(f"{got} for {right}")
    assert not wrong, "with no rival, the answers were " + ", ".join(wrong)


case(steps, before=need_patroni, replicas=0)
