"""What conflicting work does to a block whose reads replicas have answered. Usage: hazards.py DIR, as for rig.py, whose tables it needs."""
import json, os, subprocess, sys, threading, time

import psycopg

cluster = json.load(open(sys.argv[1] + "/cluster.json"))
proxy = cluster["proxies"][0]["dsn"]
connect = lambda dsn: psycopg.connect(dsn, autocommit=True, prepare_threshold=None)
primary = next(n["dsn"] for n in cluster["nodes"] if not connect(n["dsn"]).execute("select pg_is_in_recovery()").fetchone()[0])
COUNT, reader = "select count(*) from t", connect(proxy)
crowd = [subprocess.Popen([os.environ["PG_BIN"] + "/psql", proxy, "-qc", "select pg_sleep(60)"], stdout=subprocess.DEVNULL) for _ in range(6)]


def ask(conn, text):
    try:
        cursor = conn.execute(text)
        return cursor.fetchone()[0] if cursor.description else "done"
    except psycopg.Error as e:
        return e.sqlstate


def warm():
    ask(reader, "rollback")
    ask(reader, "create table if not exists t (n int)")
    ask(reader, "delete from t; insert into t values (1)")
    until = time.time() + 2
    while time.time() < until:
        for text in "begin", COUNT, COUNT, COUNT, "commit":
            ask(reader, text)


for name, dsn in ("through the proxy", proxy), ("on a direct login", primary):
    other = connect(dsn)
    warm()
    ask(reader, "begin"), ask(reader, COUNT), ask(other, "set lock_timeout = 300")
    print(f"TRUNCATE {name}:", ask(other, "truncate t"), "and the block then counts", ask(reader, COUNT), "(one server: 55P03, 1)")

    warm()
    print(f"LOCK NOWAIT {name}, after the last block:", ask(other, "begin; lock t nowait"), "(one server: done)")
    ask(other, "rollback")

    warm()
    ask(reader, "begin"), ask(reader, COUNT), ask(other, "set lock_timeout = 3000")
    waiter = threading.Thread(target=lambda: print("  and the ALTER:", ask(other, "alter table t alter n set default 0"), "(one server: done)"))
    waiter.start()
    time.sleep(0.3)
    began = time.time()
    print(f"A write past an ALTER that waits {name}:", ask(reader, "insert into t values (2)"), "after %.1f s (one server: at once)" % (time.time() - began))
    ask(reader, "commit"), waiter.join()
for sleeper in crowd:
    sleeper.kill()
