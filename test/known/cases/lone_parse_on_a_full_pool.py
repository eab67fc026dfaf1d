"""A request that only prepares a statement reports that statement's mistakes.

Steps: open transactions take every backend. A client prepares a read of a column that does not exist. With CONTROL=1 there are no such transactions.
Expected: it gets 42703, or is refused for want of a backend.
Today: it succeeds, and the error comes when the statement runs.
Cause: the proxy answers it, since a program with one thread could otherwise wait for itself (internal/proxy/relay/placing/idle.go).
"""

import os

from lib import SYNC, Wire, background, begin_write, case, failed, parse, within


def steps(db):
    db.setup("CREATE TABLE t (n int)")
    client = Wire(db.connect())
    if not os.environ.get("CONTROL"):
        blocks = [background(begin_write, session) for session in [db.connect() for _ in range(12)]]
        within(2, lambda: all(block.done() for block in blocks))  # some cannot begin
    answer = client.ask(parse("SELECT missing FROM t", "s"), SYNC)
    assert failed(answer), "the statement was prepared without an error"


case(steps, backends=8, replicas=0)
