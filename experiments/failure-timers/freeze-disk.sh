#!/bin/bash
# Freezes a real file system under a local 1+2 cluster for 8 s, at 200 transactions
# a second: either the primary's alone, or one that all nodes share. It needs root.
#
#   freeze-disk.sh HOLDFAST primary|all [PORT]
set -euo pipefail
holdfast=$1 port=${3:-6432}
dir=$(mktemp -d)
chmod 755 "$dir"
case $2 in
primary) disk=$dir/c/db1 ;;
all) disk=$dir/c ;;
esac
truncate -s 3G "$dir/image"
mkfs.ext4 -q "$dir/image"
mount --mkdir -o loop "$dir/image" "$disk"
"$holdfast" up --dir "$dir/c" --engine postgres --proxies 1 --port "$port" >"$dir/up.log" 2>&1 &
up=$!
trap 'fsfreeze -u "$disk" 2>/dev/null || true; kill $up; wait; umount "$disk"; rm -rf "$dir"' EXIT

status() { "$holdfast" status --dir "$dir/c" "$@" 2>/dev/null || true; }
await_health() { until [ "$(status | grep -c ' standby .* yes *$')" = 2 ]; do sleep 0.2; done; }

await_health
if ! status | grep -q '^db1 *primary'; then
	"$holdfast" switchover --config "$dir/c/conf/db1.toml" --to db1
	await_health
fi
pgbench -qi "$(status --dsn)" 2>/dev/null
pgbench -n -N -c 4 -R 200 -T 16 --max-tries 10 -l --log-prefix "$dir/waits" "$(status --dsn)" 2>&1 | grep -E 'error|number of failed' &
load=$!
sleep 2
date -u '+time=%FT%T.%3NZ frozen' >"$dir/events"
fsfreeze -f "$disk"
sleep 8
fsfreeze -u "$disk"
date -u '+time=%FT%T.%3NZ thawed' >>"$dir/events"
wait $load
await_health
sort "$dir/events" "$dir"/c/logs/db*.log | sed -n '/frozen$/,$p' | grep -E 'frozen|thawed|stand still|looking for|opened'
echo "longest wait: $(($(cut -d' ' -f3 "$dir"/waits.* | sort -n | tail -1) / 1000)) ms"
