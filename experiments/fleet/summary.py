#!/usr/bin/env python3
"""summary.py HOLDFAST FOLDER RUN...: the figures of runs whose hosts' logs are each in a folder of FOLDER."""
import glob
import json
import subprocess
import sys
import tempfile

holdfast, folder, *runs = sys.argv[1:]


def files(run, kind):
    return sorted(glob.glob(f"{folder}/*/{run}.{kind}"), key=lambda path: (len(path), path))


for run in runs:
    with tempfile.NamedTemporaryFile() as merged:
        subprocess.run([holdfast, "drill", "merge", "--json", merged.name, *files(run, "json")], stdout=subprocess.DEVNULL)
        r = json.load(open(merged.name))
    rescues = [r["ordinary_transactions"], r["transactions_that_saw_generated_values"]]
    print(f"{run}: {r['sessions']} sessions, {r['tps']:.0f} a second, p50 {r['p50_ms']:.0f} ms, p99 {r['p99_ms']:.0f} ms, "
          f"longest {r['longest_wait_ms']:.0f} ms, on replicas {r['replica_share']:.0%}, in zone {r.get('zone_share', 0):.0%}, errors {r['errors']}, "
          f"violations {[v['violations'] for v in r['verdicts']]}, dropped {r['dropped_sessions'] + r['dropped_with_their_state']}")
    for code, message in r["error_examples"].items():
        print(f"  {code}: {message}")
    for path in files(run, "account"):
        account = json.load(open(path))
        print(f"  {path.split('/')[-2]}: {account.pop('packets'):.0f} packets a second;",
              "; ".join(f"{title} " + ", ".join(f"{name} {n:.2f}" for name, n in part.items() if n >= 0.02) for title, part in account.items() if part))
    faults = sorted((1000 * float(line.split()[0]), line.split()[1]) for path in files(run, "faults") for line in open(path))
    if not faults:
        continue
    before = sorted(w["p99_ms"] for w in r["timeline"] if w["unix_ms"] < faults[0][0] - 500)
    usual = before[len(before) // 2]
    print(f"  usual p99 {usual:.0f} ms; rescued {sum(x['rescued'] for x in rescues)} of {sum(x['interrupted'] for x in rescues)}")
    for (at, kind), (following, _) in zip(faults, faults[1:] + [(float("inf"), "")]):
        windows = [w for w in r["timeline"] if at - 500 <= w["unix_ms"] < following - 500]
        end = at
        for w in windows:
            if w["unix_ms"] < end + 1000 and w["p99_ms"] > 2 * usual:
                end = max(end, w["unix_ms"] + 100)
        print(f"  {kind}: longest wait {max(w['longest_ms'] for w in windows):.0f} ms, p99 normal after {end - at:.0f} ms")
