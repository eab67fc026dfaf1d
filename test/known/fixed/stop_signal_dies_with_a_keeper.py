"""A container's first process passes signals to the proxy, whose keeper may die (docs/keeper.md).

Steps: a proxy is the first process of a PID namespace. That gets SIGTERM, and the keeper dies before it has acted on it. That is done again with a keeper that stands in.
With CONTROL=1 the signal comes after that death.
Expected: the proxy drains and ends.
Before the fix: it ran on until it got another signal.
Cause: runAsFirstProcess (cmd/holdfast/firstprocess.go) passed each signal on only once.
"""

import contextlib
import os
import re
import signal
import subprocess
from pathlib import Path

from lib import HOLDFAST, SPARE_PORT, case, family, need_program, send_signal, wait_for, within

CONTAINER = ["unshare", "--pid", "--mount-proc", "--kill-child"]


def is_stand_in(pid):
    with contextlib.suppress(OSError):
        return b"HOLDFAST_STAND_IN=" in Path(f"/proc/{pid}/environ").read_bytes()


def status(pid, field):
    return Path(f"/proc/{pid}/status").read_text().partition(field + ":")[2].split()[0]


def stop(db, stands_in):
    need_program([*CONTAINER, "true"], "unshare, and run this as root")
    config, log = db.dir / "conf" / "contained.toml", db.root / "contained.log"
    text = config.with_name("proxy1.toml").read_text().replace("proxy1", "contained")
    for port, key in enumerate(["listen", "http"], SPARE_PORT):
        text = re.sub(rf"(?m)^(\s*{key} = .127.0.0.1):\d+", rf"\1:{port}", text)
    config.touch(0o600)
    config.write_text(text)
    with log.open("w") as output:
        container = subprocess.Popen([*CONTAINER, HOLDFAST, "proxy", "--config", config], stderr=output)
    db.cleanup.callback(container.kill)
    wait_for(lambda: "proxy listening" in log.read_text() and db.once("SELECT 1", port=SPARE_PORT) == 1, "the proxy did not start")
    first, keeper = family(container.pid)[1:3]
    if stands_in:
        send_signal(signal.SIGKILL, [keeper])
        wait_for(lambda: "a new keeper stands in" in log.read_text(), "no keeper stands in")
        keeper = next(pid for pid in family(first) if is_stand_in(pid))
    if os.environ.get("CONTROL"):
        send_signal(signal.SIGKILL, [keeper])
        wait_for(lambda: keeper not in family(first), "the keeper did not die")
        send_signal(signal.SIGTERM, [first])
    else:
        send_signal(signal.SIGSTOP, [keeper])
        wait_for(lambda: all(status(thread, "State") == "T" for thread in os.listdir(f"/proc/{keeper}/task")), "the keeper did not stop")
        send_signal(signal.SIGTERM, [first])
        wait_for(lambda: int(status(keeper, "ShdPnd"), 16) >> signal.SIGTERM - 1 & 1, "the signal did not reach the keeper")
        send_signal(signal.SIGKILL, [keeper])
    assert within(10, lambda: container.poll() is not None), "the proxy still runs 10 s after SIGTERM"


def steps(db):
    stop(db, stands_in=False)
    stop(db, stands_in=True)


case(steps)
