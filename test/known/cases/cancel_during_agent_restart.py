"""A cancel stops its statement, also while the primary's agent restarts.

Steps: a write takes 2 s. Send SIGUSR2 to the primary's agent, and cancel the write while that restarts. The moment differs from round to round.
Expected: 57014.
Today: the write commits. With CONTROL=1 the agent is left alone.
"""

import os
import signal
import time

from lib import ask, background, case, failed, need, send_signal, within


def steps(db):
    db.setup("CREATE TABLE t (n int)")
    session = db.connect()
    for pause in 0.05, 0.1, 0.2, 0.3, 0.4:
        need(within(20, db.healthy), "the cluster is not whole")
        agent = db.nodes[db.primary()]["agent_pid"]
        answer = background(ask, session, "INSERT INTO t SELECT 1 FROM pg_sleep(2)")
        time.sleep(0.3)
        if not os.environ.get("CONTROL"):
            send_signal(signal.SIGUSR2, [agent])
        time.sleep(pause)
        session.cancel()
        assert failed(answer.result()), f"a write that was cancelled {pause} s after the signal gave {answer.result()}"
        time.sleep(1)


case(steps)
