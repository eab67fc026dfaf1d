#!/usr/bin/env bash
# Alternates two builds on one cluster, and prints the rate and the proxy's processor time for each load, and its memory for each idle session.
#
# usage: cost.sh BINARY BINARY PORT ROUNDS [IDLE_SESSIONS]
set -euo pipefail
builds=("$(realpath "$1")" "$(realpath "$2")") port=$3 rounds=$4 idle=${5:-5000}
dir=$(mktemp -d)
chmod 755 "$dir"
cd "$dir"
cp "${builds[0]}" holdfast
"$dir/holdfast" up --dir c --engine postgres --proxies 1 --replicas 0 --backends 20 --port "$port" >up.log 2>&1 &
up=$!
trap 'kill $up; wait; rm -rf "$dir"' EXIT
until [[ -e c/cluster.json ]]; do
	kill -0 $up
	sleep 0.2
done
url=$(./holdfast status --dir c --dsn)
keeper=$(grep -m1 '"pid"' c/cluster.json | tr -dc 0-9)
pgbench -iq -s 10 "$url" 2>/dev/null
echo "select repeat('x', 8000) from generate_series(1, 500)" >large.sql
echo "\\sleep 1 s" >idle.sql

worker() { sed -n 's/.*proxy listening.*pid=//p' c/logs/proxy1.log | tail -1; }
nanoseconds() { cat /proc/{"$keeper","$(worker)"}/task/*/schedstat | awk '{n += $1} END {printf "%.0f", n}'; }
install() {
	local old
	old=$(worker)
	cp "$1" new && mv new holdfast && kill -USR2 "$keeper"
	while [[ -e /proc/$old ]]; do sleep 0.1; done
}
load() {
	local name=$1 before
	shift
	before=$(nanoseconds)
	pgbench -n -T 2 "$@" "$url" >out
	awk -v name="$name $(basename "$build")" -v used=$(($(nanoseconds) - before)) '
		/actually processed/ { n = $NF } /^tps/ { print name, $3, used / n / 1000 }' out >>results
}
touch results
for _ in $(seq "$rounds"); do
	for build in "${builds[@]}"; do
		install "$build"
		pgbench -n -T 1 -S -c 64 "$url" >/dev/null
		load prepared -S -M prepared -c 64
		load unnamed -S -M extended -c 64
		load blocks -N -M prepared -c 64
		load large -f large.sql -c 4
		load logins -S -C -c 8
	done
done
median() { sort -g | awk '{v[NR] = $1} END {printf "%.1f (%.1f-%.1f)", v[int((NR + 1) / 2)], v[1], v[NR]}'; }
cut -d' ' -f1,2 results | sort -u | while read -r name; do
	echo "$name: $(grep "^$name " results | cut -d' ' -f3 | median) a second, $(grep "^$name " results | cut -d' ' -f4 | median) µs each"
done

memory() { cat /proc/{"$keeper","$(worker)"}/status | awk '/^Rss(Anon|Shmem)/ {n += $2} END {print n}'; }
for build in "${builds[@]}"; do
	install "$build"
	pgbench -n -T 1 -S -c 8 "$url" >/dev/null
	before=$(memory)
	: >idle.log
	pgbench -n -f idle.sql -c "$idle" -T 600 -P 1 "$url" >idle.log 2>&1 &
	until grep -q ^progress idle.log; do kill -0 $! && sleep 0.5 || exit 1; done
	echo "$(basename "$build"): $((($(memory) - before) * 1024 / idle)) bytes for each of $idle sessions; $(grep RssShmem "/proc/$(worker)/status"), the keeper $(grep RssAnon "/proc/$keeper/status")"
	kill $!
	wait $! || true
done
