"""Idle connections to an embedded etcd's port do not keep its agent from answering.

Steps: lower a standby's agent to 400 descriptors, which stands for a larger flood. Open 500 connections to its
etcd's client port, and send nothing. Count its descriptors.
Expected: it has some left.
Today: it has none, so it can take no connection and open no file.
"""

import os
import resource
import socket
import tomllib

from lib import case, within

LIMIT = 400


def steps(db):
    name = db.standbys()[0]
    agent = db.nodes[name]["agent_pid"]
    nodes = tomllib.loads((db.dir / "conf" / f"{name}.toml").read_text())["node"]
    host, port = next(node["etcd_client"] for node in nodes if node["name"] == name).rsplit(":", 1)
    resource.prlimit(agent, resource.RLIMIT_NOFILE, (LIMIT, LIMIT))
    idle = [socket.create_connection((host, int(port)), timeout=10) for _ in range(LIMIT + 100)]
    starved = within(5, lambda: len(os.listdir(f"/proc/{agent}/fd")) >= LIMIT)
    for connection in idle:
        connection.close()
    assert not starved, f"the agent has used all of its {LIMIT} descriptors"


case(steps)
