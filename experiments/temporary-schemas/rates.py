"""Measures sessions that make temporary objects, with pgbench through one proxy. Run it as a case: see test/known/cases/lib.py."""

import os
import re
import subprocess
import sys
import tempfile

sys.path.insert(0, os.path.join(os.path.dirname(__file__), "../../test/known/cases"))
from lib import case, pg_bin

FUNCTION = (r"CREATE OR REPLACE FUNCTION pg_temp.f(OUT n int) AS $$ BEGIN INSERT INTO log VALUES (1) RETURNING v INTO n; EXCEPTION WHEN unique_violation THEN NULL; END $$"
            r" LANGUAGE plpgsql \; SELECT * FROM pg_temp.f() \; DROP FUNCTION IF EXISTS pg_temp.f();")
FIND_OR_CREATE = f"BEGIN;\nSELECT v FROM kept;\n{FUNCTION}\nCOMMIT;"
TABLE = "CREATE TEMP TABLE t (n int);\nINSERT INTO t VALUES (1);\nSELECT count(*) FROM t;"
PLAIN = "BEGIN;\nSELECT v FROM kept;\nINSERT INTO log VALUES (1);\nCOMMIT;"
# Whether each transaction has a new session, and the scripts with their weights.
LOADS = {
    "a new session makes a table": (True, {TABLE: 1}),
    "the same, and calls a function": (True, {TABLE + "\nSELECT one();": 1}),
    "the same, late in a block": (True, {f"BEGIN;\nINSERT INTO log VALUES (1);\n{TABLE}\nCOMMIT;": 1}),
    "findOrCreate, lasting sessions": (False, {FIND_OR_CREATE: 1}),
    "findOrCreate, new sessions": (True, {FIND_OR_CREATE: 1}),
    "findOrCreate in 1 of 10 new sessions": (True, {FIND_OR_CREATE: 1, PLAIN: 9}),
}


def steps(db):
    db.setup("CREATE TABLE log (v int)", "CREATE TABLE kept AS SELECT 1 v", "CREATE FUNCTION one() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 1; END'")
    server = db.server()

    def logins():
        return server.execute("SELECT sessions FROM pg_stat_database WHERE datname = current_database()").fetchone()[0]

    for n, (name, (connects, scripts)) in enumerate(LOADS.items()):
        login = {**db.login(), **db.role(f"user{n}", "SUPERUSER")}
        with tempfile.TemporaryDirectory() as folder:
            command = [f"{pg_bin()}/pgbench", "-n", "-c8", "-j2", "-T10", *(["-C"] if connects else []), " ".join(f"{k}={v}" for k, v in login.items())]
            for i, (text, weight) in enumerate(scripts.items()):
                with open(f"{folder}/{i}", "w") as file:
                    file.write(text)
                command.insert(1, f"-f{folder}/{i}@{weight}")
            before, done = logins(), subprocess.run(command, capture_output=True, text=True)
        rate = re.search(r"tps = (\d+)", done.stdout)
        print(f"{name}: {rate and rate[1]} a second, about {logins() - before} backends opened", done.stderr[:200], flush=True)


case(steps)
