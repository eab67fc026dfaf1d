#!/bin/bash
# Counts needless failovers while clients fill the primary's cores, beside checkpoints and vacuum.
# Direct clients read in a closed loop, and a quarter as many write through a proxy. It fails if there was a failover.
#
#   busy-server.sh HOLDFAST SECONDS FAILURE_TIMEOUT PRIMARY_CORES OTHER_CORES [PORT [CLIENTS]]
set -euo pipefail
holdfast=$1 seconds=$2 timeout=$3 cores=$4 port=${6:-6432} clients=${7:-64}
taskset -pc "$5" $$ >/dev/null
dir=$(mktemp -d)
chmod 755 "$dir"
printf '[agent]\nfailure_timeout = "%s"\n[agent.settings]\nmax_connections = %d\nmax_wal_size = "128MB"\n' "$timeout" $((clients + 200)) >"$dir/base.toml"
"$holdfast" up --dir "$dir/c" --engine postgres ${PG_BIN:+--pg-bin "$PG_BIN"} --proxies 1 --port "$port" --config "$dir/base.toml" >"$dir/up.log" 2>&1 &
up=$!
trap 'kill $up; wait; rm -rf "$dir"' EXIT

status() { "$holdfast" status --dir "$dir/c" "$@" 2>/dev/null || true; }
until [ "$(status | grep -Ec ' (standby|successor) .* yes')" = 2 ]; do kill -0 $up; sleep 0.2; done
dsn=$(status --dsn)
pgbench -qi -s 2 "$dsn" 2>/dev/null
name=$(status | awk '$2 == "primary" { print $1 }')
primary() { jq -r --arg name "$name" ".nodes[] | select(.name == \$name) | .$1" "$dir/c/cluster.json"; }
direct=$(primary dsn) postmaster=$(head -1 "$(primary data_dir)/postmaster.pid")
for pid in $(primary agent_pid) $(ps -o ppid= "$postmaster") "$postmaster" $(pgrep -P "$postmaster"); do
	taskset -apc "$cores" "$pid" >/dev/null 2>&1 || true # it may have ended
done

load() { pgbench -n -T "$seconds" "${@:2}" 2>&1 | grep -E 'error|^tps' | tail -2 | cut -c-150 | sed "s/^/$1: /; s/ (without.*//" || true; }
load reads -S -M prepared -c "$clients" -j 4 "$direct" &
reads=$!
load writes -N -M prepared -c $((clients / 4)) "$dsn" &
writes=$!
for ((end = SECONDS + seconds; SECONDS < end; )); do
	psql -q "$direct" -c 'vacuum pgbench_accounts' -c 'delete from pgbench_history' -c checkpoint 2>/dev/null || true # counted below
	sleep 2
done
wait $reads $writes
logged() { cat "$dir"/c/logs/db*.log | grep -Eo "$1" | grep -v 'the cluster is new' || true; }
logged '(looking for a new primary:|did not run for) [^"]*' | sort | uniq -c | sort -rn | head -3 || true
failovers=$(($(logged 'opened epoch' | wc -l) - 1))
echo "failovers: $failovers"
[ $failovers = 0 ]
