"""No replication connection can pose as a standby, whose word would acknowledge a commit (P1).

Versions: 15 and 18
Steps: a role with REPLICATION connects through a proxy, and then directly. It makes a temporary slot whose name begins as a standby's does, takes a standby's
application_name by SET or by set_config, and streams. It also does that with 9,000 spaces before the command.
Expected: no such stream begins. One with another name does.
Before: it began, and until the agent had noticed, the server counted it as a standby. Rows were acknowledged on its word alone, and lost.
"""

import contextlib
import itertools

from lib import TERMINATE, Wire, case, query, value


def steps(db):
    feeder = db.role("feeder", "REPLICATION")
    standby = value(db.server(), "SELECT application_name FROM pg_stat_replication WHERE sync_priority > 0")
    numbers = itertools.count()

    def streams(connect, rename, padding):
        session, slot = connect(**feeder, replication="database"), f"holdfast_standby_feed{next(numbers)}"
        start = value(db.server(), "SELECT pg_current_wal_flush_lsn()")
        wire = Wire(session)
        wire.ask(query(f"CREATE_REPLICATION_SLOT {slot} TEMPORARY PHYSICAL"))
        wire.ask(query(rename))
        wire.send(query(f'{padding}START_REPLICATION SLOT "{slot}" PHYSICAL {start}'))
        kind = wire.input.read(1)
        with contextlib.suppress(OSError):  # it may have been hung up on
            wire.send(TERMINATE)
        return kind == b"W"

    for connect in db.connect, db.server:
        assert streams(connect, "SET application_name = feed", ""), "an ordinary consumer cannot stream"
        for rename, padding in itertools.product([f"SET application_name = '{standby}'", f"SELECT set_config('application_name', upper('{standby}'), false)"], ["", " " * 9000]):
            assert not streams(connect, rename, padding), f"by {connect.__name__}, a consumer streams after {rename} and {len(padding)} spaces"


case(steps)
