"""No client of a proxy is shown a commit that a failover then loses, also on a host where the log's gate cannot work (P7).

Steps: those of direct_cancel_shows_commit, in processes to which seccomp(2) answers ENOSYS, as on an old kernel.
Expected: a row that was shown is still there.
Before: the client sees the row, and it is lost.
"""

import runpy
from pathlib import Path

from lib import without_gate

without_gate()
runpy.run_path(str(Path(__file__).with_name("direct_cancel_shows_commit.py")))
