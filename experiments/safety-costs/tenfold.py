#!/usr/bin/python3
"""usage: tenfold.py HOLDFAST PG_BIN [PORT [WORDS]]

Asks one proxy for ten times each limit, with proxy.limits.memory at 1 GiB. Prints how each attempt
ended, how long it took, the longest wait of a light client beside it, and the proxy's peak memory.
With WORDS, it makes only the attempts whose names match that regular expression.
"""

import contextlib
import json
import multiprocessing
import os
import re
import resource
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


def queries(*texts):
    return converse(message(b"Q", text) for text in texts)


def dial(address=None):
    login = psycopg.conninfo.conninfo_to_dict(dsn)
    return socket.create_connection(address or (login["host"], int(login["port"])), timeout=60)


def startup(*fields):
    return message(b"", struct.pack("!i", 3 << 16), "user", "postgres", "database", "app", *fields, "")


def before_login(chunks, pause=0):
    """Returns the code of the error with which the proxy closes the connection."""
    with dial() as wire:
        def send():
            with contextlib.suppress(OSError):
                for chunk in chunks:
                    wire.sendall(chunk)
                    time.sleep(pause)

        threading.Thread(target=send, daemon=True).start()
        replies = b""
        with contextlib.suppress(ConnectionError):
            while more := wire.recv(4096):
                replies += more
        return replies.partition(b"FATAL\0C")[2][:5].decode() or "closed"


def flood(address, count):
    """Opens silent connections, and says how many of them are still open a second later."""
    host, _, port = address.removeprefix("http://").rstrip("/").rpartition(":")
    with contextlib.ExitStack() as stack:
        wires, kept = [stack.enter_context(dial((host, int(port)))) for _ in range(count)], 0
        time.sleep(1)
        for wire in wires:
            wire.setblocking(False)
            try:
                wire.recv(1)
            except BlockingIOError:
                kept += 1
            except ConnectionError:
                pass
        return f"{kept} kept, then a write: {queries('select pg_current_xact_id()')}"


