#!/bin/bash
# Counts needless failovers when only the primary's host is saturated: its agent
# and server share one core with busy loops, and all else has another.
#
#   starve-primary.sh HOLDFAST SECONDS FAILURE_TIMEOUT PRIMARY_CORE OTHER_CORE [PORT [BUSY_LOOPS]]
set -euo pipefail
holdfast=$1 seconds=$2 timeout=$3 core=$4 port=${6:-6432} loops=${7:-8}
taskset -pc "$5" $$ >/dev/null
dir=$(mktemp -d)
chmod 755 "$dir"
printf '[agent]\nfailure_timeout = "%s"\n' "$timeout" >"$dir/base.toml"
"$holdfast" up --dir "$dir/c" --engine postgres --proxies 1 --port "$port" --config "$dir/base.toml" >"$dir/up.log" 2>&1 &
children=($!)
trap 'kill "${children[@]}"; wait; rm -rf "$dir"/c/db*' EXIT

status() { "$holdfast" status --dir "$dir/c" "$@" 2>/dev/null || true; }
until [ "$(status | grep -c ' standby .* yes *$')" = 2 ]; do kill -0 "${children[0]}"; sleep 0.2; done
dsn=$(status --dsn)
pgbench -qi -s 5 "$dsn" 2>/dev/null
primary() { jq -r --arg name "$(status --json | jq -r .primary)" ".nodes[] | select(.name == \$name) | .$1" "$dir/c/cluster.json"; }
postmaster=$(head -1 "$(primary data_dir)/postmaster.pid")
for pid in $(primary agent_pid) "$postmaster" $(pgrep -P "$postmaster"); do
	taskset -apc "$core" "$pid" >/dev/null 2>&1 || true # it may have ended
done
for _ in $(seq "$loops"); do
	taskset -c "$core" setsid sh -c 'while :; do :; done' &
	children+=($!)
done
echo "logs: $dir/c/logs"
for ((end = SECONDS + seconds; SECONDS < end; )); do # an error ends pgbench
	pgbench -n -N -c 64 -T $((end - SECONDS)) "$dsn" 2>&1 | grep -E 'error|^(tps|number of (failed|transactions actually))' || true
done
echo "failovers: $(($(cat "$dir"/c/logs/db*.log | grep -c 'opened epoch') - 1))"
grep -ho 'looking for a new primary: .*' "$dir"/c/logs/db*.log | grep -v 'the cluster is new' || true
