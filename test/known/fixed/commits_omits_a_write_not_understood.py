"""`holdfast commits` lists the last transaction in which each connection wrote (CM1), so a commit sent after its line has not taken effect.

Steps: a table's trigger runs a check whose SQL is stored in another table. A client commits a plain INSERT, and then, outside a block, one into that table.
Run `holdfast commits proxy1`. (A function that executes its argument does the same.)
Expected: the connection has a line with its second transaction, or one that says that it may have committed more. With CONTROL=1 the INSERT is in a block.
Before the fix: the line has the first, so the operator concludes that the order was not stored. Its xid is only among those that name no client,
which the manual ascribes to direct connections and to a CALL or DO.
"""

import json
import os

from lib import case, need, value


def steps(db):
    db.setup("CREATE TABLE t (n int)", "CREATE TABLE orders (n int)", "CREATE TABLE rules AS SELECT 'SELECT 1 / $1' AS test",
             "CREATE FUNCTION validate() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN EXECUTE (SELECT test FROM rules) USING NEW.n; RETURN NEW; END'",
             "CREATE TRIGGER validate BEFORE INSERT ON orders FOR EACH ROW EXECUTE FUNCTION validate()")
    client, order = db.connect(), "INSERT INTO orders VALUES (1)"
    pid = value(client, "SELECT pg_backend_pid()")
    for sql in "INSERT INTO t VALUES (1)", *(["BEGIN", order, "COMMIT"] if os.environ.get("CONTROL") else [order]):
        client.execute(sql)
    xid = int(value(db.server(), "SELECT xmin::text FROM orders"))
    result = db.holdfast("commits", "proxy1", "--json")
    need(result.stdout, result.stderr)
    lines = [line for line in json.loads(result.stdout)["commits"] if line["pid"] == pid]
    assert any(line["xid"] == xid or line.get("called") for line in lines), f"the last commit is {xid}, and holdfast commits gives {[line['xid'] for line in lines]}"


case(steps)
