"""In an outage, PHP's pg_execute never runs another statement than the one that was last given to pg_prepare (B10, P5, J1).

Steps: an old script uses the unnamed statement, `pg_prepare($db, "", $sql); pg_execute($db, "", $values)`, and checks only the second
call. It deletes order 1 so. The primary crashes while a standby is paused, so there is none for 11 s. Meanwhile the script reads order 2.
With CONTROL=1 nothing crashes.
Expected: the read gives its row or fails. On a server, a Parse that fails has dropped the unnamed statement, so pg_execute gets 26000.
Before the fix: pg_prepare gets 57P03. pg_execute waits for the new primary, runs the old DELETE for order 2, and succeeds.
Cause: as in refused_parse_leaves_the_older_statement: internal/proxy/relay/extended.go, parse.
"""

import os
import subprocess
import time

from lib import case, family, need, need_program

SCRIPT = r"""
$db = pg_connect($argv[1]);
function run($sql, $values) {
    global $db;
    @pg_prepare($db, "", $sql);
    return @pg_execute($db, "", $values) ? "success" : "failure";
}
echo run('DELETE FROM orders WHERE id = $1', [1]), "\n";
fgets(STDIN);
echo run('SELECT id FROM orders WHERE id = $1', [2]);
"""


def steps(db):
    need_program(["php", "-r", "exit((int) !function_exists('pg_connect'));"], "PHP (Debian: php-cli php-pgsql)")
    db.setup("CREATE TABLE orders AS SELECT generate_series(1, 3) AS id")
    dsn = " ".join(f"{key}={text}" for key, text in db.login().items())
    with subprocess.Popen(["php", "-r", SCRIPT, dsn], text=True, bufsize=1, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as php:
        need(php.stdout.readline() == "success\n", "PHP could not delete")
        if not os.environ.get("CONTROL"):
            primary, paused = db.primary(), family(db.postmaster(db.standbys()[0]))
            db.freeze(paused)
            db.crash(primary)
            time.sleep(1)
            php.stdin.write("\n")
            time.sleep(10.5)
            db.thaw(paused)
        told = php.communicate("\n", timeout=30)[0]
    need(db.writes_within(30, "SELECT pg_current_xact_id()") is None, "no primary came")
    left = db.once("SELECT array_agg(id ORDER BY id) FROM orders")
    assert left == [2, 3], f"the read of order 2 was a {told}, and the orders left are {left}"


case(steps)
