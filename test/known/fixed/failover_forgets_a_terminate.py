"""A write whose session was terminated does not take effect.

Steps: an ordinary role tries each server. Its write's backend is stopped, as if it were waiting for a core. Through the other proxy it terminates that session,
and the primary crashes.
Expected: the servers refuse the role, the write fails, and nothing is stored.
Versions: 15 and 18
"""

from lib import ask, background, case, failed, need, wait_for


def steps(db):
    db.setup("CREATE TABLE t (n int)")
    login = db.shut_out("writer")
    holder, writer, operator, waiters = db.server(), db.connect(**login), db.connect(proxy=1, **login), []
    terminate = f"SELECT pg_terminate_backend({writer.info.backend_pid})"
    holder.execute("BEGIN; LOCK t")
    write = background(ask, writer, "INSERT INTO t VALUES (1)")
    wait_for(lambda: waiters.extend(db.processes(db.primary(), "wait_event = 'relation' AND usename = 'writer'")) or waiters, "the write did not wait")
    db.freeze(waiters)
    need((signalled := ask(operator, terminate)) is True, f"the terminate gave {signalled}")
    db.fail_over()
    answer, rows = write.result(), db.once("SELECT count(*) FROM t")
    need(rows in (0, 1), rows)
    assert rows == 0 and failed(answer), f"the terminated write got {answer}, and {rows} rows are stored"


case(steps, hba=[])
