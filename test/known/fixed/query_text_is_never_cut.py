"""A trigger's current_query() is the message that its client sent, unless that needs a stand-in to work (W1).

Steps: each list of Queries runs in a session of its own, on a table with an audit trigger. Another session uses the backends in between.
Expected: as directly. The audit has the text, the session has its state and its place in a block, and it keeps no backend.
Before: the audit had a piece of the Query, or a text with stand-ins.
Versions: 15 and 18
"""

from lib import Wire, ask, case, failed, message, query, value, within

ADD = "INSERT INTO items (v) VALUES (1)"
LATE = "INSERT INTO late VALUES (1)"
# The Queries, the places of those that the audit must have, and a question with its answer.
FORMS = [
    ([f"begin;\n{ADD};\ncommit;"], [0], "SELECT lastval() = max(id) FROM items", True),
    ([f"BEGIN; {ADD}", "COMMIT"], [0], "SELECT currval('items_id_seq') = max(id) FROM items", True),
    ([f"BEGIN; {ADD}", "ROLLBACK"], [], "SELECT 1", 1),
    (["BEGIN", "SET app.who = 'a'", f"{ADD}; COMMIT"], [2], "SHOW app.who", "a"),
    (["SET app.who = 'a'", "BEGIN", "SET app.who = 'b'", f"ROLLBACK; {ADD}"], [3], "SHOW app.who", "a"),
    ([f"BEGIN; {ADD}; COMMIT; BEGIN; {ADD}; ROLLBACK; {ADD}"], [0, 0], "SELECT 1", 1),
    ([f"BEGIN; SET work_mem = '5MB'; {ADD}; COMMIT; SET work_mem = '6MB'; SELECT 1 / 0"], [0], "SHOW work_mem", "5MB"),
    ([f"BEGIN; {ADD}; SELECT 1 / 0; COMMIT", "ROLLBACK"], [], "SELECT 1", 1),
    (["BEGIN", f"SAVEPOINT a; {ADD}; RELEASE a", f"SAVEPOINT b; {ADD}", "ROLLBACK TO b", "COMMIT"], [1], "SELECT 1", 1),
    (["SET work_mem = '5MB'", "BEGIN", f"SAVEPOINT a; SET work_mem = '6MB'; {ADD}", "ROLLBACK TO a", "COMMIT"], [], "SHOW work_mem", "5MB"),
    (["BEGIN", "SAVEPOINT a", "SELECT 1 / 0", f"ROLLBACK TO a; {ADD}", "COMMIT"], [3], "SELECT 1", 1),
    ([f"BEGIN ISOLATION LEVEL SERIALIZABLE; {ADD}; COMMIT"], [0], "SELECT 1", 1),
    ([f"BEGIN ISOLATION LEVEL SERIALIZABLE; {ADD}; NOTIFY news; COMMIT"], [0], "SELECT 1", 1),
    (["BEGIN", f"SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; {ADD}", "COMMIT"], [1], "SELECT 1", 1),
    ([f"LOCK items; {ADD}"], [0], "SELECT 1", 1),
    ([f"SET LOCAL work_mem = '5MB'; {ADD}"], [0], "SHOW work_mem", "4MB"),
    (["SET work_mem = '5MB'", f"RESET work_mem; SET app.who = 'c'; {ADD}"], [1], "SELECT current_setting('work_mem') || current_setting('app.who')", "4MBc"),
    (["SET work_mem = '5MB'", f"RESET ALL; {ADD}"], [1], "SHOW work_mem", "4MB"),
    ([f"{ADD}; NOTIFY news"], [0], "SELECT 1", 1),
    (["SELECT nextval('other')", f"{ADD}; INSERT INTO items (v) VALUES (lastval())"], [1, 1], "SELECT v IN (id, id - 1) FROM items ORDER BY id DESC", True),
    ([f"SELECT pg_advisory_lock(1); {ADD}; SELECT pg_advisory_unlock(1)"], [0], "SELECT 1", 1),
    ([f"BEGIN; CREATE TABLE made (n int); INSERT INTO made VALUES (3); {ADD}; COMMIT"], [0], "TABLE made", 3),
    ([f"{LATE}; {LATE}"], [0, 0], "SELECT 1", 1),
    (["BEGIN", LATE, "end;"], [2], "SELECT 1", 1),
]
# The backend has the values that these ask for, though it lacks an earlier one. The audit must have the last INSERT.
DRAWN = [
    ["BEGIN", "INSERT INTO parent DEFAULT VALUES", f"INSERT INTO items (v) VALUES ({call})", "COMMIT"]
    for call in ("currval('parent_id_seq')", "currval(pg_get_serial_sequence('parent', 'id'))")
] + [
    ["BEGIN; INSERT INTO parent DEFAULT VALUES; INSERT INTO items (v) VALUES (currval('parent_id_seq')); COMMIT"],
    ["BEGIN; INSERT INTO parent DEFAULT VALUES; INSERT INTO items (v) VALUES (currval(pg_get_serial_sequence('parent', 'id'))); COMMIT"],
    ["INSERT INTO parent DEFAULT VALUES; INSERT INTO items (v) VALUES (currval('parent_id_seq'))"],
    ["PREPARE add AS INSERT INTO items (v) VALUES (currval('other'))", "EXECUTE add"],
    [f"PREPARE add AS {ADD}; EXECUTE add"],
]


def steps(db):
    db.setup("CREATE TABLE items (id serial, v int)", "CREATE TABLE late (v int)", "CREATE TABLE parent (id serial)", "CREATE SEQUENCE other", "CREATE TABLE audit (query text)",
             "CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO audit VALUES (current_query()); RETURN NULL; END'",
             "CREATE TRIGGER note AFTER INSERT ON items FOR EACH ROW EXECUTE FUNCTION note()",
             "CREATE CONSTRAINT TRIGGER note AFTER INSERT ON late INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION note()")
    stranger, wrong = db.connect(), []

    def audit():
        return [row[0] for row in stranger.execute("DELETE FROM audit RETURNING query")]

    def run(session, texts):
        for text in texts:
            value(stranger, "SELECT nextval('other')")
            if failed(answer := ask(session, text)) and answer.code != "22012":
                return answer
        return None

    # There are more of these sessions than may keep a backend.
    for texts, stored, question, answer in FORMS:
        session = db.connect()
        got = run(session, texts), session.info.transaction_status.name, audit(), ask(session, question)
        if got != (None, "IDLE", [texts[i] for i in stored], answer):
            wrong.append((texts, got))
    for texts in DRAWN:
        with db.connect() as session:
            got = run(session, ["SELECT nextval('other'), nextval('parent_id_seq')", *texts]), audit()
        if got != (None, [[text for text in texts if text != "COMMIT"][-1]]):
            wrong.append((texts, got))

    sent = "BEGIN; COPY items (v) FROM STDIN; COMMIT"
    got = Wire(db.connect()).ask(query(sent), message(b"d", b"1\n"), message(b"c")), audit()
    if got != ("COMMIT", [sent]):
        wrong.append((sent, got))

    listener, heard = db.connect(), []
    listener.add_notify_handler(heard.append)
    listener.execute("LISTEN news")
    listener.execute(f"BEGIN; {ADD}; NOTIFY news; COMMIT")
    within(10, lambda: value(listener, "SELECT 1") and heard)
    if [each.pid for each in heard] != [value(listener, "SELECT pg_backend_pid()")]:
        wrong.append(heard)
    assert not wrong, f"these differ: {wrong}"


case(steps, direct=True, backends=12)
