"""etcd counts only the nodes that still embed it, and `holdfast check` judges the members that it has.

Steps: of five nodes that embed etcd, two standbys give up their votes and their etcd addresses, as docs/zones.md advises, one after the other.
Freeze the primary's host, and thaw it. Remove a standby that embeds etcd, without editing the files, and give the vote back to another that does not.
At last one of etcd's two members loses its addresses, and so takes the majority away.
Expected: writes resume without the frozen host. The check warns of two members, and etcd works again with one.
Before the fix: the two seats stayed, so no primary was elected, and the check went by the file and said ok.
Versions: 15 and 18
"""

import re
import signal

from lib import case, family, need, send_signal, wait_for, within


def steps(db):
    def edit(names, change):
        for node in db.nodes:
            file = db.dir / "conf" / f"{node}.toml"
            head, *sections = file.read_text().split("[[node]]\n")
            file.write_text("[[node]]\n".join([head, *(change(s) if any(f"name = '{name}'" in s for name in names) else s for s in sections)]))

    def restart(node):
        def starts():
            return (db.dir / "logs" / f"{node}.log").read_text().count("the agent has started")
        before = starts()
        send_signal(signal.SIGUSR2, [db.nodes[node]["agent_pid"]])
        wait_for(lambda: starts() > before, f"the agent of {node} did not restart")

    def without_etcd(section):
        return re.sub(r"(?m)^etcd_\w+ = .*\n?", "", section)

    def warnings():
        return [line for line in db.holdfast("check").stdout.splitlines() if re.match("warning: etcd (has|counts)", line)]

    def voters():
        return sum(not node.get("no_vote") for node in db.status().get("nodes") or [])

    db.setup("CREATE TABLE t (id int)")
    primary, spare = db.primary(), db.standbys()[-2:]
    edit(spare, lambda section: "voter = false\n" + without_etcd(section))
    for node in spare:
        restart(node)
        log = db.dir / "logs" / f"{node}.log"
        assert within(30, lambda: "has left etcd" in log.read_text()), f"{node} keeps its seat"
    wait_for(lambda: voters() == 3 and db.healthy(), "the two did not give up their votes")
    assert within(30, lambda: not warnings()), warnings()

    primary = db.primary()
    host = [db.nodes[primary]["agent_pid"], *family(db.postmaster(primary))]
    db.freeze(host)
    error = db.writes_within(60, "INSERT INTO t VALUES (1) RETURNING id")
    assert not error, f"with one host lost: {error}"
    db.thaw(host)
    wait_for(db.healthy, "the host did not come back")

    edit(spare[:1], lambda section: section.replace("voter = false\n", ""))
    restart(spare[0])
    wait_for(lambda: voters() == 4, "it did not get its vote back")
    removed, last = sorted(set(db.nodes) - {db.primary(), *spare})[:2]
    wait_for(lambda: db.holdfast("member", "remove", removed).returncode == 0, "the removal was refused")
    assert within(30, lambda: any("only the members" in line and removed not in line for line in warnings())), f"two nodes embed etcd: {warnings()}"

    (stays,) = set(db.nodes) - {removed, last, *spare}
    edit([last], without_etcd)
    restart(last)
    assert within(60, lambda: any(f"only the members {stays}," in line and last not in line for line in warnings())), f"etcd does not go on with one: {warnings()}"
    need(not db.writes_within(30, "INSERT INTO t VALUES (2) RETURNING id"), "writes stopped")


case(steps, replicas=4)
