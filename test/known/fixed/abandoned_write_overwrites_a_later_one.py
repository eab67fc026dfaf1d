"""A write does not begin after its statement_timeout, when its client has gone and may have written something newer.

Steps: a client has statement_timeout = 0.5 s. While its proxy is paused, it sets a shipment's status to 'loading', gives up after 1 s and hangs up, as a driver
does at its socket timeout. The status is then set to 'delivered' through the other proxy. Another client, with no timeout, hangs up on a write too.
Expected: after the RESUME the status stays 'delivered', and the other client's write is stored, as a server would store it.
Before the fix: the status went back to 'loading'. A full pool did the same, under JDBC with socketTimeout.
Cause: statement_timeout starts only on the backend, and a request kept its place in the queue when its client had gone.
"""

import socket
import time

from lib import ask, background, case, failed, need, socket_of, wait_for


def steps(db):
    db.setup("CREATE TABLE shipments (id int PRIMARY KEY, status text)", "INSERT INTO shipments VALUES (1, 'new'), (2, 'new')")
    console, sessions = db.connect(dbname="holdfast"), [db.connect(options="-c statement_timeout=500"), db.connect()]
    need(not failed(ask(console, "PAUSE")), "the proxy was not paused")
    writes = [background(ask, session, f"UPDATE shipments SET status = 'loading' WHERE id = {id}") for id, session in enumerate(sessions, 1)]
    wait_for(lambda: clients(console, "waiting") == 2, "the writes do not wait")
    time.sleep(1)
    for session, write in zip(sessions, writes):
        with socket_of(session) as connection:
            connection.shutdown(socket.SHUT_RDWR)
        write.result(60)
    other = db.connect(proxy=1)
    need(ask(other, "UPDATE shipments SET status = 'delivered' WHERE id = 1") == "UPDATE 1", "the second write failed")
    time.sleep(1)  # for the proxy to see that they have gone
    need(not failed(ask(console, "RESUME")), "the proxy was not resumed")
    wait_for(lambda: clients(console, "waiting") == 0 and ask(other, "SELECT status FROM shipments WHERE id = 2") == "loading",
             "the write that had no timeout was dropped")
    assert (stored := ask(other, "SELECT status FROM shipments WHERE id = 1")) == "delivered", f"'delivered' was acknowledged last, and the status is '{stored}'"


def clients(console, state):
    pools = console.execute("SHOW POOLS")
    column = [each.name for each in pools.description].index("cl_" + state)
    return sum(int(row[column]) for row in pools if row[0] == "app")


case(steps)
