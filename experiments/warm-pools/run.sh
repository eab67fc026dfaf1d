#!/usr/bin/env bash
# Fails the primary of a loaded cluster whose nodes each have cores of their
# own, and prints the waits. Usage: run.sh HOLDFAST PG_BIN KILL|STOP
set -euo pipefail
holdfast=$1 pg_bin=$2 signal=$3
: "${FIRST_CORE:=0}" "${NODE_CORES:=3}" "${OTHER_CORES:=21-31}" "${RATE:=10000}" "${SESSIONS:=3000}" "${PORT:=9000}"
: "${REPLICAS:=6}" "${PROXIES:=12}" "${BACKENDS:=400}"
dir=$(mktemp -d) && chmod 755 "$dir"
taskset -c "$OTHER_CORES" "$holdfast" up --dir "$dir/c" --engine postgres --pg-bin "$pg_bin" --replicas "$REPLICAS" --proxies "$PROXIES" \
	--backends "$BACKENDS" --port "$PORT" --no-restart >"$dir/up.log" 2>&1 &
up=$! victims=
trap '[ -z "$victims" ] || kill -KILL $victims 2>/dev/null || true; kill $up; wait $up || true; rm -rf "$dir"' EXIT
until [ -s "$dir/c/cluster.json" ]; do kill -0 $up && sleep 0.2; done
info() { jq -r "$1" "$dir/c/cluster.json"; }
server() { local p && p=$(head -1 "$(info ".nodes[$1].data_dir")/postmaster.pid") && echo "$p" $(pgrep -P "$p"); }

for i in $(seq 0 "$REPLICAS"); do
	until standby=$("$pg_bin/psql" "$(info ".nodes[$i].dsn")" -Atc 'select pg_is_in_recovery()' 2>/dev/null); do sleep 0.2; done
	[ "$standby" = t ] || primary=$i
	first=$((FIRST_CORE + i * NODE_CORES))
	for pid in $(info ".nodes[$i].agent_pid") $(server "$i"); do
		taskset -apc "$first-$((first + NODE_CORES - 1))" "$pid" >/dev/null 2>&1 || true # it may have ended
	done
done
"$holdfast" drill init --dsn "$(info ".nodes[$primary].dsn")" --trucks 200000 >/dev/null
start=$(($(date +%s) + 4 + SESSIONS / 400))
taskset -c "$OTHER_CORES" "$holdfast" drill load $(info '.proxies[] | "--dsn " + .dsn') --uneven --drivers pgx-prepared \
	--settings 16 --custom-only --read-settings=false --sessions "$SESSIONS" --rate "$RATE" --start-at "$start" \
	--warmup 3s --duration 8s --json "$dir/report.json" >"$dir/load.log" 2>&1 &
load=$!
sleep $((start + 5 - $(date +%s)))
victims=$(server "$primary")
[ "$signal" = KILL ] || victims="$(info ".nodes[$primary].agent_pid") $victims"
at=$(date +%s%3N)
kill "-$signal" $victims 2>/dev/null || true # a backend may have ended
[ "$signal" = STOP ] || victims=
wait $load || cat "$dir/load.log"
jq -r --argjson at "$at" '"longest wait by 100 ms: \([.timeline[] | select(.unix_ms > $at - 500) | .longest_ms | round][:35])",
	"p50 \(.p50_ms), on replicas \(.replica_share * 100 | round)%, errors \(.errors), gap in writes \(.longest_write_gap_ms | round) ms, " +
	"p99 normal after \(.p99_normal_after_ms) ms, longest wait \(.longest_wait_ms | round) ms"' "$dir/report.json"
