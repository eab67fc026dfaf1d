"""`holdfast commits` lists the last transaction in which each connection wrote (CM1), so a commit sent after its line has not taken effect.

Steps: a table's trigger runs a check whose SQL is stored in another table. A client commits a plain INSERT. Then, outside a block, it sends a SELECT and
an INSERT into that table, with one Sync. Run `holdfast commits proxy1`.
Expected: the connection has a line with its second transaction, or one that says that it may have committed more. With CONTROL=1 there is no SELECT.
Today: the line has the first. The second's xid is only among those that name no client.
Cause: the INSERT gets no marker, and namesCaller (internal/relay/authors.go) names only a statement that comes first in its transaction.
"""

import json
import os

from lib import SYNC, Wire, bind, case, execute, need, parse, query, value


def steps(db):
    db.setup("CREATE TABLE t (n int)", "CREATE TABLE orders (n int)", "CREATE TABLE rules AS SELECT 'SELECT 1 / $1' AS test",
             "CREATE FUNCTION validate() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN EXECUTE (SELECT test FROM rules) USING NEW.n; RETURN NEW; END'",
             "CREATE TRIGGER validate BEFORE INSERT ON orders FOR EACH ROW EXECUTE FUNCTION validate()")
    client = Wire(db.connect())
    pid = int(client.ask(query("SELECT pg_backend_pid()")))
    client.ask(query("INSERT INTO t VALUES (1)"))
    ahead = [] if os.environ.get("CONTROL") else [parse("SELECT 1"), bind(), execute()]
    need(client.ask(*ahead, parse("INSERT INTO orders VALUES (7) RETURNING n"), bind(), execute(), SYNC) == "7", "the order was not stored")
    xid = int(value(db.server(), "SELECT xmin::text FROM orders"))
    result = db.holdfast("commits", "proxy1", "--json")
    need(result.returncode == 0, result.stderr)
    lines = [line for line in json.loads(result.stdout)["commits"] if line["pid"] == pid]
    assert any(line["xid"] == xid or line.get("called") for line in lines), f"the last commit is {xid}, and holdfast commits gives {[line['xid'] for line in lines]}"


case(steps)
