"""An index's predicate and a domain's check go by the session that writes, at no cost to sessions that do not differ (J1, B15).

Steps: a unique index covers the rows of the session's tenant, through a function that is labelled IMMUTABLE. A domain's check calls a function
that reads a constant by the time zone, and another one that only one role may execute. Others fold the search path and bytea_output.
For each, one session uses it, and then a second that
differs does so in a block that has already written. Last, sessions in several zones and paths use an ordinary wrapper in an index and a domain.
Expected: the second session gets what it gets directly, and no 40001. The ordinary sessions cost no backend, and two zones keep one each.
Cause: a backend plans those expressions once, and no DISCARD clears them.
"""

from lib import ask, case, failed, value

SCHEMA = [
    "CREATE FUNCTION tenant() RETURNS text IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN RETURN current_setting('app.tenant'); END $$",
    "CREATE TABLE seats (tenant text, n int); CREATE UNIQUE INDEX ON seats (n) WHERE tenant = tenant()",
    "CREATE FUNCTION is_new(timestamptz) RETURNS bool LANGUAGE sql AS $$ SELECT $1 >= '2020-01-01' $$",
    "CREATE DOMAIN recent AS timestamptz CHECK (is_new(VALUE)); CREATE TABLE visits (at recent)",
    "CREATE FUNCTION is_small(int) RETURNS bool LANGUAGE sql RETURN $1 < 10",
    "CREATE DOMAIN small AS int CHECK (is_small(VALUE)); CREATE TABLE sizes (n small); CREATE TABLE log (n int)",
    "CREATE ROLE trusted; CREATE ROLE other; GRANT ALL ON sizes, log TO trusted, other",
    "REVOKE EXECUTE ON FUNCTION is_small FROM PUBLIC; GRANT EXECUTE ON FUNCTION is_small TO trusted",
    "CREATE FUNCTION trimmed(text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT reverse(btrim($1))'",
    "CREATE FUNCTION plain(text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT lower(public.trimmed($1))'",
    "CREATE FUNCTION filled(text) RETURNS bool LANGUAGE sql AS $$ SELECT plain($1) ~ '^[a-z0-9]{1,9}$' $$",
    "CREATE DOMAIN word AS text CHECK (filled(VALUE)); CREATE TABLE words (w word); CREATE INDEX ON words (plain(w))",
    "CREATE FUNCTION home(int) RETURNS text IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN RETURN current_schemas(false)::text; END $$",
    "CREATE DOMAIN homely AS text CHECK (VALUE = home(1)); CREATE DOMAIN shown AS text CHECK (VALUE = 'ab'::bytea::text)",
    *[f"CREATE SCHEMA t{n}; CREATE TABLE t{n}.own (n int)" for n in range(4)],
]
# The first session's option and statement, the second's, and the second's SQLSTATE.
PAIRS = [
    ("app.tenant=a", "UPDATE seats SET n = n", "app.tenant=b", "INSERT INTO seats VALUES ('b', 1), ('b', 1)", "23505"),
    ("timezone=Asia/Tokyo", "INSERT INTO visits VALUES (now())", "timezone=UTC", "INSERT INTO visits VALUES ('2019-12-31 20:00+00')", "23514"),
    ("role=trusted", "INSERT INTO sizes VALUES (1)", "role=other", "INSERT INTO sizes VALUES (1)", "42501"),
    ("search_path=t0,public", "SELECT '{t0,public}'::homely, txid_current()", "search_path=t1,public", "SELECT '{t0,public}'::homely", "23514"),
    ("bytea_output=escape", "SELECT 'ab'::shown, txid_current()", "bytea_output=hex", "SELECT 'ab'::shown", "23514"),
]


def steps(db):
    db.setup(*SCHEMA, options="-c app.tenant=a")
    for first, opening, second, sql, code in PAIRS:
        db.setup(opening, options=f"-c {first}")
        with db.connect(options=f"-c {second}") as session:
            session.execute("BEGIN")
            session.execute("INSERT INTO log VALUES (1)")
            answer = ask(session, sql)
            assert failed(answer) and answer.code == code, f"with {second}, {sql} got {answer}"
            session.execute("ROLLBACK")
    if db.direct:
        return
    sessions = [db.connect(options=f"-c search_path=t{n},public -c timezone=Etc/GMT+{n}") for n in range(4)]
    server, logins = db.server(), "SELECT sessions FROM pg_stat_database WHERE datname = current_database()"
    before = value(server, logins)
    for session in sessions * 50:
        session.execute("INSERT INTO words VALUES ('a')")
    opened = value(server, logins) - before
    assert opened < 50, f"200 ordinary inserts took {opened} logins"
    for session in sessions[:2] * 100:
        session.execute("INSERT INTO public.visits VALUES (now())")
    opened = value(server, logins) - before - opened
    assert opened < 50, f"200 inserts in two zones took {opened} logins"


case(steps, direct=True)
