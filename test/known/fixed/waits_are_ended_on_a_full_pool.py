"""What ends a wait gets a backend, even from waiters that cannot start over.

Steps: on a budget of 6, lock a row by a prepared transaction or on a direct connection. Six blocks each write elsewhere, and then wait for that row.
End their wait: by COMMIT PREPARED or ROLLBACK PREPARED, through either proxy, from a new session that first looks the transaction up, or by a signal.
Expected: that succeeds, every block commits, and the fleet is back within its budget.
Before: it got 08007 or 53300, and the blocks waited for ever.
Versions: 15 and 18
"""

from lib import ask, background, case, failed, value, wait_for

BACKENDS, WRITE = 6, "UPDATE stock SET n = n + 1"
WAITING = "SELECT count(*) FROM pg_stat_activity WHERE wait_event_type = 'Lock'"
HELD = "SELECT count(*) FROM pg_stat_activity WHERE usename = 'clerk'"


def steps(db):
    clerk = db.role("clerk", "SUPERUSER")
    db.setup("CREATE TABLE stock AS SELECT 0 AS n", "CREATE TABLE orders (n int)")
    server, blocks, near, far = db.server(), [db.connect(**clerk) for _ in range(BACKENDS)], db.connect(**clerk), db.connect(proxy=1, **clerk)

    def recover(_):
        manager = db.connect(application_name="recovery", **clerk)
        manager.execute("SET extra_float_digits = 3")
        return ask(manager, f"COMMIT PREPARED '{value(manager, 'SELECT gid FROM pg_prepared_xacts')}'")

    forms = {
        "COMMIT PREPARED": lambda _: ask(near, "COMMIT PREPARED 'branch'"),
        "ROLLBACK PREPARED on the other proxy": lambda _: ask(far, "ROLLBACK PREPARED 'branch'"),
        "recovery": recover,
        "signal to terminate": lambda pid: ask(near, f"SELECT pg_terminate_backend({pid})"),
        "signal to cancel": lambda pid: ask(far, f"SELECT pg_cancel_backend({pid})"),
    }
    for name, end in forms.items():
        holder = db.server()
        pid = value(holder, "SELECT pg_backend_pid()")
        if name.startswith("signal"):
            background(ask, holder, f"{WRITE}; SELECT pg_sleep(60)")
            wait_for(lambda: value(server, f"SELECT wait_event FROM pg_stat_activity WHERE pid = {pid}") == "PgSleep", "the holder did not start")
        else:
            holder.execute(f"BEGIN; {WRITE}; PREPARE TRANSACTION 'branch'")
        for block in blocks:
            block.execute("BEGIN; INSERT INTO orders VALUES (1)")
        waits = [background(ask, block, f"{WRITE}; COMMIT") for block in blocks]
        wait_for(lambda: value(server, WAITING) == BACKENDS, "the blocks did not wait")
        assert not failed(answer := end(pid)), f"{name} got {answer}"
        assert {each.result(15) for each in waits} == {"UPDATE 1"}, name
        wait_for(lambda: value(server, HELD) <= BACKENDS, f"after {name} the budget stayed overdrawn")
    assert value(server, "SELECT count(*) FROM orders") == len(forms) * BACKENDS


case(steps, backends=BACKENDS, replicas=0, settings={"max_prepared_transactions": "10"})
