"""A trigger's current_query() is the whole Query, if that has EXECUTE among other statements (W1).

Steps: a session prepares statements, and others take its backend. It then sends each Query.
Expected: as directly. The audit has the Query, the session has what the statements set, and it keeps no backend.
Before: the audit had only the EXECUTE.
Versions: 15 and 18
"""

from lib import Wire, ask, begin_write, case, failed, message, parse, refused

PREPARED = ["PREPARE add (int) AS INSERT INTO items (v) VALUES ($1)", "PREPARE who AS SELECT set_config('app.who', 'a', false)",
            "PREPARE typed (numeric(5, 2), noted) AS INSERT INTO items (v) VALUES ($1 + $2)"]
# The Queries, of which the audit must have the first with EXECUTE so many times, and a question with its answer.
FORMS = [
    (["BEGIN; EXECUTE add (1); COMMIT"], 1, "SELECT lastval() = max(id) FROM items", True),
    (["EXECUTE add (1); EXECUTE add (2)"], 2, "SELECT 1", 1),
    (["EXECUTE who; EXECUTE add (1)"], 1, "SHOW app.who", "a"),
    (["BEGIN", "EXECUTE add (1); SELECT 1", "COMMIT"], 1, "SELECT 1", 1),
    (["BEGIN ISOLATION LEVEL SERIALIZABLE; EXECUTE add (1); COMMIT"], 1, "SELECT 1", 1),
    (["BEGIN", "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; EXECUTE add (1)", "COMMIT"], 1, "SELECT 1", 1),
    (["SELECT 1; EXPLAIN ANALYZE EXECUTE add (1)"], 1, "SELECT 1", 1),
    (["SELECT 1; EXECUTE parsed"], 1, "SELECT 1", 1),
    (["SELECT 1; EXECUTE typed (1, 1)"], 1, "SHOW app.noted", "yes"),
]


def steps(db):
    db.setup("CREATE TABLE items (id serial, v int)", "CREATE TABLE audit (query text)", "CREATE DOMAIN noted AS int CHECK (set_config('app.noted', 'yes', false) > '')",
             "CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO audit VALUES (current_query()); RETURN NULL; END'",
             "CREATE TRIGGER note AFTER INSERT ON items FOR EACH ROW EXECUTE FUNCTION note()")
    stranger, others, sessions, wrong = db.connect(), [db.connect() for _ in range(3)], [], []

    def elsewhere(session, texts):
        for other in others:  # they take the idle backends
            begin_write(other)
        answers = [ask(session, sql) for sql in texts]
        for other in others:
            other.execute("ROLLBACK")
        return answers

    def run(texts):
        sessions.append(db.connect())
        for sql in PREPARED:
            sessions[-1].execute(sql)
        Wire(sessions[-1]).ask(parse("INSERT INTO items (v) VALUES (1)", "parsed"), message(b"S"))
        return [*filter(failed, elsewhere(sessions[-1], texts))], [row[0] for row in stranger.execute("DELETE FROM audit RETURNING query")]

    for texts, times, question, answer in FORMS:
        got = run(texts), elsewhere(sessions[-1], [question])
        if got != (([], [next(sql for sql in texts if "EXECUTE" in sql)] * times), [answer]):
            wrong.append((texts, got))
    sent = "ROLLBACK; EXECUTE add (1)"
    errors, audit = run(["BEGIN", "SELECT 1 / 0", sent, "ROLLBACK"])
    if audit != [sent] and (audit or len(errors) != 2 or not refused(errors[1])):
        wrong.append((sent, errors, audit))
    stranger.execute("CREATE TABLE gone (v int)")
    sessions[-1].execute("PREPARE late AS INSERT INTO items (v) TABLE gone")
    stranger.execute("DROP TABLE gone")
    for begin in "BEGIN", "BEGIN ISOLATION LEVEL SERIALIZABLE":
        answers = elsewhere(sessions[-1], [f"{begin}; EXECUTE late; COMMIT", "SELECT 1", "ROLLBACK", "SELECT 1"])
        if (got := [getattr(answer, "code", answer) for answer in answers]) != ["42P01", "25P02", "ROLLBACK", 1]:
            wrong.append((begin, got))
    if not db.direct and (pinned := db.connect(dbname="holdfast").execute("SHOW PINNED").fetchall()):
        wrong.append(pinned)
    sent = "EXECUTE add (1); DEALLOCATE add"
    if (got := run([sent])) != ([], [sent]):
        wrong.append((sent, got))
    assert not wrong, f"these differ: {wrong}"


case(steps, direct=True, replicas=0)
