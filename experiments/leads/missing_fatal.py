"""Looks for a session that has lost state at an overloaded failover, and goes on or is closed without FATAL 08006.

usage: PYTHONPATH=test/known/cases ROUNDS=10 /usr/bin/python3 experiments/leads/missing_fatal.py, with a case's HOLDFAST, PG_BIN and PORT
"""

import collections
import itertools
import os
import random
import signal
import struct
import threading
import time

from lib import SYNC, Wire, ask, background, bind, case, execute, parse, query, send_signal, wait_for

# How each is made, and a statement that fails unless the session has it.
STATES = {
    "table": ("CREATE TEMP TABLE mine AS SELECT 1", "TABLE mine"),
    "cursor": ("DECLARE c CURSOR WITH HOLD FOR SELECT generate_series(1, 2001)", "MOVE FIRST FROM c"),
    "locks": ("SELECT count(pg_advisory_lock({n}, g)) FROM generate_series(1, 257) g",
              "SELECT 1 / count(*) FROM pg_locks WHERE locktype = 'advisory' AND classid = {n} AND objid = 1"),
    "seed": ("SELECT setseed(0.5)", "SELECT random()"),
}
HABITS = {
    "idle": None,
    "idle in a block": None,
    "idle in a failed block": None,
    "busy": lambda use: query(use),
    "writes": lambda use: query(f"BEGIN; INSERT INTO t VALUES (1); {use}; COMMIT"),
    "pipelines": lambda use: (parse(use) + bind() + execute() + SYNC) * 20,
    "pings": lambda use: query(""),
    "sleeps": lambda use: query(f"SELECT pg_sleep(0.5); {use}"),
}


def watch(client, request, deadline):
    """Returns how the session has ended."""
    owed = 0
    while True:
        if request and not owed:
            if time.monotonic() > deadline[0]:
                return "WENT ON"
            time.sleep(random.random() / 10)
            client.send(request)
            owed = request.count(SYNC) or 1
        try:
            header = client.input.read(5)
            body = header and client.input.read(struct.unpack("!i", header[1:])[0] - 4)
        except TimeoutError:
            return "SILENT"
        except ConnectionError:
            return "RESET WITHOUT FATAL"
        if not header:
            return "CLOSED WITHOUT FATAL"
        owed -= header[:1] == b"Z"
        if header[:1] == b"E":
            fields = {field[:1]: field[1:].decode() for field in body.split(b"\0")}
            if fields[b"V"] == "FATAL":
                return "ended" if fields[b"C"] == "08006" else f"FATAL {fields[b'C']}"
            if fields[b"C"] in ("42P01", "34000", "22012"):
                return "WENT ON WITHOUT ITS STATE"


def crowd(db, proxy, stop):
    client = Wire(db.connect(proxy=proxy))
    while not stop.is_set():
        client.send(query("INSERT INTO t SELECT 1 FROM pg_sleep(0.2)"))
        client.reply()
    client.socket.close()


def steps(db):
    db.setup("CREATE TABLE t (n int)")
    outcomes = collections.Counter()
    for turn in range(int(os.environ.get("ROUNDS", "3"))):
        wait_for(db.healthy, "the cluster is not whole")
        deadline, stop, sessions = [float("inf")], threading.Event(), []
        for n, ((state, (make, use)), (habit, request)) in enumerate(itertools.product(STATES.items(), HABITS.items())):
            session = db.connect(proxy=(n + n // 8) % 2)
            session.execute(make.format(n=n))
            if "block" in habit:
                session.execute("BEGIN")
                ask(session, "SELECT 1 / 0" if "failed" in habit else "SELECT 1")
            sessions.append((state, habit, Wire(session), request and request(use.format(n=n))))
        load = [background(crowd, db, i % 2, stop) for i in range(300)]
        time.sleep(2)
        watchers = [background(watch, client, request, deadline) for _, _, client, request in sessions]
        time.sleep(1)
        workers = db.worker_pids()
        starved = background(time.sleep, 0)
        if turn % 2:  # the first proxy also stands still for part of the failover
            pause = random.random() * 4
            starved = background(lambda: (time.sleep(random.random() / 2), send_signal(signal.SIGSTOP, workers), time.sleep(pause), send_signal(signal.SIGCONT, workers)))
        if turn % 3 == 2:  # its host falls silent
            pids, epoch = db.node_pids(db.primary()), db.status()["epoch"]
            db.freeze(pids)
            time.sleep(8)
            db.thaw(pids)
            wait_for(lambda: db.status().get("epoch", 0) > epoch, "there was no failover")
        else:
            db.fail_over()
        starved.result()
        deadline[0] = time.monotonic() + 15
        for (state, habit, _, _), watcher in zip(sessions, watchers):
            outcomes["ended" if watcher.result() == "ended" else f"{state}, {habit}: {watcher.result()}"] += 1
        stop.set()
        for client in load:
            client.exception()
        for session in db.sessions:
            session.close()
        print(turn + 1, dict(outcomes), flush=True)
    assert set(outcomes) == {"ended"}, dict(outcomes)


case(steps, backends=64)
