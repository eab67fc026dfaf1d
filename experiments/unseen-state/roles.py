"""Measures a DO that is not understood, beside 20 databases in use. Run it as a case: see test/known/cases/lib.py."""

import os
import statistics
import sys
import time

sys.path.insert(0, os.path.join(os.path.dirname(__file__), "../../test/known/cases"))
from lib import case


def steps(db):
    for n in range(20):
        db.setup(f"CREATE DATABASE d{n}")
        db.setup("SELECT 1", dbname=f"d{n}")
    db.setup("CREATE TABLE jobs AS SELECT 'SELECT 1' sql")
    time.sleep(3)
    session, times = db.connect(), []
    for _ in range(200):
        began = time.perf_counter()
        session.execute("DO $$BEGIN EXECUTE (SELECT sql FROM jobs); END$$")
        times.append(time.perf_counter() - began)
    print(f"{statistics.median(times) * 1000:.2f} ms")


case(steps, replicas=0)
