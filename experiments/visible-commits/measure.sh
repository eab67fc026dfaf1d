#!/bin/bash
# Runs each workload against the builds in turn, and prints the mean latencies in ms.
# usage: PG_BIN=... [PORT=...] measure.sh "BUILD..." WORKLOAD...
set -eu
read -ra builds <<<"$1" && shift
work=$(mktemp -d) && chmod 755 "$work"
trap 'kill $(jobs -p); wait; rm -rf "$work"' EXIT
printf '[proxy]\nconsistency = "%s"\n' "${CONSISTENCY:-global}" >"$work/base.toml"
for i in "${!builds[@]}"; do
	"${builds[i]}" up --dir "$work/$i" --engine postgres --pg-bin "$PG_BIN" --config "$work/base.toml" --port $((${PORT:-6432} + 200 * i)) >/dev/null 2>&1 &
done
for i in "${!builds[@]}"; do
	until [ -s "$work/$i/cluster.json" ]; do sleep 0.2; done
	dsn[i]=$(grep -o 'postgres://[^"]*' "$work/$i/cluster.json" | head -1)
	"$PG_BIN/psql" -q "${dsn[i]}" -c 'create table t (id int primary key, n int); insert into t select i, 0 from generate_series(1, 10000) i;
		create table child (id int references t deferrable initially deferred);
		create procedure bump(k int) language plpgsql as $$ begin update t set n = n + 1 where id = k; commit; end $$'
done
key='\set k random(1, 10000)' read='select n from t where id = :k;' write='update t set n = n + 1 where id = :k;'
printf '%s\n' "$key" "$read" >"$work/read"
printf '%s\n' "$key" "$write" >"$work/write"
printf '%s\n' "$key" "$read" "$write" >"$work/alternate"
printf '%s\n' "$key" "$read" '\sleep 50 ms' "$write" >"$work/think"
printf '%s\n' "$key" 'insert into child values (:k);' >"$work/deferred"
printf '%s\n' "$key" 'call bump(:k);' >"$work/call"
printf '%s\n' "$key" 'begin;' "$write" "$read" 'commit;' >"$work/block"
printf '%s\n' 'do $$ begin perform pg_sleep(2); commit; end $$;' >"$work/long"

bench() { "$PG_BIN/pgbench" -n -M prepared -T 2 -f "$work/$1" -c "$2" -j $((($2 + 7) / 8)) "${@:3}" 2>&1; }

# A workload is SCRIPT:CLIENTS, and then perhaps :SCRIPT:RATE for four clients beside them.
for workload in "$@"; do
	IFS=: read -r script clients beside rate <<<"$workload"
	results=()
	for _ in 1 2 3 4 5; do
		for i in "${!builds[@]}"; do
			[ -z "$beside" ] || bench "$beside" 4 -R "$rate" "${dsn[i]}" >/dev/null &
			other=$!
			results[i]+="$(bench "$script" "$clients" "${dsn[i]}" | awk '/^latency average/ {print $4}') "
			wait $other
		done
	done
	for i in "${!builds[@]}"; do echo "$workload $(basename "${builds[i]}"): $(xargs -n1 <<<"${results[i]}" | sort -n | xargs)"; done
done
