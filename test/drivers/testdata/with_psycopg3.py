import threading

import psycopg

RECORD = "insert into ledger (n) values (%s)"

with psycopg.connect("", autocommit=True, prepare_threshold=0) as conn:
    conn.execute("select set_config(%s, %s, false)", ["app.driver", "psycopg3"])
    conn.execute("create table psycopg3_loads (id int primary key, city text)")
    conn.execute(RECORD, [1])

    with conn.pipeline(), conn.transaction():
        conn.execute(RECORD, [2])
        conn.execute("select gate()")
        conn.execute(RECORD, [3])

    with conn.transaction():
        with conn.transaction():
            conn.execute(RECORD, [99])
            raise psycopg.Rollback
        conn.execute(RECORD, [4])

    with conn.cursor(binary=True) as cur:
        with cur.copy("copy psycopg3_loads from stdin") as copy:
            for n in range(1000):
                copy.write_row((n, f"city {n}"))
        cur.executemany("update psycopg3_loads set city = %s where id = %s", [("Oslo", n) for n in range(50)])
        assert sum(n for n, in cur.stream("select id from psycopg3_loads where city = %s", ["Oslo"])) == 1225

    # More statements than the driver keeps, so that it sends DEALLOCATE for some.
    for n in range(150):
        assert conn.execute(f"select {n} + %s", [1]).fetchone() == (n + 1,)

    # A cancel that arrives before its statement is lost, so keep asking.
    done = threading.Event()

    def cancel():
        while not done.wait(0.2):
            conn.cancel()

    threading.Thread(target=cancel).start()
    try:
        conn.execute("select pg_sleep(60)")
        raise AssertionError("the sleep was not cancelled")
    except psycopg.errors.QueryCanceled:
        pass
    finally:
        done.set()
