"""An agent that gets SIGTERM in the very moment in which it starts its successor must still stop its server.

Steps: the primary's agent gets SIGUSR2, and SIGTERM as soon as its process has no handler for that.
Expected: it switches over, and the server ends.
Today: the signal kills the agent, and its server runs on until a successor deposes it or the service manager kills it.
Cause: an exec resets handlers, and Go's runtime unblocks SIGTERM before any of the program's code can catch it.
"""
from lib import *


def catches_sigterm(pid):
    return int(Path(f"/proc/{pid}/status").read_text().partition("SigCgt:")[2].split()[0], 16) >> signal.SIGTERM - 1 & 1


def steps(db):
    wait_for(db.could_switch_over, "no standby could take over")
    node = db.primary()
    agent, server, deadline = db.nodes[node]["agent_pid"], db.postmaster(node), time.monotonic() + 20
    os.kill(agent, signal.SIGUSR2)
    while catches_sigterm(agent):
        need(time.monotonic() < deadline, "the moment was missed")
    os.kill(agent, signal.SIGTERM)
    wait_for(lambda: not Path(f"/proc/{agent}").exists(), "the agent did not end")
    if left := not within(1, lambda: not Path(f"/proc/{server}").exists()):
        send_signal(signal.SIGKILL, [server])  # which could outlive the cluster
    assert "beginning a switchover" in (db.dir / "logs" / f"{node}.log").read_text(), "the agent has died with no switchover"
    assert not left, "the agent has left its server running"


case(steps)
