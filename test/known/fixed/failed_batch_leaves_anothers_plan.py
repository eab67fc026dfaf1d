"""A function never answers by another session's time zone, whatever becomes of the requests that are stacked ahead of its call (J1, B15).

Steps: on a budget of 6, 32 clients in two time zones keep calling a PL/pgSQL function that has the constant timestamptz '2020-01-01'.
A quarter of them send a batch with one Sync, as JDBC and pgx do: another read, and then the call. That read sometimes fails, by a division by zero.
With CONTROL=1 it never fails.
Expected: each call gives midnight in its own session's zone, as directly.
Before: about 3 in 100 give the other zone's, with no error, mostly in sessions that have sent no batch and have had no error.
Cause: internal/proxy/relay/enter.go sends DISCARD PLANS just ahead of the batch's second statement, and reuse/plans.go, Admit, at once notes that
the backend's plans are this session's. Reads in the same zone are stacked behind it on that word (stacks.go), with no discard of their own.
The first statement's error has the server skip the discard. backend.go, forget, doubts the plans only for requests that are yet to be sent.
"""

import collections
import os
import struct
import threading

from lib import SYNC, Wire, background, bind, case, execute, failed, message, parse

MIDNIGHT = {"UTC": "1577836800", "Asia/Tokyo": "1577804400"}


def bind_one(name, text):
    return message(b"B", f"\0{name}\0".encode() + struct.pack("!hhi", 0, 1, len(text)) + text.encode() + bytes(2))


def client(session, zone, batches, stop, seen):
    wire, n = Wire(session), 0
    wire.send(parse("SELECT 10 / $1::int", "ratio"), parse("SELECT year_start()", "call"), SYNC)
    wire.reply()
    while not stop.is_set():
        n += 1
        ahead = [bind_one("ratio", "1" if os.environ.get("CONTROL") else str(n % 2)), execute()] if batches else []
        wire.send(*ahead, bind("call"), execute(), SYNC)
        answer = wire.reply()
        seen["failed" if failed(answer) else "right" if answer == MIDNIGHT[zone] else "wrong"] += 1


def steps(db):
    db.setup("CREATE FUNCTION year_start() RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN RETURN extract(epoch FROM timestamptz '2020-01-01'); END $$")
    stop, seen, zones = threading.Event(), collections.Counter(), list(MIDNIGHT) * 16
    sessions = [db.connect(options=f"-c timezone={zone}") for zone in zones]
    clients = [background(client, session, zones[i], i % 8 < 2, stop, seen) for i, session in enumerate(sessions)]
    stop.wait(2 if db.direct else 8)
    stop.set()
    for each in clients:
        each.result(30)
    assert seen["right"] and not seen["wrong"], f"{seen['wrong']} calls gave the other zone's midnight, and {seen['right']} their own"


case(steps, direct=True, backends=6)
