"""A domain's check goes by the session that stores the value, and not by the first session that used the domain on that backend (J1, B15, G7).

Steps: tenants share the domain discount, whose check calls a plain SQL function. That compares the value with most_discount(), which each
tenant's schema has: 50 for gold, and 10 for basic. Each session has one search path for life. A gold session gives a discount of 30,
and then a basic one tries to. The same is done with a check that reads a custom setting through a function that is labelled IMMUTABLE,
and with one whose function has the constant 'now'. No load is needed. With CONTROL=1 the first session of each pair is left out.
Expected: basic's 30 gets 23514, tenant b can store only its own name, and a new session may store the present time, as directly.
Before: basic's 30 is committed, tenant b can store only a's name, and every later session's now() is refused as lying in the future.
Cause: the server plans a domain's checks once for each backend, inlining and folding their functions, and keeps the result in its type cache.
Neither DISCARD PLANS nor another search path clears that. internal/proxy/relay/reuse/plans.go relies on those two for all code that a statement
runs, and reuse/compiled.go, which does replace a backend, knows only of PL/pgSQL's variables.
"""

import os

from lib import ask, case, failed

SCHEMA = [
    *[f"CREATE SCHEMA {tenant}; CREATE FUNCTION {tenant}.most_discount() RETURNS int LANGUAGE sql AS 'SELECT {most}'" for tenant, most in (("gold", 50), ("basic", 10))],
    "SET search_path = public, basic",
    "CREATE FUNCTION allowed(int) RETURNS bool LANGUAGE sql AS 'SELECT $1 <= most_discount()'",
    "CREATE DOMAIN discount AS int CHECK (allowed(VALUE))",
    "CREATE TABLE gold.orders (off discount); CREATE TABLE basic.orders (off discount)",
    "CREATE FUNCTION current_tenant() RETURNS text IMMUTABLE LANGUAGE sql AS $$ SELECT current_setting('app.tenant') $$",
    "CREATE DOMAIN own_tenant AS text CHECK (VALUE = current_tenant()); CREATE TABLE notes (tenant own_tenant)",
    "CREATE FUNCTION has_come(timestamptz) RETURNS bool LANGUAGE sql AS $$ SELECT $1 <= 'now' $$",
    "CREATE DOMAIN past AS timestamptz CHECK (has_come(VALUE)); CREATE TABLE visits (at past)",
]
# The first session's option and statement, the second's option, and its statements with whether each passes the check.
PAIRS = [
    ("search_path=gold,public", "INSERT INTO orders VALUES (30)", "search_path=basic,public", {"INSERT INTO orders VALUES (30)": False}),
    ("app.tenant=a", "INSERT INTO notes VALUES ('a')", "app.tenant=b", {"INSERT INTO notes VALUES ('a')": False, "INSERT INTO notes VALUES ('b')": True}),
    ("timezone=UTC", "INSERT INTO visits VALUES (now())", "timezone=UTC", {"INSERT INTO visits VALUES (now())": True}),
]


def steps(db):
    db.setup(*SCHEMA)
    wrong = []
    for first, opening, second, statements in PAIRS:
        if not os.environ.get("CONTROL"):
            with db.connect(options=f"-c {first}") as session:
                session.execute(opening)
        with db.connect(options=f"-c {second}") as session:
            for sql, passes in statements.items():
                answer = ask(session, sql)
                if (failed(answer) and answer.code == "23514") if passes else not failed(answer):
                    wrong.append(f"with {second}, {sql} got {answer[:10]}")
    assert not wrong, "; ".join(wrong)


case(steps, direct=True)
