#!/bin/bash
# Usage: upgrade.sh OLD_BINARY NEW_BINARY NEW_DIR [PORT]
# Takes 1+4 from OLD to NEW and back, with a crash of the primary's server in each mixed state.
set -u
old=$1 new=$2 dir=$3 port=${4:-19400}
"$old" up --dir "$dir" --engine postgres --replicas 4 --proxies 1 --port "$port" >/dev/null &
until [ -f "$dir/cluster.json" ]; do kill -0 $! || exit 1; sleep 0.5; done
url=$(grep -om1 'postgres://[^"]*' "$dir/cluster.json")
kill $!; wait

declare -A pid
install_as() { cp "$2" "$dir/$1.next" && mv "$dir/$1.next" "$dir/$1.bin"; }
start() { install_as "$1" "$2"; "$dir/$1.bin" "${3:-agent}" --config "$dir/conf/$1.toml" >>"$dir/logs/$1.log" 2>&1 & pid[$1]=$!; }
restart() { kill "${pid[$1]}"; wait "${pid[$1]}"; start "$1" "$2"; whole; }
swap() { install_as "$1" "$2"; kill -USR2 "${pid[$1]}"; sleep 1; whole; }
status() { "$old" status --config "$dir/conf/db1.toml" 2>/dev/null; }
primary() { status | awk '$1 ~ /^db/ && / primary/ { print $1; exit }'; }
on() { psql -XAtq "${url/:$port\//:$((port + 76 + 4 * ${1#db}))/}" -c "$2"; }
whole() {
	for _ in $(seq 200); do
		[ "$(status | grep -cE '^ *db.* (standby|primary)')" = 5 ] && return
		sleep 0.3
	done
	status; echo FAILED; exit 1
}
rows=0
write() { psql -Xq "$url" -c 'insert into t values (1)' && rows=$((rows + 1)); }
crash() {
	local was; was=$(primary)
	write
	kill -9 "$(head -1 "$(on "$was" 'show data_directory')/postmaster.pid")"
	write; whole; sleep 1
	echo "$1: $was to $(primary), $(psql -XAt "$url" -c 'select count(*) from t') of $rows rows;" \
		"$(on "$(primary)" "select count(*) || ' stream, ' || count(active_pid) || ' through a slot'
			from pg_stat_replication left join pg_replication_slots on active_pid = pid")"
}
lead() { [ "$(primary)" = "$1" ] || "$old" switchover --config "$dir/conf/db1.toml" --to "$1" >/dev/null; whole; }
trap 'kill "${pid[@]}"; wait' EXIT

for n in db{1..5}; do start "$n" "$old"; done
start proxy1 "$old" proxy
whole; psql -Xq "$url" -c 'create table t (i int)'
lead db1; restart db1 "$new"; lead db1; crash "one new server, which led"
restart db2 "$new"; swap db3 "$new"; lead db1; crash "two new servers and a new agent"
restart db3 "$new"; restart db4 "$new"; lead db5; crash "one old server, which led"
swap db5 "$new"; lead db5; "$new" check --config "$dir/conf/db1.toml"; crash "one new agent on an old server, which led"
lead db1; "$new" check --config "$dir/conf/db1.toml"; crash "all new"
lead db1; restart db1 "$old"; restart db2 "$old"; lead db1; crash "two old again"
for n in db{3..5}; do restart "$n" "$old"; done
crash "all old again"
for n in db{1..5}; do echo "$n has $(on "$n" 'select count(*) from pg_replication_slots') slots"; done
