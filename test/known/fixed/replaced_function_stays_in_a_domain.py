"""A new session goes by the present definition of a function in a domain's check or an index (J1, B15).

Steps: a session uses a domain and a unique index that call SQL functions. Those are replaced, and a new session stores what only the old ones allow.
Expected: 23514 and 23505, as directly.
Before: both rows are stored, for as long as the backend lives.
Cause: the backend has inlined the functions in its caches of types and relations, and the server does not clear those when one is replaced.
"""

from lib import case

FUNCTIONS = """CREATE OR REPLACE FUNCTION allowed(int) RETURNS bool LANGUAGE sql AS 'SELECT $1 <= {0}';
               CREATE OR REPLACE FUNCTION counts(int) RETURNS bool IMMUTABLE LANGUAGE sql RETURN $1 > {0}"""


def steps(db):
    db.setup(FUNCTIONS.format(50), "CREATE DOMAIN discount AS int CHECK (allowed(VALUE)); CREATE TABLE orders (off discount)",
             "CREATE TABLE seats (n int); CREATE UNIQUE INDEX ON seats (n) WHERE counts(n)")
    db.strangers("INSERT INTO orders VALUES (30)")
    db.strangers("DELETE FROM seats WHERE n = 1")
    db.setup(FUNCTIONS.format(10))
    for sql, code in ("INSERT INTO orders VALUES (30)", "23514"), ("INSERT INTO seats VALUES (30), (30)", "23505"):
        answers = {getattr(answer, "code", answer) for answer in db.strangers(sql)}
        assert answers == {code}, f"{sql} got {answers}"


case(steps, direct=True)
