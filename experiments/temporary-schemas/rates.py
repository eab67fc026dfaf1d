"""Measures sessions that make temporary objects, with pgbench through one proxy. Run it as a case: see test/known/cases/lib.py.

ONLY is a pattern for the loads, SPAN the seconds of each, CLIENTS their number, and BACKENDS the budget.
"""

import os
import re
import subprocess
import sys
import tempfile
import urllib.request

from psycopg.conninfo import conninfo_to_dict

sys.path.insert(0, os.path.join(os.path.dirname(__file__), "../../test/known/cases"))
from lib import case, pg_bin

FUNCTION = (r"CREATE OR REPLACE FUNCTION pg_temp.f(OUT n int) AS $$ BEGIN INSERT INTO log VALUES (1) RETURNING v INTO n; EXCEPTION WHEN unique_violation THEN NULL; END $$"
            r" LANGUAGE plpgsql \; SELECT * FROM pg_temp.f() \; DROP FUNCTION IF EXISTS pg_temp.f();")
FIND_OR_CREATE = f"BEGIN;\nSELECT v FROM kept;\n{FUNCTION}\nCOMMIT;"
TABLE = "CREATE TEMP TABLE t (n int);\nINSERT INTO t VALUES (1);\nSELECT count(*) FROM t;"
DROPPED = "CREATE TEMP TABLE t (n int PRIMARY KEY, at timestamptz DEFAULT now()) ON COMMIT DROP;\nINSERT INTO t VALUES (1);\nINSERT INTO log SELECT n FROM t;"
PLAIN = "BEGIN;\nSELECT v FROM kept;\nINSERT INTO log VALUES (1);\nCOMMIT;"
# Whether each transaction has a new session, and the scripts with their weights.
LOADS = {
    "no temporary object": (False, {PLAIN: 1}),
    "a new session makes a table": (True, {TABLE: 1}),
    "the same, and calls a function": (True, {TABLE + "\nSELECT one();": 1}),
    "the same, late in a block": (True, {f"BEGIN;\nINSERT INTO log VALUES (1);\n{TABLE}\nCOMMIT;": 1}),
    "each block makes one, lasting sessions": (False, {f"BEGIN;\n{DROPPED}\nCOMMIT;": 1}),
    "the same, late in the block": (False, {f"BEGIN;\nINSERT INTO log VALUES (1);\n{DROPPED}\nCOMMIT;": 1}),
    "the same, in 1 of 10 blocks": (False, {f"BEGIN;\nINSERT INTO log VALUES (1);\n{DROPPED}\nCOMMIT;": 1, PLAIN: 9}),
    "made and dropped, outside a block": (False, {TABLE + "\nDROP TABLE t;": 1}),
    "made and dropped, in a block": (False, {f"BEGIN;\n{TABLE}\nDROP TABLE t;\nCOMMIT;": 1}),
    "DROP IF EXISTS comes first": (False, {f"BEGIN;\nDROP TABLE IF EXISTS t;\n{TABLE}\nDROP TABLE t;\nCOMMIT;": 1}),
    "made from a query": (False, {"BEGIN;\nCREATE TEMP TABLE t ON COMMIT DROP AS SELECT v FROM kept;\nINSERT INTO log TABLE t;\nCOMMIT;": 1}),
    "with a serial column and an index": (False, {"BEGIN;\nCREATE TEMP TABLE t (id serial, n int) ON COMMIT DROP;\nCREATE INDEX ON t (n);\nINSERT INTO t (n) VALUES (1);\nANALYZE t;\nCOMMIT;": 1}),
    "made by a function": (False, {"SELECT staged();": 1}),
    "made and dropped by a function": (False, {"SELECT restaged();": 1}),
    "read by a function": (False, {f"BEGIN;\n{DROPPED}\nSELECT one();\nCOMMIT;": 1}),
    "findOrCreate, lasting sessions": (False, {FIND_OR_CREATE: 1}),
    "findOrCreate, new sessions": (True, {FIND_OR_CREATE: 1}),
    "findOrCreate in 1 of 10 new sessions": (True, {FIND_OR_CREATE: 1, PLAIN: 9}),
}


def steps(db):
    db.setup("CREATE TABLE log (v int)", "CREATE TABLE kept AS SELECT 1 v", "CREATE FUNCTION one() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 1; END'",
             "CREATE FUNCTION staged() RETURNS int LANGUAGE plpgsql AS 'BEGIN CREATE TEMP TABLE t (n int) ON COMMIT DROP; INSERT INTO t VALUES (1); RETURN (SELECT n FROM t); END'",
             "CREATE FUNCTION restaged() RETURNS int LANGUAGE plpgsql AS 'DECLARE r int; BEGIN DROP TABLE IF EXISTS u; CREATE TEMP TABLE u AS TABLE kept; SELECT v INTO r FROM u; DROP TABLE u; RETURN r; END'")
    server = db.server()

    def logins():
        return server.execute("SELECT sessions FROM pg_stat_database WHERE datname = current_database()").fetchone()[0]

    def bench(login, connects, scripts):
        with tempfile.TemporaryDirectory() as folder:
            command = [f"{pg_bin()}/pgbench", "-n", f"-c{os.environ.get('CLIENTS', 8)}", "-j2", f"-T{os.environ.get('SPAN', 10)}", *(["-C"] if connects else []), " ".join(f"{k}={v}" for k, v in login.items())]
            for i, (text, weight) in enumerate(scripts.items()):
                with open(f"{folder}/{i}", "w") as file:
                    file.write(text)
                command.insert(1, f"-f{folder}/{i}@{weight}")
            done = subprocess.run(command, capture_output=True, text=True)
        rate = re.search(r"tps = (\d+)", done.stdout)
        return rate[1] if rate else done.stderr[:200]

    def calls():
        with urllib.request.urlopen(db.proxies[0]["http"] + "/metrics") as page:
            return int(re.search(r'agent_requests_total\{kind="call"\} (\S+)', page.read().decode())[1])

    for n, (name, load) in enumerate(LOADS.items()):
        if re.search(os.environ.get("ONLY", ""), name):
            role = db.role(f"user{n}", "SUPERUSER")
            direct = bench({**conninfo_to_dict(db.nodes[db.primary()]["dsn"]), **role}, *load)
            opened, called = logins(), calls()
            rate = bench({**db.login(), **role}, *load)
            print(f"{name}: {rate} a second ({direct} directly), about {logins() - opened} backends opened, {calls() - called} calls to the agent", flush=True)


case(steps, backends=int(os.environ.get("BACKENDS", 100)))
