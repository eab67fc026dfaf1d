"""A session never goes on without a setting that the proxy has refused for want of a server (P5).

Steps: there is no primary for over 10 s. Sessions send what drivers and pools send unasked, and whose errors they drop. Another sends a write.
Expected: when a primary is back, each of the former has its setting or has been ended. The writer, which got 57P03, goes on.
Before the fix: all went on, in the old time zone or at the old isolation level.
Cause: a server fails only a SET that is wrong, so nobody sends one again.
"""

from lib import ask, background, case, failed, need, wait_for

SETS = {
    "SET TIME ZONE 'Asia/Tokyo'": ("SHOW timezone", "Asia/Tokyo"),
    "SELECT set_config('TimeZone', 'Asia/Tokyo', false)": ("SHOW timezone", "Asia/Tokyo"),
    "SET SESSION CHARACTERISTICS AS TRANSACTION ISOLATION LEVEL SERIALIZABLE": ("SHOW transaction_isolation", "serializable"),
    "SET ROLE pg_monitor": ("SELECT current_user::text", "pg_monitor"),
}


def steps(db):
    db.setup("CREATE TABLE t (n int)")
    forms = [(db.connect(), sql, prepare) for sql in SETS for prepare in (False, True)]
    writer, console = db.connect(), db.connect(dbname="holdfast")
    need(not failed(ask(writer, "SET TIME ZONE 'UTC'")), "the writer does not work")
    standbys = [pid for node in db.standbys() for pid in db.node_pids(node)]
    db.freeze(standbys)
    wait_for(lambda: "holding" in console.execute("SHOW STATE").fetchone(), "the proxy still has a primary")

    def send(session, sql, prepare):
        if prepare:
            session.pgconn.exec_params(sql.encode(), [])
        else:
            ask(session, sql)

    sent = [background(send, *form) for form in forms]
    need(getattr(ask(writer, "INSERT INTO t VALUES (1)"), "code", None) == "57P03", "the write was not refused")
    for each in sent:
        each.exception(60)
    db.thaw(standbys)
    wait_for(lambda: not failed(db.once("INSERT INTO t VALUES (2)")), "no primary is back")
    assert not failed(answer := ask(writer, "INSERT INTO t VALUES (3)")), f"the writer then got {answer}"
    for session, sql, prepare in forms:
        answer = ask(session, SETS[sql][0])
        assert failed(answer) or answer == SETS[sql][1], f"after {sql}{' in the extended protocol' * prepare}, the session goes on with {answer}"


case(steps)
