"""A client that has had 08007 can look whether its statement took effect.

Steps: a CALL that commits, and an INSERT outside a block, wait for a row's lock, each under both protocols. The only node's agent is stopped, and its server runs on.
They get 08007, and then the lock is freed. That is done again, with the proxy's worker killed meanwhile.
Expected: their backends end without the agent, and nothing is stored.
Before the fix: each committed after its 08007.
Cause: only an agent could end a backend (Session.fence in internal/proxy/relay/unfenced.go).
"""

import signal
from pathlib import Path

from lib import SYNC, Wire, bind, case, execute, failed, parse, query, send_signal, value, wait_for, within

WAITERS = "SELECT count(*) FROM pg_stat_activity WHERE usename = 'caller' AND wait_event_type = 'Lock'"
WRITE = "INSERT INTO t SELECT id FROM gate FOR SHARE"


def steps(db):
    db.setup("CREATE TABLE gate AS SELECT 1 AS id", "CREATE TABLE t (id int)", "GRANT ALL ON gate, t TO PUBLIC",
             f"CREATE PROCEDURE store() LANGUAGE plpgsql AS $$ BEGIN {WRITE}; COMMIT; END $$")
    caller, agent = db.role("caller"), [db.nodes[db.primary()]["agent_pid"]]
    requests = [request for sql in ["CALL store()", WRITE] for request in [query(sql), parse(sql) + bind() + execute() + SYNC]]
    for worker_dies in [False, True]:
        holder, server = db.server(), db.server()
        holder.execute("BEGIN; SELECT FROM gate FOR UPDATE")
        clients = []
        for request in requests:
            clients.append(Wire(db.connect(**caller)))
            clients[-1].send(request)
            wait_for(lambda: value(server, WAITERS) == len(clients), "a write did not wait")
        db.freeze(agent)
        if worker_dies:
            send_signal(signal.SIGKILL, [pid for pid in db.proxy_pids() if b"HOLDFAST_WORKER=" in Path(f"/proc/{pid}/environ").read_bytes()])
        for client in clients:
            assert failed(got := client.reply()) and got.code == "08007", f"a write got {got!r}"
        assert within(30, lambda: value(server, WAITERS) == 0), "backends run on after their 08007"
        holder.execute("ROLLBACK")
        assert value(server, "SELECT count(*) FROM t") == 0, "a write has committed after its 08007"
        db.thaw(agent)
        wait_for(lambda: db.once("UPDATE gate SET id = 1 RETURNING id") == 1, "the agent did not return")


case(steps, replicas=0)
