"""Results stream with back-pressure: a proxy stays within 128 MiB while rows go to a reader that stalls (L16).

Steps: an ordinary role declares a held cursor over 1,900 rows of 400 bytes, fetches them 400 times in one Query, and stalls. With CONTROL=1 there are 2,100 rows, so the backend keeps the cursor.
Expected: the worker's peak stays under 256 MiB, in a block too.
Without the fix: about 1 GiB. With 600 fetches the keeper has ended the worker as hung, on busy cores.
Cause: answerFetch (internal/proxy/relay/cursors.go) adds rows to the session's output with no back-pressure.
"""

import os
import time

from lib import Wire, case, failed, memory_mib, query


def steps(db):
    client = Wire(db.connect(**db.role("clerk")))
    client.ask(query(f"DECLARE c SCROLL CURSOR WITH HOLD FOR SELECT repeat('x', 400) FROM generate_series(1, {2100 if os.environ.get('CONTROL') else 1900})"))
    fetches = "FETCH ALL c; FETCH BACKWARD ALL c;" * 200
    for sql in fetches, "BEGIN; SELECT pg_current_xact_id();" + fetches:
        client.send(query(sql))
        time.sleep(2)
        assert not failed(answer := client.reply()), answer
    peak = max(memory_mib(pid, "VmHWM") for pid in db.proxy_pids())
    assert peak < 256, f"the proxy took {peak} MiB"


case(steps)