def deaf_listener(size):
    with connect() as listener:
        listener.execute("listen deaf")
        sent = queries(*["select count(pg_notify('deaf', n || repeat('x', 7900))) from generate_series(1, 1000) n"] * (size // 7900000))
        try:
            listener.execute("select 1")
            return f"{sent}, listener ok"
        except psycopg.Error as error:
            return f"{sent}, listener {error.sqlstate}"


def huge(kind, size):
    yield kind + struct.pack("!i", size + 4)
    yield from [bytes(MIB)] * (size // MIB)


def failing(count):
    with connect() as session:
        for _ in range(count):
            with contextlib.suppress(psycopg.errors.UndefinedColumn):
                session.execute(f"select c{os.urandom(8).hex()}")
    return "ok"


NOISY = """create table noisy (n int); create function noise() returns trigger language plpgsql as $$ begin
    for i in 1..10240 loop raise notice '%', repeat('x', 8192); end loop; return null; end $$;
    create constraint trigger noise after insert on noisy initially deferred for each row execute function noise()"""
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
    "a CopyData of 2,000 MiB": lambda: converse([message(b"Q", "create table c (v text); copy c from stdin"), *huge(b"d", 2000 * MIB)]),
    "40,960 settings in one Query": lambda: queries("".join(f"set app.q{i} = 'x';" for i in range(40960))),
    "40,960 settings by computed names": lambda: queries("select count(set_config('app.c' || n, 'x', false)) from generate_series(1, 40960) n"),
    "81,920 settings, each reset": lambda: converse(batches(81920, lambda i: message(b"Q", f"set app.r{i} = 'x'; reset app.r{i}"))),
    "4,000 settings of 1 MiB": lambda: converse(message(b"Q", f"set app.v{i} = '{i}{PAD * 64}'") for i in range(4000)),
    "163,840 statements by PREPARE": lambda: converse(batches(163840, lambda i: message(b"Q", f"prepare s{i} as select {i}"))),
    "163,840 statements in one Query": lambda: queries("".join(f"prepare s{i} as select {i};" for i in range(163840))),
    "5,000 statements run on one backend": lambda: converse(
        batches(10000, lambda i: (parse(f"s{i}", f"select {i}") if i < 5000 else b"") + bind(f"s{i % 5000}") + EXECUTE, BEGIN)),
    "190 transactions for 100 backends": lambda: together(190, lambda: converse([BEGIN, message(b"Q", "select pg_sleep(12)")])),
    "80 MiB of notices at a commit": lambda: queries(NOISY, "insert into noisy values (1)"),
    "a row of 900 MiB at a commit": lambda: queries("create table r (n int)", "insert into r values (1) returning repeat('x', 900 << 20)"),
    "700 MiB of notifications, unread": lambda: deaf_listener(700 * MIB),
    "a statement nested 10,000 deep": lambda: queries("select " + "(" * 10000 + "1" + ")" * 10000),
    "a statement of 5 MiB without constants": lambda: queries("select " + ",".join(f"abs(c{i})" for i in range(450000))),
    "a function of 40 MiB": lambda: queries("set check_function_bodies = off; create function vast() returns void language plpgsql as $$ begin "
                                            + "perform abs(1);" * (40 * MIB // 15) + " end $$", "select 1", "drop function vast"),
    "10,000 kinds of statement that fail": lambda: together(10, lambda: failing(1000)),
    "5,120 busy sequences": lambda: queries("".join(f"create sequence q{i};" for i in range(5120)),
                                            *[f"begin; select nextval('q{i % 5120}'); rollback" for i in range(10240)]),
    "a start-up packet of 100,000 bytes": lambda: before_login([startup("options", "x" * 100000)]),
    "a password message of 640 KiB": lambda: before_login([startup(), message(b"p", bytes(640 << 10))], 0.2),
    "a login of 30 s, against 3": lambda: before_login([bytes([b]) for b in startup()], 0.9),
    "2,000 silent clients": lambda: flood("{host}:{port}".format(**psycopg.conninfo.conninfo_to_dict(dsn)), 2000),
    "480 connections to the status port": lambda: flood(proxy["http"], 480),
    "5,120 connections to an agent": lambda: flood(re.search(r'agent = .([\d.:]+)', (listing.parent / "conf" / "db1.toml").read_text())[1], 5120),
    # Last, since the server then walks a table of that size at the end of each transaction and savepoint.
    "600,000 portals": lambda: converse(batches(600000, lambda i: bind("s", f"p{i}"), BEGIN + parse("s", "select 1"))),
}


def light(worst):
    with connect() as session:
        while True:
            began = time.monotonic()
            try:
                session.execute("select 1")
            except psycopg.errors.TooManyConnections:
                print("the light client got 53300", flush=True)
            with worst.get_lock():
                worst.value = max(worst.value, time.monotonic() - began)
            time.sleep(0.002)


resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
with tempfile.TemporaryDirectory() as folder:
    root = Path(folder)
    root.chmod(0o755)
    (root / "limits.toml").write_text('[proxy.limits]\nmemory = "1GiB"\nclients = 200\nlogin_timeout = "3s"\n')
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
                if not re.search((sys.argv[4:] or [""])[0], name):
                    continue
                time.sleep(1)
                worst.value, began = 0, time.monotonic()
                ending, took = attempt(), time.monotonic() - began
                peak = int(Path(f"/proc/{proxy['pid']}/status").read_text().partition("VmHWM:")[2].split()[0]) >> 10
                assert bystander.is_alive(), "the light client failed"
                print(f"{name}: {ending} in {took:.1f} s, light {worst.value * 1000:.0f} ms, peak {peak} MiB", flush=True)
            bystander.terminate()
        finally:
            up.terminate()
