"""Free text pins its session if it has set the seed, and not if it has only drawn (P3).

Steps: a trigger splices a column into SQL. Some sessions have it draw, up to millions of times, or listen meanwhile.
Others have it set the seed: by COPY, or in a block that stays open. The primary dies.
Expected: the first go on, and the listener has each notification once. The others have their seed, or get an error.
Before: they go on without their seed.
Versions: 15 and 18
"""

from lib import ask, case, failed, value


def copy(session, text):
    with session.cursor().copy("COPY t FROM STDIN") as rows:
        rows.write_row([text])


def steps(db):
    db.setup("CREATE TABLE t (x text)", "CREATE TABLE jobs AS SELECT 'setseed(0.5)' AS x",
             "CREATE FUNCTION run() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN EXECUTE 'SELECT ' || NEW.x; RETURN NEW; END $$",
             "CREATE TRIGGER run AFTER INSERT ON t FOR EACH ROW EXECUTE FUNCTION run()")
    seeded, plain, heard = value(db.server(), "SELECT random() FROM setseed(0.5)"), db.connect(), []
    plain.add_notify_handler(lambda notification: heard.append(notification.payload))
    plain.execute("LISTEN news")
    for text in ["pg_notify('news', 'own')", "random()", "count(random()) FROM (SELECT generate_series(1, 2000000)) draws"]:
        plain.execute("INSERT INTO t VALUES (%s)", [text])
    copy(plain, "random()")
    plain.execute("UNLISTEN news")
    assert heard == ["own"], f"the listener heard {heard}"

    copier = db.connect()
    copy(copier, "setseed(0.5)")
    db.connect().execute("BEGIN; SELECT pg_current_xact_id()")  # it takes an idle backend
    assert (got := ask(copier, "SELECT random()")) == seeded, f"after COPY, random() gave {got}"

    block = db.connect()
    block.execute("BEGIN")
    block.execute("INSERT INTO t TABLE jobs")
    if not db.direct:
        db.fail_over()
    ask(block, "ROLLBACK")
    assert failed(got := ask(block, "SELECT random()")) or got == seeded, "the block's session went on without its seed"
    assert (got := ask(plain, "SELECT 1")) == 1, f"a session that had only drawn got {got}"


case(steps, direct=True)
