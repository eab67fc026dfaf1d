"""A call that acts outside its transaction never runs twice, also when it is spliced into dynamic SQL (P3).

Steps: a function runs EXECUTE 'SELECT ' || expression. In a block, a client passes it a dblink call that inserts a
row on another server. Fail over, and commit.
Expected: the other server has one row.
Today: two. A spliced value is taken for a name, a constant or a clause, so the transaction is replayed.
"""

from lib import SPARE_PORT, ask, case, dial, failed, need


def steps(db):
    db.pg("initdb", "-U", "postgres", "--no-sync", "other")
    with db.plain_server(db.shared / "other") as login, dial(**login) as other:
        other.execute("CREATE TABLE sent (n int)")
        db.setup("CREATE EXTENSION dblink",
                 f"""CREATE FUNCTION send() RETURNS text LANGUAGE sql AS $$
                     SELECT dblink_exec('host=127.0.0.1 port={SPARE_PORT} user=postgres', 'INSERT INTO sent VALUES (1)') $$""",
                 """CREATE FUNCTION evaluate(expression text) RETURNS text LANGUAGE plpgsql AS $$
                    DECLARE result text; BEGIN EXECUTE 'SELECT ' || expression INTO result; RETURN result; END $$""")
        client = db.connect()
        client.execute("BEGIN")
        need(not failed(answer := ask(client, "SELECT evaluate('send()')")), answer)
        db.fail_over()
        told, rows = ask(client, "COMMIT"), ask(other, "SELECT count(*) FROM sent")
        assert rows == 1, f"one call, whose COMMIT was answered {told}, left {rows} rows on the other server"


case(steps)
