"""A session on the Unix socket outlives its worker as one on TCP does, with each write stored once (docs/keeper.md).

Steps: eight clients on the socket insert rows and read long replies. The worker is killed eight times, and upgraded once.
Expected: no connection closes, each reply is whole, and the rows are those that were acknowledged, or found after an 08007. New clients can still connect.
Cause: the kernel keeps no counts of a Unix socket's bytes, so a successor goes by what the system calls have left in shared memory.
"""

import signal
import threading

from lib import ask, background, case, failed, send_signal, wait_for


def steps(db):
    db.setup("CREATE TABLE t (id int)")
    stop, told = threading.Event(), [{} for _ in range(8)]

    def work(number):
        session = db.connect(host=str(db.shared))
        for row in range(number, 10**9, len(told)):
            answer = ask(session, f"INSERT INTO t VALUES ({row}) RETURNING repeat('{row} ', 500)")
            assert answer.code in ("40001", "08007") if failed(answer) else answer == f"{row} " * 500, f"row {row} got {answer:.100}"
            told[number][row] = not failed(answer) or answer.code == "08007" and ask(session, f"SELECT count(*) FROM t WHERE id = {row}") == 1
            if stop.is_set():
                return

    def carry_on():
        before = [len(rows) for rows in told]
        wait_for(lambda: all(client.done() or len(rows) > count + 5 for client, rows, count in zip(clients, told, before)), "the clients do not go on")

    clients = [background(work, number) for number in range(len(told))]
    for turn in range(9):
        carry_on()
        wait_for(lambda: len(db.worker_pids()) == 1, "there is no lone worker")
        old = db.worker_pids()
        send_signal(signal.SIGUSR2 if turn == 4 else signal.SIGKILL, old)
        wait_for(lambda: db.worker_pids() and old[0] not in db.worker_pids(), "the worker is not replaced")
    carry_on()
    stop.set()
    for client in clients:
        client.result(60)
    stored = [row for row, in db.connect(host=str(db.shared)).execute("SELECT id FROM t ORDER BY id")]
    assert stored == sorted(row for rows in told for row, acknowledged in rows.items() if acknowledged), "the rows are not those that were acknowledged"


case(steps, replicas=0, settings={"[proxy]\nunix_socket_dir": "{shared}"})
