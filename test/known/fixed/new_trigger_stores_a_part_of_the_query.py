"""current_query() gives the client's whole text to code that is temporary or not yet committed.

Steps: an audit trigger, default or view is temporary, or is made in an open block or in the same Query. A Query that meets it has transaction control.
Expected: the audit has that Query, as directly, and a migration that only makes the trigger goes on. No session keeps a backend but for a temporary object.
Before: it had only the INSERT.
Versions: 15 and 18
"""

from lib import ask, case, failed

TRIGGER = "CREATE TRIGGER note AFTER INSERT ON {} FOR EACH ROW EXECUTE FUNCTION note()"
LATE = "CREATE CONSTRAINT TRIGGER note AFTER INSERT ON {} INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION note()"
FUNCTION = "CREATE OR REPLACE FUNCTION {}() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO audit VALUES (current_query()); RETURN NULL; END'"
TEMP, ITEMS, ADD = "CREATE TEMP TABLE mine (id int)", TRIGGER.format("items"), "INSERT INTO items VALUES (1)"
# The audit must have the last Query of each.
FORMS = [
    ["BEGIN", ITEMS, f"{ADD}; COMMIT"],
    [f"BEGIN; {ITEMS}; {ADD}; COMMIT"],
    [f"BEGIN; {ITEMS}; COMMIT; {ADD}"],
    ["BEGIN", ITEMS, f"SAVEPOINT a; {ADD}; RELEASE a; COMMIT"],
    ["BEGIN", FUNCTION.format("fresh"), ITEMS.replace("note()", "fresh()"), f"{ADD}; COMMIT"],
    ["BEGIN", FUNCTION.format("quiet"), "INSERT INTO watched VALUES (1); COMMIT"],
    ["BEGIN", LATE.format("items"), f"{ADD}; COMMIT"],
    ["BEGIN", LATE.format("items"), ADD, "end;"],
    ["BEGIN", "ALTER TABLE audit ALTER query SET DEFAULT current_query()", "INSERT INTO audit DEFAULT VALUES; COMMIT"],
]
TEMPORARY = [
    [TEMP, TRIGGER.format("mine"), "BEGIN; INSERT INTO mine VALUES (1); COMMIT"],
    [TEMP, LATE.format("mine"), "INSERT INTO mine VALUES (1)"],
    [f"{TEMP}; {TRIGGER.format('mine')}; BEGIN; INSERT INTO mine VALUES (1); COMMIT"],
    ["CREATE TEMP VIEW now AS SELECT current_query()", "BEGIN; INSERT INTO audit TABLE now; COMMIT"],
]


def steps(db):
    db.setup("CREATE TABLE items (id int)", "CREATE TABLE other (id int)", "CREATE TABLE watched (id int)", "CREATE TABLE audit (query text)", FUNCTION.format("note"),
             "CREATE FUNCTION quiet() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END'", TRIGGER.format("watched").replace("note()", "quiet()"))
    stranger, sessions, wrong = db.connect(), [], []

    def run(texts, stored):
        sessions.append(db.connect())
        errors = [answer for sql in texts if failed(answer := ask(sessions[-1], sql))]
        audit = [row[0] for row in stranger.execute("DELETE FROM audit RETURNING query")]
        if errors or audit != stored or sessions[-1].info.transaction_status.name != "IDLE":
            wrong.append((texts, errors, audit))
            sessions[-1].close()
        stranger.execute("DROP TRIGGER IF EXISTS note ON items")

    run(["BEGIN", ITEMS, "UPDATE other SET id = 1; COMMIT"], [])
    run([f"BEGIN; {ADD}; {ITEMS}; COMMIT; SELECT 1"], [])
    for texts in FORMS:
        run(texts, texts[-1:])
    if not db.direct and (pinned := db.connect(dbname="holdfast").execute("SHOW PINNED").fetchall()):
        wrong.append(pinned)
    for texts in TEMPORARY:
        run(texts, texts[-1:])
    assert not wrong, f"these differ: {wrong}"


case(steps, direct=True, replicas=0)
