#!/usr/bin/env bash
# Kills the primary's server under 1,000 writes a second, on 300 MB of data. Prints the longest wait, and the time until both standbys stream again.
# usage: crash.sh HOLDFAST PG_BIN [PORT]
set -euo pipefail
holdfast=$1 bin=$2 dir=$(mktemp -d)
chmod 755 "$dir"
"$holdfast" up --dir "$dir/cluster" --engine postgres --pg-bin "$bin" --port "${3:-6432}" --proxies 1 --backends 48 >"$dir/log" 2>&1 &
up=$!
trap 'kill $up; wait; rm -rf "$dir"' EXIT
until [ -f "$dir/cluster/cluster.json" ]; do sleep 0.2; done
dsn=$("$holdfast" status --dir "$dir/cluster" --dsn)
ask() { "$bin/psql" -qAtc "$1" "$dsn"; }
healed() { until [ "$(ask "select count(*) from pg_stat_replication where sync_state = 'quorum'")" = 2 ]; do sleep 0.05; done; }

healed
"$bin/pgbench" -q -i -s 20 "$dsn" 2>/dev/null
ask checkpoint
printf '%s\n' '\set k random(1, 2000000)' 'update pgbench_accounts set abalance = abalance + 1 where aid = :k;' >"$dir/script"
postmaster=$(ask "select split_part(pg_read_file('postmaster.pid'), E'\n', 1)")
"$bin/pgbench" -n -M prepared -c 16 -j 16 -R 1000 -T 10 --max-tries 5 -f "$dir/script" -l --log-prefix "$dir/waits" "$dsn" >/dev/null &
load=$!
sleep 5
kill -9 "$postmaster"
killed=$(date +%s%3N)
healed
rejoin=$(($(date +%s%3N) - killed))
wait $load || true # a client that is told 08007 gives up
awk -v rejoin=$rejoin '$3 > most { most = $3 } END { printf "longest-wait-ms=%d rejoin-ms=%d\n", most / 1000, rejoin }' "$dir"/waits*
