#!/usr/bin/python3
"""usage: tenfold.py HOLDFAST PG_BIN [PORT]

Asks one proxy for ten times each limit, with proxy.limits.memory at 1 GiB. Prints how each attempt
ended, how long it took, the longest wait of a light client beside it, and the proxy's peak memory.
"""

import contextlib
import json
import multiprocessing
import os
import socket
import struct
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg

MIB = 1 << 20


def message(kind, *fields):
    body = b"".join(field.encode() + b"\0" if isinstance(field, str) else field for field in fields)
    return kind + struct.pack("!i", len(body) + 4) + body


def parse(name, text):
    return message(b"P", name, text, bytes(2))


def bind(name, portal=""):
    return message(b"B", portal, name, bytes(6))


SYNC, EXECUTE = message(b"S"), message(b"E", "", bytes(4))


def connect():
    return psycopg.connect(dsn, autocommit=True, sslmode="disable")


def converse(chunks):
    """Sends the chunks and a last query, and returns the first error's code."""
    with connect() as session, socket.socket(fileno=os.dup(session.pgconn.socket)) as wire:
        wire.setblocking(True)

        def send():
            with contextlib.suppress(OSError):
                for chunk in chunks:
                    wire.sendall(chunk)
                wire.sendall(SYNC + message(b"Q", "rollback; select 'the end'"))

        threading.Thread(target=send, daemon=True).start()
        replies = wire.makefile("rb")
        while header := replies.read(5):
            body = replies.read(struct.unpack("!i", header[1:])[0] - 4)
            if header[:1] == b"E":
                wire.shutdown(socket.SHUT_RDWR)
                return body[body.index(b"\0C") + 2:][:5].decode()
            if header[:1] == b"D" and body.endswith(b"the end"):
                return "ok"
        return "closed"


def value(size):
    yield parse("", "select length($1::bytea)")
    yield b"B" + struct.pack("!ibbhhhi", size + 18, 0, 0, 1, 1, 1, size)
    yield from [bytes(MIB)] * (size // MIB)
    yield bytes(2) + EXECUTE


def batches(count, each, first=b""):
    yield first
    for start in range(0, count, 500):
        yield b"".join(map(each, range(start, min(start + 500, count))))


def together(count, work):
    with ThreadPoolExecutor(count) as pool:
        return dict(Counter(pool.map(lambda _: work(), range(count))))


def clients(count):
    sessions, endings = [], Counter()
    for _ in range(count):
        try:
            sessions.append(connect())
            endings["ok"] += 1
        except psycopg.OperationalError as error:
            endings["53300" if "too many clients" in str(error) else str(error)] += 1
    return dict(endings)


BEGIN = message(b"Q", "begin; select pg_current_xact_id()")
PAD = " " * (16 << 10)
ATTEMPTS = {
    "a message of 2,000 MiB": lambda: converse(value(2000 * MIB)),
    "a value of 250 MiB": lambda: converse(value(250 * MIB)),
    "a query of 200 MiB": lambda: converse([message(b"Q", "select length('" + "x" * 200 * MIB + "')")]),
    "100 values of 50 MiB at once": lambda: together(100, lambda: converse(value(50 * MIB))),
    "40,960 settings": lambda: converse(batches(40960, lambda i: message(b"Q", f"set app.s{i} = 'x'"))),
    "163,840 statements": lambda: converse(batches(163840, lambda i: parse(f"s{i}", f"select {i}"))),
    "16,000 statements of 160 KiB": lambda: converse(parse(f"s{i}", f"select {i}{PAD * 10}") + SYNC for i in range(16000)),
    "20,000 savepoints, each with a SET": lambda: converse(
        batches(20000, lambda i: message(b"Q", "savepoint a; set local app.s = 1; rollback to a"), BEGIN)),
    "a transaction of 1,875 MiB": lambda: converse(batches(120000, lambda i: parse("", "select 1" + PAD) + bind("") + EXECUTE, BEGIN)),
    "2,000 clients, against 200": lambda: clients(2000),
    # Last, since the server then walks a table of that size at the end of each transaction and savepoint.
    "600,000 portals": lambda: converse(batches(600000, lambda i: bind("s", f"p{i}"), BEGIN + parse("s", "select 1"))),
}


def light(worst):
    with connect() as session:
        while True:
            began = time.monotonic()
            session.execute("select 1")
            with worst.get_lock():
                worst.value = max(worst.value, time.monotonic() - began)
            time.sleep(0.002)


with tempfile.TemporaryDirectory() as folder:
    root = Path(folder)
    root.chmod(0o755)
    (root / "limits.toml").write_text('[proxy.limits]\nmemory = "1GiB"\nclients = 200\n')
    listing = root / "cluster" / "cluster.json"
    with subprocess.Popen([sys.argv[1], "up", "--dir", listing.parent, "--engine", "postgres", "--pg-bin", sys.argv[2], "--proxies", "1",
                           "--port", (sys.argv[3:] or ["6432"])[0], "--config", root / "limits.toml"],
                          stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as up:
        try:
            while not listing.exists():
                time.sleep(0.2)
            proxy = json.loads(listing.read_text())["proxies"][0]
            dsn, worst = proxy["dsn"], multiprocessing.Value("d")
            bystander = multiprocessing.Process(target=light, args=[worst], daemon=True)
            bystander.start()
            for name, attempt in ATTEMPTS.items():
                time.sleep(1)
                worst.value, began = 0, time.monotonic()
                ending, took = attempt(), time.monotonic() - began
                peak = int(Path(f"/proc/{proxy['pid']}/status").read_text().partition("VmHWM:")[2].split()[0]) >> 10
                assert bystander.is_alive(), "the light client failed"
                print(f"{name}: {ending} in {took:.1f} s, light {worst.value * 1000:.0f} ms, peak {peak} MiB", flush=True)
            bystander.terminate()
        finally:
            up.terminate()
