"""A Django process that retries after 53300, as the manual says, reads and stores the right times (D2, J1, J2).

Steps: the database's time zone is Europe/Berlin, and Django has USE_TZ. A shipment is due at 12:00 UTC. A worker makes its first query
while open transactions have every backend for 11 s, and tries again after 53300. It loads the shipment, marks it as booked, and saves it.
There is no fault. A web process with CONN_MAX_AGE keeps its connection likewise.
Expected: the shipment is read as due at 12:00 UTC and stays so, as directly, or the worker gets no further than an error.
Before the fix: it is read as 13:00 UTC, and saved so. Every time is wrong for as long as that connection lives.
Cause: the login succeeds with no backend, and Django's own `SET TIME ZONE 'UTC'` behind it gets 53300, which a server never gives to a SET.
Django keeps the connection, which it has only half set up, and never sends that SET again. Directly 53300 comes only in place of a connection.
internal/proxy/relay/assign.go and poolreset.go spare only custom settings and the search path. Any other SET queues and is refused like work.
"""

import contextlib
import json
import os
import subprocess
import sys
import threading
import time

from lib import ask, background, case, failed, need, need_program

PROGRAM = """
import json, sys, time, django
from django.conf import settings
login = json.loads(sys.argv[1])
settings.configure(USE_TZ=True, DATABASES={"default": dict(ENGINE="django.db.backends.postgresql", NAME=login["dbname"],
                   USER=login["user"], PASSWORD=login["password"], HOST=login["host"], PORT=login["port"])})
django.setup()
from django.db import Error, models

class Shipment(models.Model):
    due = models.DateTimeField()
    booked = models.BooleanField()

    class Meta:
        app_label, db_table = "freight", "shipments"

print("ready", flush=True)
input()
for attempt in range(20):
    try:
        shipment = Shipment.objects.get()
        shipment.booked = True
        shipment.save()
        print(shipment.due.isoformat())
        break
    except Error as error:
        if getattr(error.__cause__, "pgcode", None) not in ("40001", "57P03", "53300"):
            break
        time.sleep(0.5)
"""
BACKENDS = 12


@contextlib.contextmanager
def full_pool(db):
    """Open transactions, all of different shapes, take every backend."""
    over = threading.Event()

    def hold(session, n):
        while failed(ask(session, "BEGIN; SELECT pg_current_xact_id(), 1" + " + 1" * n)) and not over.wait(0.05):
            ask(session, "ROLLBACK")
        over.wait()
        ask(session, "ROLLBACK")

    sessions = [db.connect() for _ in range(0 if os.environ.get("CONTROL") else BACKENDS + 4)]
    holders = [background(hold, session, n) for n, session in enumerate(sessions)]
    time.sleep(7)
    yield
    over.set()
    for holder in holders:
        holder.result()


def steps(db):
    need_program([sys.executable, "-c", "import django, psycopg2"], "Django 3.2 (Debian: python3-django python3-psycopg2)")
    db.setup("CREATE TABLE shipments (id int PRIMARY KEY, due timestamptz, booked bool)",
             "INSERT INTO shipments VALUES (1, '2030-01-15 12:00+00', false)")
    with subprocess.Popen([sys.executable, "-c", PROGRAM, json.dumps(db.login())], text=True, bufsize=1,
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE) as worker:
        need(worker.stdout.readline() == "ready\n", "Django did not start")
        with full_pool(db):
            worker.stdin.write("\n")
            time.sleep(11)
        read = worker.communicate(timeout=30)[0].strip()
    stored = db.once("SELECT to_char(due AT TIME ZONE 'UTC', 'HH24:MI') FROM shipments")
    assert read in ("2030-01-15T12:00:00+00:00", "") and stored == "12:00", f"12:00 UTC was read as {read}, and is now stored as {stored} UTC"


case(steps, direct=True, backends=BACKENDS, settings={"timezone": "Europe/Berlin"})
