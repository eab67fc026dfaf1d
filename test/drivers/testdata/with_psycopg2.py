import io
import select

import psycopg2
import psycopg2.errors
import psycopg2.extras

conn = psycopg2.connect("")
cur = conn.cursor()
cur.execute("set app.driver = 'psycopg2'; set datestyle = 'ISO, DMY'")
cur.execute("create table psycopg2_loads (id serial primary key, city text unique, extra jsonb)")
cur.execute("insert into ledger (n) values (%s)", (1,))
conn.commit()

cur.execute("insert into ledger (n) values (%s)", (2,))
with conn.cursor("rows") as rows:
    rows.execute("select generate_series(1, 100)")
    first = rows.fetchmany(30)
    cur.execute("select gate()")
    assert [n for n, in first + rows.fetchall()] == list(range(1, 101))
cur.execute("insert into ledger (n) values (%s)", (3,))
conn.commit()

cur.copy_from(io.StringIO("Oslo\nLima\n"), "psycopg2_loads", columns=["city"])
psycopg2.extras.execute_values(
    cur, "insert into psycopg2_loads (city, extra) values %s", [("Kyiv", psycopg2.extras.Json({"t": 3}))])
blob = conn.lobject(mode="wb")
blob.write(b"manifest")
conn.commit()
assert conn.lobject(blob.oid, "rb").read() == b"manifest"
try:
    cur.execute("insert into psycopg2_loads (city) values ('Oslo')")
    raise AssertionError("a duplicate went in")
except psycopg2.errors.UniqueViolation:
    conn.rollback()

conn.autocommit = True
cur.execute("insert into ledger (n) values (4)")
cur.execute("insert into psycopg2_loads (city) values ('Pune')")
cur.execute("select city, extract(day from '01/02/2020'::date) from psycopg2_loads where id = lastval()")
assert cur.fetchone() == ("Pune", 1)

cur.execute("listen psycopg2")
with psycopg2.connect("") as other:
    other.cursor().execute("notify psycopg2, 'loaded'")
while not conn.notifies:
    assert select.select([conn], [], [], 30)[0]
    conn.poll()
assert conn.notifies[0].payload == "loaded"
