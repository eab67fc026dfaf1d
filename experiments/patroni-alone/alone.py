"""usage: alone.py CASE.py

Runs a case's own steps on Patroni with no agent and no proxy. A process that only sleeps stands where each agent would.
"""

import runpy
import sys
from pathlib import Path

sys.path.insert(0, str(Path(sys.argv[1]).parent))
import lib  # noqa: E402


def start_no_agent(self, name):
    self.agents[name] = self.run(f"agent-{name}", ["sh", "-c", "echo epoch opened; exec sleep 600"])


lib.Patroni.start_agent = start_no_agent
runpy.run_path(sys.argv[1], run_name="__main__")
