#!/bin/bash
# Counts needless failovers of a local 1+2 cluster whose CPUs are saturated by
# eight busy loops and 32 writers. Run it under taskset, with two cores.
#
#   saturate.sh HOLDFAST SECONDS [PORT]
set -euo pipefail
holdfast=$1 seconds=$2 port=${3:-6432}
dir=$(mktemp -d)
chmod 755 "$dir"
"$holdfast" up --dir "$dir/c" --engine postgres --proxies 1 --port "$port" >"$dir/up.log" 2>&1 &
children=($!)
trap 'kill "${children[@]}"; wait; rm -rf "$dir"' EXIT

status() { "$holdfast" status --dir "$dir/c" "$@" 2>/dev/null || true; }
logged() { cat "$dir"/c/logs/db*.log | grep -o "$1" || true; }

until [ "$(status | grep -c ' standby .* yes *$')" = 2 ]; do sleep 0.2; done
pgbench -qi -s 5 "$(status --dsn)" 2>/dev/null
for _ in 1 2 3 4 5 6 7 8; do
	setsid sh -c 'while :; do :; done' &
	children+=($!)
done
pgbench -n -N -c 32 -T "$seconds" "$(status --dsn)" 2>&1 | grep -E 'error|^(tps|latency average|number of (failed|transactions actually))' || true

echo "failovers: $(($(logged 'opened epoch' | wc -l) - 1))"
echo "suspicions: $(logged 'looking for a new primary: .*' | grep -vc 'the cluster is new' || true)"
echo "commits stood still for 2 s: $(logged 'commits stand still' | wc -l)"
echo "commits were slowed: $(logged 'slowing commits' | wc -l)"
echo "pauses of an agent: $(logged 'did not run for [0-9.a-z]*' | cut -d' ' -f5 | xargs)"
