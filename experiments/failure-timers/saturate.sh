#!/bin/bash
# Counts needless failovers of a local 1+2 cluster whose CPUs are saturated by
# eight busy loops and 32 writers. Run it under taskset, with two cores.
#
#   saturate.sh HOLDFAST SECONDS [PORT [BUSY_LOOPS]]
#
# The members' logs are kept, in the folder that it names.
set -euo pipefail
holdfast=$1 seconds=$2 port=${3:-6432} loops=${4:-8}
dir=$(mktemp -d)
chmod 755 "$dir"
"$holdfast" up --dir "$dir/c" --engine postgres --proxies 1 --port "$port" >"$dir/up.log" 2>&1 &
children=($!)
trap 'kill "${children[@]}"; wait; rm -rf "$dir"/c/db*' EXIT

status() { "$holdfast" status --dir "$dir/c" "$@" 2>/dev/null || true; }
logged() { cat "$dir"/c/logs/db*.log | grep -o "$1" || true; }

until [ "$(status | grep -c ' standby .* yes *$')" = 2 ]; do sleep 0.2; done
pgbench -qi -s 5 "$(status --dsn)" 2>/dev/null
for _ in $(seq "$loops"); do
	setsid sh -c 'while :; do :; done' &
	children+=($!)
done
echo "logs: $dir/c/logs"
dsn=$(status --dsn)
for ((end = SECONDS + seconds; SECONDS < end; )); do # an error ends pgbench
	pgbench -n -N -c 32 -T $((end - SECONDS)) "$dsn" 2>&1 | grep -E 'error|^(tps|latency average|number of (failed|transactions actually))' || true
done

echo "failovers: $(($(logged 'opened epoch' | wc -l) - 1))"
echo "suspicions: $(logged 'looking for a new primary: .*' | grep -vc 'the cluster is new' || true)"
echo "commits stood still for 1.5 s: $(logged 'commits stand still' | wc -l)"
echo "commits were slowed: $(logged 'slowing commits' | wc -l)"
echo "pauses of an agent: $(logged 'did not run for [0-9.a-z]*' | cut -d' ' -f5 | xargs)"
