#!/bin/bash
# Times the agents alone: from a fault on the primary of a local 1+2 cluster to
# the opening of the next epoch, in milliseconds, under 200 transactions a second.
#
#   run.sh HOLDFAST LEASE FAILURE_TIMEOUT [PORT]
set -euo pipefail
holdfast=$1 port=${4:-6432}
dir=$(mktemp -d)
chmod 755 "$dir"
printf '[agent]\nlease = "%s"\nfailure_timeout = "%s"\n' "$2" "$3" >"$dir/base.toml"
"$holdfast" up --dir "$dir/c" --engine postgres --proxies 1 --port "$port" --config "$dir/base.toml" >"$dir/up.log" 2>&1 &
up=$!
load=
trap 'kill $load $up; wait; rm -rf "$dir"' EXIT

status() { "$holdfast" status --dir "$dir/c" "$@" 2>/dev/null || true; }
await_health() { until [ "$(status | grep -c ' standby .* yes *$')" = 2 ]; do sleep 0.2; done; }
opened() { cat "$dir"/c/logs/db*.log | grep 'opened epoch' | sort; }

await_health
pgbench -qi "$(status --dsn)" 2>/dev/null
pgbench -N -c 4 -R 200 -T 900 --max-tries 10 "$(status --dsn)" >/dev/null 2>&1 &
load=$!

for fault in server both freeze; do
	times=()
	for _ in 1 2 3 4 5 6 7; do
		await_health
		sleep 1
		primary=$(status | awk '$2 == "primary" { print $1 }')
		server=$(head -1 "$dir/c/$primary/data/postmaster.pid")
		agent=$(jq ".nodes[] | select(.name == \"$primary\").agent_pid" "$dir/c/cluster.json")
		host=("$agent" "$server" $(pgrep -P "$server"))
		before=$(opened | wc -l)
		began=$(date +%s%3N)
		case $fault in
		server) kill -KILL "$server" ;;
		both) kill -KILL "$agent" "$server" ;;
		freeze) kill -STOP "${host[@]}" ;;
		esac
		until [ "$(opened | wc -l)" -gt "$before" ]; do sleep 0.2; done
		[ $fault != freeze ] || kill -CONT "${host[@]}"
		times+=($(($(date -d "$(opened | tail -1 | sed 's/^time=\([^ ]*\).*/\1/')" +%s%3N) - began)))
	done
	echo "$fault: $(printf '%s\n' "${times[@]}" | sort -n | xargs)"
done
