"""All statements of one Query have one statement_timestamp(), as on a direct connection (docs/compatibility.md; J1).

Steps: with no fault, one Query stores two rows that are stamped by a default, a trigger or a call. Between them is each thing at which the proxy would cut it.
Other Queries stamp a row, and then delete those that are older than the Query.
Expected: both rows have the same time, and no row is deleted. A Query that also needs a stand-in, or leaves a savepoint or uses a cursor, may get a clear error, and then stores nothing.
Before: they were committed with different times, and the row was deleted.
Versions: 15 and 18
"""

from lib import ask, case, failed, refused, value

ROW, NAP = "INSERT INTO entries DEFAULT VALUES", "SELECT pg_sleep(0.01)"
BEGAN, COPIED = "INSERT INTO entries VALUES (now())", "INSERT INTO entries SELECT * FROM made"
BETWEEN = ["SELECT 1", "LOCK totals", "COMMIT", "SET LOCAL work_mem = '5MB'", "RESET work_mem", "SHOW work_mem", "NOTIFY news", "SELECT pg_advisory_unlock_all()", "EXECUTE nothing",
           "SELECT pg_backend_pid()", "SELECT nextval('numbers'); SELECT lastval()"]
# Each list is of the Queries of one session.
FORMS = [["PREPARE nothing AS SELECT", f"{ROW}; {NAP}; {between}; {ROW}"] for between in BETWEEN] + [
    [f"BEGIN; {ROW}; {NAP}; SAVEPOINT a; {ROW}; COMMIT"],
    ["BEGIN", f"{ROW}; {NAP}; SAVEPOINT a; INSERT INTO triggers DEFAULT VALUES; RELEASE a", "COMMIT"],
    [f"PREPARE add AS {ROW}", f"EXECUTE add; {NAP}; EXECUTE add"],
    [f"PREPARE add AS {ROW}", f"{ROW}; {NAP}; EXECUTE add"],
    [f"PREPARE add AS {ROW}; EXECUTE add; {NAP}; EXECUTE add"],
    ["SET work_mem = '6MB'", f"BEGIN; {ROW}; {NAP}; COMMIT; BEGIN; {ROW}; COMMIT"],
    ["WITH one AS (INSERT INTO late DEFAULT VALUES) INSERT INTO entries SELECT statement_timestamp() FROM pg_sleep(0.01)"],
    ["CREATE TEMP TABLE made (at timestamptz DEFAULT statement_timestamp())", f"INSERT INTO made DEFAULT VALUES; {NAP}; LOCK totals; INSERT INTO made DEFAULT VALUES", COPIED],
    [f"{ROW}; {ROW}; {NAP}; LOCK totals; DELETE FROM entries WHERE at < statement_timestamp()"],
    [f"BEGIN; {ROW}; {ROW}; COMMIT; DELETE FROM entries WHERE at < statement_timestamp()"],
    [f"{BEGAN}; {BEGAN}; DELETE FROM entries WHERE at < statement_timestamp()"],
    ["SET work_mem = '7MB'", f"BEGIN; {ROW}; {ROW}; DELETE FROM entries WHERE at > now(); COMMIT"],
    [f"{ROW}; {ROW}; SELECT 1 / count(*) FROM entries WHERE at <= now()"],
]
MAY_BE_REFUSED = [
    [f"{ROW}; {NAP}; SELECT count(*) FROM pg_stat_activity; {ROW}"],
    ["BEGIN", f"{ROW}; {NAP}; SAVEPOINT a; {ROW}", "COMMIT"],
    [f"PREPARE add AS {ROW}", "BEGIN", f"EXECUTE add; {NAP}; SAVEPOINT a; EXECUTE add", "COMMIT"],
    [f"{ROW}; {NAP}; CLOSE ALL; {ROW}"],
]


def steps(db):
    db.setup("CREATE TABLE entries (at timestamptz DEFAULT statement_timestamp())", "CREATE TABLE totals ()", "CREATE TABLE triggers ()", "CREATE TABLE late ()", "CREATE SEQUENCE numbers",
             f"CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN {ROW}; RETURN NULL; END'",
             "CREATE TRIGGER note AFTER INSERT ON triggers FOR EACH ROW EXECUTE FUNCTION note()",
             "CREATE CONSTRAINT TRIGGER note AFTER INSERT ON late INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION note()")
    reader, wrong = db.connect(), []
    for texts in FORMS + MAY_BE_REFUSED:
        with db.connect() as session:
            errors = [answer for text in texts if failed(answer := ask(session, text))]
        times = value(reader, "WITH gone AS (DELETE FROM entries RETURNING at::text) SELECT array(TABLE gone)")
        if not (texts in MAY_BE_REFUSED and refused(errors[0]) and not times if errors else len(times) == 2 and times[0] == times[1]):
            wrong.append((texts, errors, times))
    assert not wrong, f"these differ: {wrong}"


case(steps, direct=True)
