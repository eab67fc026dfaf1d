#!/bin/bash
# Writers outrun the standbys' replay on a local 1+2 cluster, and then the primary
# is killed. Prints their rate, the backlog and the time until the next epoch opens.
#
#   run.sh HOLDFAST SECONDS REPLAY_CORE BUSY_LOOPS [PORT]
set -euo pipefail
holdfast=$1 seconds=$2 core=$3 loops=$4 port=${5:-6432}
dir=$(mktemp -d)
chmod 755 "$dir"
"$holdfast" up --dir "$dir/c" --engine postgres --proxies 1 --port "$port" >"$dir/up.log" 2>&1 &
children=($!)
trap 'kill "${children[@]}"; wait; rm -rf "$dir"' EXIT

status() { "$holdfast" status --dir "$dir/c" "$@" 2>/dev/null || true; }
opened() { cat "$dir"/c/logs/db*.log | grep 'opened epoch' | sort; }
ask() { psql -At "$(jq -r ".nodes[] | select(.name == \"$1\").dsn" "$dir/c/cluster.json")" -c "$2"; }

until [ "$(status | grep -c ' standby .* yes *$')" = 2 ] && [ -f "$dir/c/cluster.json" ]; do sleep 0.2; done
pgbench -qi -s 5 "$(status --dsn)" 2>/dev/null
primary=$(status | awk '$2 == "primary" { print $1 }')

# Replay shares its core with busy loops, as if the primary had that many more cores.
for standby in $(status | awk '$2 == "standby" { print $1 }'); do
	replayer=$(ask "$standby" "select pid from pg_stat_activity where backend_type = 'startup'")
	taskset -pc "$core" "$replayer" >/dev/null
done
for _ in $(seq "$loops"); do
	setsid taskset -c "$core" sh -c 'while :; do :; done' &
	children+=($!)
done

cat >"$dir/write.sql" <<'SQL'
\set aid random(1, 499000)
update pgbench_accounts set abalance = abalance + 1 where aid between :aid and :aid + 19
SQL
pgbench -n -f "$dir/write.sql" -M prepared -c 32 -T "$seconds" --max-tries 10 "$(status --dsn)" 2>&1 | grep -E '^(tps|latency average)' | xargs
echo "backlog: $(ask "$primary" 'select pg_size_pretty(max(flush_lsn - replay_lsn)) from pg_stat_replication'), commit_delay: $(ask "$primary" 'show commit_delay')"
before=$(opened | wc -l)
began=$(date +%s%3N)
kill -KILL "$(head -1 "$dir/c/$primary/data/postmaster.pid")"
until [ "$(opened | wc -l)" -gt "$before" ]; do sleep 0.2; done
echo "failover: $(($(date -d "$(opened | tail -1 | sed 's/^time=\([^ ]*\).*/\1/')" +%s%3N) - began)) ms"
