#!/bin/bash
# Follows the upgrade procedure of docs/upgrades.md under pgbench, on a cluster that the old build made.
# usage: measure.sh OLD NEW postgres|builtin PORT PG_BIN [pgbench flags]
set -eu
old=$1 new=$2 engine=$3 port=$4 bin=$5
shift 5
dir=$(mktemp -d) && chmod 755 "$dir" && cd "$dir"
cp "$old" holdfast
./holdfast up --dir c --engine "$engine" --pg-bin "$bin" --port "$port" >up.log 2>&1 &
up=$!
trap 'kill $up; wait $up; echo "logs: $dir"' EXIT
info() { python3 -c "import json; c = json.load(open('c/cluster.json')); print($1)"; }
until [ -f c/cluster.json ] && "$bin/psql" "$(info 'c["proxies"][-1]["dsn"]')" -qc 'create table loads (id bigint, client int)' 2>/dev/null; do sleep 1; done
printf '%s\n' '\set id random(1, 1000000000000)' 'begin;' 'insert into loads values (:id, :client_id);' 'commit;' >block.sql
printf '%s\n' '\set id random(1, 1000000000000)' 'insert into loads values (:id, :client_id);' >single.sql
echo 'select 1;' >read.sql
benches=()
for n in 0 1; do
	"$bin/pgbench" -n -c 8 -T 20 -M prepared -f block.sql -f single.sql -f read.sql -l --log-prefix "log$n" "$@" "$(info "c['proxies'][$n]['dsn']")" >"bench$n" 2>&1 &
	benches+=($!)
done
sleep 5

cp "$new" next && mv next holdfast
./holdfast credential --config c/conf/db1.toml >c/conf/proxy-credential
for n in 1 2; do
	kill -USR2 "$(info "c['nodes'][$n]['agent_pid']")"
	sleep 3
done
# shellcheck disable=SC2046
kill -USR2 $(info '*[p["pid"] for p in c["proxies"]]')
until [ "$(cat c/logs/proxy*.log | grep -c 'no session is left\|upgrade refused')" = 2 ]; do sleep 0.02; done
kill -USR2 "$(info "c['nodes'][0]['agent_pid']")"

wait "${benches[@]}" || true
grep -h 'error\|failed transactions\|actually processed' bench0 bench1 | grep -v '^ '
awk '$3 > most { most = $3 } $4 < 2 && $3 ~ /^[0-9]/ { writes++ } END { print "longest wait", most / 1000, "ms; writes acknowledged", writes }' log0* log1*
"$bin/psql" "$(info 'c["proxies"][0]["dsn"]')" -Atc 'select count(*) from loads' | sed 's/^/rows /'
./holdfast status --config c/conf/db1.toml | head -1
