"""A prepared statement reads a time zone's abbreviation by its own session's TimeZone, as PostgreSQL 18 does (J1, B15).

Steps: a view has timestamp '2020-01-01 09:00' AT TIME ZONE 'IST'. From PostgreSQL 18 the session's zone comes first for an abbreviation,
so that is India's in Asia/Kolkata, and Israel's elsewhere. Sessions in each zone in turn prepare and run the same SELECT of the view, and call a
function that reads it. No load is needed. With CONTROL=1 the sessions in UTC are left out.
Expected: each gets its own zone's instant, as directly.
Before: both get that of whichever ran it first on the backend, 3.5 hours apart, for as long as the plan lasts.
Cause: timezone(text, timestamp) is labelled immutable, so the planner folds it. internal/proxy/relay/prepared/context.go, immaterial, has
sessions of all zones share a statement unless its own text has a constant with a digit (effects.MayHaveTimes), and outline.PlanMayHold leaves
TimeZone out. For a function's plans, effects/traits.go likewise sets PlansByZone only by the constants in its body.
"""

import os

from lib import begin_write, case, need_version

OPENS = {"UTC": 1577862000, "Asia/Kolkata": 1577849400}
READS = ["SELECT extract(epoch FROM opens)::bigint FROM sale", "SELECT opens_at()"]


def steps(db):
    db.setup("CREATE VIEW sale AS SELECT timestamp '2020-01-01 09:00' AT TIME ZONE 'IST' AS opens",
             f"CREATE FUNCTION opens_at() RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN RETURN ({READS[0]}); END $$")
    wrong = set()
    for zone in list(OPENS)[bool(os.environ.get("CONTROL")):] * 2:
        sessions = [db.connect(options=f"-c timezone={zone}") for _ in range(5)]
        for session in sessions:
            begin_write(session)  # so that they meet several backends
            session.prepare_threshold = 0
            for sql in READS:
                if (answer := session.execute(sql).fetchone()[0]) != OPENS[zone]:
                    wrong.add(f"{zone} got {answer} from {sql.split()[-1]}")
        for session in sessions:
            session.execute("COMMIT")
    assert not wrong, "; ".join(sorted(wrong))


case(steps, direct=True, before=lambda: need_version(18))
