"""A function's variables have the types of the caller's search path, also if that tenant was added after the function had run.

Steps: tenant a alone has a table prices, with numeric(10, 0). Its sessions call a function with a variable of that column's type.
    Tenant b is then added through the proxy, with numeric(10, 2), and new sessions store 1.25 with the function.
Expected: b.prices has 1.25.
Today: 1 is committed, with no error.
Cause: Statement.Compiles is set only while the name has several meanings. A backend that compiled the function before that has
    compiled.path == 0, suits everybody, and is then noted as b's.
"""
from lib import *


def steps(cluster):
    cluster.setup("CREATE SCHEMA a", "CREATE TABLE a.prices (n numeric(10, 0))", "SET search_path = a",
                  """CREATE FUNCTION public.store(x numeric) RETURNS void LANGUAGE plpgsql AS
                     $$ DECLARE v prices.n%TYPE := x; BEGIN INSERT INTO prices VALUES (v); END $$""")
    first = [cluster.connect(options="-c search_path=a,public") for _ in range(4)]
    for sql in "BEGIN", "SELECT store(5)", "COMMIT":
        for session in first:
            session.execute(sql)
    cluster.setup("CREATE SCHEMA b", "CREATE TABLE b.prices (n numeric(10, 2))")
    for _ in range(4):
        cluster.setup("SELECT store(1.25)", options="-c search_path=b,public")
    stored = cluster.once("SELECT string_agg(n::text, ' ') FROM b.prices")
    assert stored == "1.25 1.25 1.25 1.25", f"1.25 was stored as {stored}"


case(steps, direct=True)
