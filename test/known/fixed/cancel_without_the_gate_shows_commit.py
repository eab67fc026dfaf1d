"""No client of a proxy is shown a commit that a failover then loses, also on a host where the log's gate cannot work (P7).

Steps: those of direct_cancel_shows_commit, in processes to which seccomp(2) answers ENOSYS, as on an old kernel.
Expected: a row that was shown is still there.
Before: the client sees the row, and it is lost.
"""

import ctypes
import errno
import platform
import runpy
import struct
from pathlib import Path

from lib import finish

SECCOMP = {"x86_64": 317, "aarch64": 277}[platform.machine()]
LOAD, IF_EQUAL, RETURN, REFUSE, ALLOW = 0x20, 0x15, 0x06, 0x00050000, 0x7FFF0000
SET_SECCOMP, SET_NO_NEW_PRIVS, FILTER = 22, 38, 2

rules = [(LOAD, 0, 0, 0), (IF_EQUAL, 0, 1, SECCOMP), (RETURN, 0, 0, REFUSE | errno.ENOSYS), (RETURN, 0, 0, ALLOW)]
code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *rule) for rule in rules))
prctl = ctypes.CDLL(None).prctl
if prctl(SET_NO_NEW_PRIVS, 1, 0, 0, 0) or prctl(SET_SECCOMP, FILTER, struct.pack("HP", len(rules), ctypes.addressof(code)), 0, 0):
    finish(2, "cannot run: it takes a seccomp filter")
runpy.run_path(str(Path(__file__).with_name("direct_cancel_shows_commit.py")))
