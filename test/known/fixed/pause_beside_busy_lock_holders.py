"""PAUSE returns once the running work has ended, though sessions with advisory locks keep sending more (O46).

Steps: four sessions each hold an advisory lock of their own, and take turns of 0.6 s at another. An operator sends PAUSE.
Expected: it succeeds.
Without the fix: it fails after a minute.
Cause: one of them has always waited a second, so holdsUpPause (internal/proxy/relay/operate.go) lets the others start anew.
"""

from lib import ask, background, case, failed, value, wait_for


def take_turns(session, stopped):
    while not stopped:
        session.execute("SELECT pg_advisory_xact_lock(99), pg_sleep(0.6)")


def steps(db):
    server, console, stopped, workers = db.server(), db.connect(dbname="holdfast"), [], []
    for key in range(4):
        session = db.connect()
        session.execute(f"SELECT pg_advisory_lock({key})")
        workers.append(background(take_turns, session, stopped))
    wait_for(lambda: value(server, "SELECT count(*) = 3 FROM pg_locks WHERE objid = 99 AND NOT granted"), "they do not wait for each other")
    answer = ask(console, "PAUSE")
    stopped.append(True)
    console.execute("RESUME")
    assert not failed(answer), f"PAUSE got {answer}"
    for worker in workers:
        worker.result()


case(steps, replicas=0)
