"""Work of which its client has seen nothing runs again after a worker's hang, unless its backend was terminated meanwhile (docs/keeper.md).

Steps: a lone UPDATE and a block's first wait for a row. The worker is stopped until the keeper replaces it.
Then the same, but their backends are terminated on the server as soon as the worker has stopped.
All of that runs under the login rules of production, and under those of holdfast up, which admit direct clients.
Expected: the first time both succeed, once each. The second time both fail.
Before the fix: they got 40001 both times.
Cause: a write was refused if its worker had been silent for 3 s. The agent is now asked about terminates in all of that time.
Versions: 15 and 18
"""

from lib import Cluster, ask, background, case, failed, need, wait_for


def hang(db, terminate):
    holder, lone, block = db.connect(proxy=1), db.connect(), db.connect()
    holder.execute("BEGIN")
    holder.execute("SELECT FROM t FOR UPDATE")
    block.execute("BEGIN")
    replies = [background(ask, session, f"UPDATE t SET n = n + 1 WHERE id = {row}") for row, session in enumerate([lone, block])]
    primary, workers = db.primary(), db.worker_pids()
    wait_for(lambda: len(db.processes(primary, "wait_event_type = 'Lock'")) == 2, "the writes do not wait")
    backends, operator = db.processes(primary, "wait_event_type = 'Lock'"), db.server()
    db.freeze(workers)
    if terminate:
        need(all(ask(operator, f"SELECT pg_terminate_backend({pid})") is True for pid in backends), "the writes were not terminated")
    wait_for(lambda: not set(backends) & set(db.processes(primary)), "their backends have not ended")
    holder.execute("COMMIT")
    answers = [reply.result() for reply in replies]
    ask(block, "COMMIT")
    return answers, db.once("SELECT array_agg(n ORDER BY id) FROM t", proxy=1)


def steps(db):
    db.setup("CREATE TABLE t AS SELECT id, 0 AS n FROM generate_series(0, 1) id")
    answers, rows = hang(db, terminate=False)
    assert answers == ["UPDATE 1"] * 2 and rows == [1, 1], f"after a hang the writes got {answers}, and the rows are {rows}"
    answers, rows = hang(db, terminate=True)
    assert all(map(failed, answers)) and rows == [1, 1], f"the terminated writes got {answers}, and the rows are {rows}"


def under_both_rules(db):
    steps(db)
    db.cleanup.close()
    with Cluster() as open_to_all:
        steps(open_to_all)


case(under_both_rules, hba=[])
