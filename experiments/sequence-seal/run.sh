#!/usr/bin/env bash
# Prints transactions a second for blocks that show a sequence value or write from a subselect, with two builds taking turns.
# usage: run.sh BEFORE AFTER PG_BIN [ROUNDS] [PORT]
set -euo pipefail
builds=("$1" "$2") bin=$3 rounds=${4:-5} port=${5:-6432}
dir=$(mktemp -d)
chmod 755 "$dir"
trap 'kill $(jobs -p); wait; rm -rf "$dir"' EXIT
for i in 0 1; do
	"${builds[i]}" up --dir "$dir/$i" --engine postgres --pg-bin "$bin" --port $((port + 200 * i)) --proxies 1 --backends 48 >"$dir/log$i" 2>&1 &
	until [ -f "$dir/$i/cluster.json" ]; do sleep 0.2; done
	dsns[i]=$("${builds[i]}" status --dir "$dir/$i" --dsn)
	"$bin/psql" -q "${dsns[i]}" -c 'create table orders (id bigint generated always as identity, n int); create table one as select 1 as n;
		create table copies (n int); create role clerk; grant insert, select on orders to clerk'
done
printf '%s\n' 'begin;' 'insert into orders (n) values (1) returning id;' 'commit;' >"$dir/id"
printf '%s\n' 'begin;' 'insert into copies select n from one;' 'commit;' >"$dir/copy"

# measure NAME SCRIPT CLIENTS
measure() {
	for i in 0 1; do
		"$bin/pgbench" -n -M prepared -c "$3" -j 4 -T 3 -f "$dir/$2" "${dsns[i]}" | awk -v name="$1/$3/$i" '/^tps/ { printf "%s=%d ", name, $3 }'
	done
}
for _ in $(seq "$rounds"); do
	measure id id 1
	measure id id 128
	PGOPTIONS='-c role=clerk' measure waiting id 1
	PGOPTIONS='-c role=clerk' measure waiting id 128
	measure copy copy 128
	echo
done
