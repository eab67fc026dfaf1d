"""Times lookups by extensions' types, and counts those that replicas serve. Run it as a case, on a server that has pgvector and PostGIS."""

import os
import shutil
import statistics
import sys
import time

sys.path.insert(0, os.path.join(os.path.dirname(__file__), "../../test/known/cases"))
from lib import case

# An extension's column, its index, a value, and a condition that finds it.
LOADS = {"vector": ("vector(2)", "hnsw (v vector_l2_ops)", "[1,2]", "v <-> '[1,2]' < 1"), "postgis": ("geometry", "gist (v)", "POINT(1 2)", "v && 'POINT(1 2)'"),
         "citext": ("citext", "btree (v)", "a", "v = 'A'"), "ltree": ("ltree", "gist (v)", "a.b", "v <@ 'a'"), "hstore": ("hstore", "gin (v)", "a=>1", "v ? 'a'")}


def steps(db):
    folder, primary = db.once("SELECT setting FROM pg_config WHERE name = 'PKGLIBDIR'"), db.primary()
    for name, unknown in [(name, False) for name in LOADS] + [(name, True) for name in ("citext", "ltree", "hstore")]:
        (column, index, value, condition), database = LOADS[name], "unknown_" * unknown + name
        db.setup(f"CREATE DATABASE {database}")
        renamed = [f"UPDATE pg_proc SET probin = '{shutil.copy(f'{folder}/{name}.so', db.shared / f'my{name}.so')}' WHERE probin LIKE '%{name}'"] if unknown else []
        db.setup(f"CREATE EXTENSION {name}", *renamed, f"CREATE TABLE t AS SELECT '{value}'::{column} v", f"CREATE INDEX ON t USING {index}", dbname=database)
        with db.connect(dbname=database) as session:
            times, nodes = [], []
            for _ in range(300):
                began = time.perf_counter()
                (node,), = session.execute(f"SELECT current_setting('holdfast.node') FROM t WHERE {condition}").fetchall()
                times.append(time.perf_counter() - began)
                nodes.append(node)
        print(f"{database}: {statistics.median(times[100:]) * 1000:.2f} ms, {sum(node != primary for node in nodes[100:])} of 200 on replicas", flush=True)


case(steps)
