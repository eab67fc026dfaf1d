#!/usr/bin/env bash
# Times one client's point reads with and without the rule for a lone client, and
# the CPU that they cost the primary's host. Usage: lone.sh HOLDFAST PG_BIN
set -euo pipefail
holdfast=$1 PATH=$2:$PATH dir=$(mktemp -d)
chmod 755 "$dir"
trap 'rm -rf "$dir"' EXIT
info() { jq -r "$1" "$dir/c/cluster.json"; }
ticks() { # of the primary's agent and server
	local server && server=$(head -1 "$(info ".nodes[$primary].data_dir")/postmaster.pid")
	for pid in $(info ".nodes[$primary].agent_pid") $(pgrep -P "$server"); do cat "/proc/$pid/stat"; done | awk '{ n += $14 + $15 } END { print n }'
}
for without in nothing lone nothing lone nothing lone; do
	WITHOUT=$without "$holdfast" up --dir "$dir/c" --engine postgres --pg-bin "$2" --proxies 1 --port 11000 >"$dir/log" 2>&1 &
	up=$!
	until [ -s "$dir/c/cluster.json" ]; do kill -0 $up && sleep 0.2; done
	dsn=$(info '.proxies[0].dsn')
	pgbench -iq "$dsn" 2>/dev/null
	for i in 0 1 2; do [ "$(psql "$(info ".nodes[$i].dsn")" -Atc 'select pg_is_in_recovery()' 2>/dev/null)" != f ] || primary=$i; done
	pgbench -nS -M prepared -T 12 -P 1 "$dsn" >/dev/null 2>"$dir/progress" &
	sleep 4 && before=$(ticks) && sleep 7 && after=$(ticks) && wait $!
	awk -v name=$without -v ticks=$((after - before)) '$2 > 4 && $2 <= 11 { n += $4 }
		END { printf "without %s: %.0f us a read, %.0f us of the primary\n", name, 7e6 / n, ticks * 1e4 / n }' "$dir/progress"
	kill $up && wait $up
done
