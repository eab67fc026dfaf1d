#!/bin/bash
# spare-cores.sh HOLDFAST PG_BIN [PORT]: what one proxy carries on a host with cores to spare, and its CPU for each transaction.
set -e
dir=$(mktemp -d)
chmod 755 "$dir"
"$1" up --dir "$dir/cluster" --engine postgres --pg-bin "$2" --proxies 1 --backends 100 --port "${3:-21000}" >/dev/null &
up=$!
trap 'kill $up; wait; rm -rf "$dir"' EXIT
until [ -s "$dir/cluster/cluster.json" ]; do sleep 0.2; done
read -r dsn keeper < <(python3 -c 'import json, sys; p = json.load(sys.stdin)["proxies"][0]; print(p["dsn"], p["pid"])' <"$dir/cluster/cluster.json")
"$2/pgbench" -i -s 100 -I dtGvp "$dsn" 2>/dev/null
ticks() { awk '{print $14 + $15}' "/proc/$(pgrep -P "$keeper")/stat"; }
for load in "-b select-only -c 256" "-b tpcb-like -c 96" "-b simple-update -c 256"; do
	before=$(ticks)
	# shellcheck disable=SC2086 # it is several arguments
	"$2/pgbench" -n -M prepared -j 8 -T 5 $load "$dsn" >"$dir/out"
	awk -v load="$load" -v ticks=$(($(ticks) - before)) '/actually processed/ {n = $NF} /^tps/ {printf "%s: %.0f a second, %.0f us\n", load, $3, ticks * 1e4 / n}' "$dir/out"
done
