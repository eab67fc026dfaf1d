#!/usr/bin/env bash
# Times reads under steady writes through a proxy of each binary in turn. The
# first binary also runs the cluster and the load.
#
#	unshare -n slow-loopback -delay 1ms measure.sh RUNS BINARY...
set -euo pipefail
runs=$1 holdfast=$2
shift
dir=$(mktemp -d)
chmod 755 "$dir"
"$holdfast" up --dir "$dir/c" --engine postgres --proxies 1 --replicas "${REPLICAS:-2}" --backends 96 --port 11000 >"$dir/log" 2>&1 &
cluster=$!
trap 'kill $cluster; wait $cluster; rm -rf "$dir"' EXIT
until [ -f "$dir/c/cluster.json" ]; do
	kill -0 $cluster
	sleep 0.2
done
dsn=$(jq -r '.proxies[0].dsn' "$dir/c/cluster.json")
"$holdfast" drill init --dsn "$dsn" --trucks 20000
sed "s/:11000'/:11300'/; s/:11040'/:11301'/; s/'proxy1'/'timed'/" "$dir/c/conf/proxy1.toml" >"$dir/c/conf/timed.toml"
load() {
	"$holdfast" drill load --dsn "${dsn/:11000/:11300}" --drivers pgx-prepared --settings 0 --warmup 1500ms --duration 3s \
		--mix "$1" --shard "$2" --sessions "$3" --rate "$4" --json "$dir/$1.json" >/dev/null
}
for _ in $(seq "$runs"); do
	for binary; do
		"$binary" proxy --config "$dir/c/conf/timed.toml" >>"$dir/log" 2>&1 &
		proxy=$!
		sleep 0.5
		load writes 1/2 30 300 &
		load reads 0/2 100 1500
		wait $!
		early=$(curl -s 127.0.0.1:11301/metrics | awk '/^holdfast_reads_too_early/ { print $2 }')
		jq -r --arg name "${binary##*/}" --arg early "${early:-0}" \
			'"\($name): p50 \(.p50_ms), p99 \(.p99_ms), \(.replica_reads) of \(.reads) on replicas, \($early) too early"' "$dir/reads.json"
		kill $proxy
		wait $proxy
	done
done
