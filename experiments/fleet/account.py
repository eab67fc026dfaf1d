#!/usr/bin/env python3
"""account.py SECONDS [PSQL ARGUMENT...]: where this host's time goes meanwhile, as JSON. With a command for its server, also what the backends wait for."""
import collections
import json
import os
import subprocess
import sys
import time
from pathlib import Path

WAITS = """select case when state = 'active' and wait_event is null then 'running' when state = 'idle' then 'idle'
  when wait_event_type = 'Client' then 'client or proxy' when wait_event = 'SyncRep' then 'standbys'
  when wait_event_type = 'IO' or wait_event = 'WALWrite' then 'disk' else coalesce(wait_event_type, 'running') end
from pg_stat_activity where backend_type = 'client backend' and usename not like 'holdfast%' and pid <> pg_backend_pid()"""


def kind(command):
    for word, name in [("walsender", "replication"), ("walreceiver", "replication"), ("startup", "replication"), ("postgres: holdfast", "agent's sessions"),
                       ("postgres: ", "server"), ("\0agent\0", "agent"), ("\0proxy\0", "proxy"), ("\0drill\0", "clients")]:
        if word in command:
            return name
    return "other"


def reading():
    processes = {}
    for folder in Path("/proc").glob("[0-9]*"):
        try:
            fields = (folder / "stat").read_text().rpartition(")")[2].split()
            processes[folder.name] = kind((folder / "cmdline").read_text()), int(fields[11]) + int(fields[12])
        except OSError:
            pass  # it has ended
    ticks = dict(zip("user nice system idle disk irq softirq steal".split(), map(int, Path("/proc/stat").read_text().split()[1:])))
    names, counts = (line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line.startswith("Tcp:"))
    return time.monotonic(), processes, ticks, int(counts[names.index("OutSegs")])


began, before, ticks_before, sent_before = reading()
waits, samples = collections.Counter(), 0
while time.monotonic() < began + float(sys.argv[1]):
    if sys.argv[2:]:
        waits.update(subprocess.run([*sys.argv[2:], "-XAtc", WAITS], capture_output=True, text=True, check=True).stdout.splitlines())
        samples += 1
    time.sleep(0.2)
ended, after, ticks, sent = reading()
second = (ended - began) * os.sysconf("SC_CLK_TCK")
cores = collections.Counter()
for pid, (name, used) in after.items():
    cores[name] += (used - before.get(pid, (name, 0))[1]) / second
print(json.dumps({"cores": cores, "host": {name: (n - ticks_before[name]) / second for name, n in ticks.items()},
                  "packets": (sent - sent_before) / (ended - began), "backends": {name: n / samples for name, n in waits.items()}}))
