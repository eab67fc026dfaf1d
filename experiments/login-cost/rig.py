#!/usr/bin/env python3
"""CPU for each connection of `pgbench -C`, by process, through a proxy of `holdfast up` and through PgBouncer.

    rig.py CLUSTER_DIR SSLMODE RATE CLIENTS URL...     # RATE 0 is a closed loop
"""
import collections, json, os, re, subprocess, sys

def cpu(folder):
    """Nanoseconds on a CPU, of each process that belongs to the cluster or runs beside its folder."""
    spent = {}
    for pid in filter(str.isdigit, os.listdir('/proc')):
        try:
            line = open(f'/proc/{pid}/cmdline').read().replace('\0', ' ')
            if os.path.dirname(folder) not in line and not os.readlink(f'/proc/{pid}/cwd').startswith(folder):
                continue
            if line.startswith('postgres'):
                kind = 'own backends' if re.search(r'postgres: (\S+ )?holdfast', line) else 'servers'
            elif 'pgbouncer' in line:
                kind = 'pooler'
            elif ' agent ' in line:
                kind = 'agents'
            elif ' proxy ' in line:
                kind = 'pooler' if 'WORKER' in open(f'/proc/{pid}/environ').read() else 'keeper'
            else:
                continue
            spent[pid] = kind, sum(int(open(f'/proc/{pid}/task/{t}/schedstat').read().split()[0]) for t in os.listdir(f'/proc/{pid}/task'))
        except OSError:
            pass
    return spent

folder, sslmode, rate, clients, *urls = sys.argv[1:]
for url in urls:
    before = cpu(folder)
    out = subprocess.run(['pgbench', '-n', '-C', '-f', os.environ['SCRIPT'], '-T', os.environ.get('FOR', '4'), '-c', clients, '-j', clients, url] + ['-R', rate] * (rate != '0'),
                         env=os.environ | {'PGSSLMODE': sslmode}, capture_output=True, text=True)
    n = int(re.search(r'processed: (\d+)', out.stdout + out.stderr or '')[1]) if 'processed' in out.stdout else sys.exit(out.stderr)
    by = collections.Counter()
    for pid, (kind, ns) in cpu(folder).items():
        by[kind] += ns - before.get(pid, (0, 0))[1]
    print(url.split('@')[1][:15], 'tps', re.search(r'tps = (\d+)', out.stdout)[1], 'µs each:', {k: round(v / n / 1000) for k, v in sorted(by.items())}, flush=True)
