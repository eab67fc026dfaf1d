#!/usr/bin/env bash
# Sends a proxy signals under pgbench, and prints the longest wait after each. pgbench never reconnects.
#
# usage: measure.sh FIRST_BINARY LATER_BINARY PORT CLIENTS STEP... [-- pgbench flags]
#
# Half of the clients are on TLS. A step is one of:
#   kill      SIGKILL to the worker
#   keeper    SIGKILL to the keeper
#   upgrade   install LATER_BINARY, and SIGUSR2 to the first process
#   wait      nothing
set -euo pipefail
first=$(realpath "$1") later=$(realpath "$2") port=$3 clients=$4
shift 4
steps=()
while (($#)) && [[ $1 != -- ]]; do steps+=("$1") && shift; done
shift || true
dir=$(mktemp -d)
chmod 755 "$dir"
cd "$dir"
cp "$first" holdfast
openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=proxy -keyout key -out cert 2>/dev/null
printf '[proxy.tls]\ncert_file = "%s/cert"\nkey_file = "%s/key"\n' "$dir" "$dir" >base.toml
"$dir/holdfast" up --dir c --engine postgres --proxies 1 --replicas 0 --backends 20 --port "$port" --config base.toml >up.log 2>&1 &
up=$!
trap 'kill $up; wait; rm -rf "$dir"' EXIT
until [[ -e c/cluster.json ]]; do
	kill -0 $up
	sleep 0.2
done
url=$(./holdfast status --dir c --dsn)
pgbench -iq "$url" 2>/dev/null

processes() { pgrep -f -- "proxy --config $dir/c/conf/proxy1"; }
workers() { for pid in $(processes); do grep -qz ^HOLDFAST_WORKER= "/proc/$pid/environ" && echo "$pid"; done || true; }
supervised() { grep -m1 '"pid"' c/cluster.json | tr -dc 0-9; }

loads=()
for sslmode in disable require; do
	touch $sslmode.log
	pgbench -n -M prepared -c $((clients / 2)) -T 3600 -P 1 -l --log-prefix=waits-$sslmode "$@" "${url%%\?*}?sslmode=$sslmode" >$sslmode.log 2>&1 &
	loads+=($!)
	until [[ $(grep -c ^progress $sslmode.log) -ge 4 ]]; do
		kill -0 $!
		sleep 0.2
	done
done
for step in "${steps[@]}"; do
	start=$EPOCHREALTIME
	case $step in
	kill) workers | xargs kill -KILL ;;
	keeper) kill -KILL "$(supervised)" ;;
	upgrade) cp "$later" new && mv new holdfast && kill -USR2 "$(supervised)" ;;
	esac
	sleep "${PAUSE:-4}"
	echo "$step $start $EPOCHREALTIME" >>steps
done
kill -ALRM "${loads[@]}" || true
wait "${loads[@]}" || echo "a client was dropped"
grep -h 'failed trans\|actually\|error\|abort' disable.log require.log | head -12
while read -r step from to; do
	awk -v step="$step" -v from="$from" -v to="$to" '
		{ ended = $5 + $6 / 1e6; wait = $3 - $7 } # without the lag behind a schedule
		ended >= from && ended < to { n++; if (wait > most) most = wait }
		END { printf "%-8s %6d transactions, longest wait %4d ms\n", step, n, most / 1000 }' waits-*
done <steps
grep -v 'level=INFO' c/logs/proxy1.log | cut -c1-200 | tail -"${LOG_LINES:-5}" || true
grep -o 'moved=.*' c/logs/proxy1.log || true
