#!/usr/bin/env bash
# Upgrades a proxy under pgbench, and prints what clients and the proxy's processes paid.
#
# usage: measure.sh HOLDFAST PORT disable|require CLIENTS SETTINGS [pgbench flags]
set -euo pipefail
holdfast=$1 port=$2 sslmode=$3 clients=$4 settings=$5
shift 5
dir=$(mktemp -d)
chmod 755 "$dir"
cd "$dir"
openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=proxy -keyout key -out cert 2>/dev/null
printf '[proxy.tls]\ncert_file = "%s/cert"\nkey_file = "%s/key"\n' "$dir" "$dir" >base.toml
"$holdfast" up --dir c --engine postgres --proxies 1 --replicas 0 --backends 20 --port "$port" --config base.toml >up.log 2>&1 &
up=$!
trap 'kill $up; wait; rm -rf "$dir"' EXIT
until [[ -e c/cluster.json ]]; do
	kill -0 $up
	sleep 0.2
done
url=$("$holdfast" status --dir c --dsn)
url="${url%%\?*}?sslmode=$sslmode"
first=$(grep -m1 '"pid"' c/cluster.json | tr -dc 0-9)
pgbench -iq "$url" 2>/dev/null

touch pgbench.log
PGOPTIONS=$(for i in $(seq "$settings"); do echo -n "-c app.s$i=$i "; done) \
	pgbench -n -S -M prepared -c "$clients" -T 3600 -P 1 -l "$@" "$url" >pgbench.log 2>&1 &
load=$!
until [[ $(grep -c ^progress pgbench.log) -ge 4 ]]; do
	kill -0 $load
	sleep 0.2
done

# phase NAME SECONDS notes when it ran, and the processor time of the proxy's processes.
ticks() { for pid in $first $(pgrep -P "$first" || true); do cat "/proc/$pid/stat"; done | awk '{n += $14 + $15} END {print n}'; }
phase() {
	local start=$EPOCHREALTIME used
	used=$(ticks)
	[[ $1 != during ]] || kill -USR2 "$first"
	sleep "$2"
	echo "$1 $start $EPOCHREALTIME $(($(ticks) - used))" >>phases
}
phase before 5
phase during 5
phase after 5
ps -o rss= -p "$first" | awk '{print "the first process keeps", int($1 / 1024), "MB"}'
kill -ALRM $load
wait $load
grep 'failed trans' pgbench.log
grep -o 'moved=.*' c/logs/proxy1.log || echo 'no session has left the old process'
while read -r name from to used; do
	awk -v from="$from" -v to="$to" '{at = $5 + $6 / 1e6} at >= from && at < to {print $3}' pgbench_log.* | sort -n |
		awk -v name="$name" -v used="$used" '{v[NR] = $1} END {
			printf "%-6s %6d a second, p50 %.2f ms, p99 %.1f ms, longest %.0f ms, %.1f us of proxy CPU each\n",
				name, NR / 5, v[int(NR / 2)] / 1e3, v[int(NR * .99)] / 1e3, v[NR] / 1e3, used * 1e4 / NR}'
done <phases
