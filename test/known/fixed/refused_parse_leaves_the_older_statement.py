"""After a Parse of the unnamed statement has failed, a Bind does not run the statement before it (B10, B7, J1, J4).

Steps: with libpq, a session runs `DELETE FROM orders WHERE id = $1` by PQexecParams. Later, in a pipeline, it prepares and describes
`SELECT ... FROM orders WHERE id = $1` as the unnamed statement, and runs it for order 2 behind a Sync. Open transactions have every
backend for 11 s. There is no fault. Directly, the Parse is made to fail by a lock and a statement_timeout.
Expected: order 2 is read, or both requests fail. A server drops the unnamed statement as soon as it gets a Parse, and gives the Bind 26000.
Before the fix: the Parse gets 53300, and the Bind then runs the old DELETE with the new value. Order 2 is gone.
Cause: internal/proxy/relay/extended.go, parse, drops the unnamed statement only once enter has succeeded, or in a failed block.
A Parse that is refused or cancelled while it waits for a backend or a primary leaves the older one in place.
"""

import contextlib
import os
import threading
import time

from lib import ask, background, case, failed

BACKENDS = 12


@contextlib.contextmanager
def full_pool(db):
    """Open transactions, all of different shapes, take every backend."""
    over = threading.Event()

    def hold(session, n):
        while failed(ask(session, "BEGIN; SELECT pg_current_xact_id(), 1" + " + 1" * n)) and not over.wait(0.05):
            ask(session, "ROLLBACK")
        over.wait()
        ask(session, "ROLLBACK")

    sessions = [db.connect() for _ in range(0 if os.environ.get("CONTROL") else BACKENDS + 4)]
    holders = [background(hold, session, n) for n, session in enumerate(sessions)]
    time.sleep(7)
    yield
    over.set()
    for holder in holders:
        holder.result()


def read_order(link):
    """Sends the pipeline, and returns each result's SQLSTATE or tag."""
    link.enter_pipeline_mode()
    link.send_prepare(b"", b"SELECT id FROM orders WHERE id = $1")
    link.send_describe_prepared(b"")
    link.pipeline_sync()
    yield
    link.send_query_prepared(b"", [b"2"])
    link.pipeline_sync()
    results, syncs = [], 0
    while syncs < 2:
        if (result := link.get_result()) is not None:
            syncs += result.status == 10  # PGRES_PIPELINE_SYNC
            results.append(result.error_field(ord("C")) or result.command_status)
    yield [result.decode() for result in results if result]


def steps(db):
    db.setup("CREATE TABLE orders AS SELECT generate_series(1, 3) AS id")
    session = db.connect(options="-c statement_timeout=1s")
    session.pgconn.exec_params(b"DELETE FROM orders WHERE id = $1", [b"1"])
    pipeline = read_order(session.pgconn)
    with table_locked(db) if db.direct else full_pool(db):
        next(pipeline)
        time.sleep(5)
        results = background(next, pipeline)
        time.sleep(0 if db.direct else 6)
    results, left = results.result(20), db.once("SELECT array_agg(id ORDER BY id) FROM orders")
    assert left == [2, 3], f"a read of order 2 got {results}, and the orders left are {left}"


@contextlib.contextmanager
def table_locked(db):
    holder = db.connect()
    ask(holder, "BEGIN; LOCK orders")
    yield
    ask(holder, "ROLLBACK")


case(steps, direct=True, backends=BACKENDS)
