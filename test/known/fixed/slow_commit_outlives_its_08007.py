"""A client that has had 08007 can look whether its transaction took effect.

Steps: three blocks insert a row, and leave work to their COMMIT: a cursor WITH HOLD, or a deferred trigger that is not understood. That work waits
for a row's lock, or spins until the row changes. The only node's agent is stopped, and its server runs on. Each COMMIT gets 08007.
Expected: their backends end without the agent, and nothing is stored.
Before the fix: each committed after its 08007.
Cause: such a backend has its commit's guard meanwhile, and a proxy terminated none that had (internal/shared/probe/terminate.go).
"""

from lib import ask, background, case, failed, value, wait_for, within

COMMITTING = "SELECT count(*) FROM pg_stat_activity WHERE usename = 'caller' AND state = 'active' AND query = 'COMMIT' AND backend_xid IS NOT NULL"


def steps(db):
    db.setup("CREATE TABLE gate AS SELECT 1 AS id", "CREATE TABLE t (id int)", "CREATE TABLE checked (work text)", "GRANT ALL ON gate, t, checked TO PUBLIC",
             "CREATE FUNCTION pass() RETURNS int LANGUAGE sql AS 'SELECT id FROM gate FOR SHARE'",
             "CREATE FUNCTION spin() RETURNS int LANGUAGE plpgsql AS 'BEGIN WHILE (SELECT id FROM gate) = 1 LOOP END LOOP; RETURN 1; END'",
             "CREATE FUNCTION validate() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN EXECUTE NEW.work; RETURN NEW; END'",
             "CREATE CONSTRAINT TRIGGER validate AFTER INSERT ON checked INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION validate()")
    caller, holder, server = db.role("caller"), db.server(), db.server()
    holder.execute("BEGIN; UPDATE gate SET id = 2")
    clients = []
    for leaves in "DECLARE c CURSOR WITH HOLD FOR SELECT pass()", "DECLARE c CURSOR WITH HOLD FOR SELECT spin()", "INSERT INTO checked VALUES ('SELECT pass()')":
        clients.append(db.connect(**caller))
        clients[-1].execute(f"BEGIN; INSERT INTO t VALUES (1); {leaves}")
    answers = [background(ask, client, "COMMIT") for client in clients]
    wait_for(lambda: value(server, COMMITTING) == len(clients), "a commit did not begin")
    db.freeze([db.nodes[db.primary()]["agent_pid"]])
    for answer in answers:
        assert failed(got := answer.result()) and got.code == "08007", f"a commit got {got!r}"
    assert within(30, lambda: value(server, COMMITTING) == 0), f"{value(server, COMMITTING)} backends run on after their 08007"
    holder.execute("COMMIT")
    assert value(server, "SELECT count(*) FROM t") == 0, "one has committed after its 08007"


case(steps, replicas=0)
