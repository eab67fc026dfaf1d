#!/usr/bin/env bash
# Runs pgbench and sysbench through PgBouncer and through Holdfast in turn: 128 clients, 48 backends, one core for the pooler
# and four for each of three servers. It needs 24 cores. The first build runs the cluster, and each is measured as its proxy.
# usage: [SECONDS_EACH=5] [ROUNDS=3] [ONLY=REGEXP] [PORT=6432] [DIR=KEPT] run.sh PG_BIN PGBOUNCER HOLDFAST...
set -euo pipefail
bin=$1 pgbouncer=$2 port=${PORT:-6432} seconds=${SECONDS_EACH:-5} dir=${DIR:-$(mktemp -d)}
shift 2
mkdir -p "$dir" && chmod 755 "$dir" && rm -f "$dir/cluster/cluster.json" "$dir/results"
printf '%s\n' '[proxy.backend_tls]' 'mode = "disable"' '[agent.settings]' 'shared_buffers = "2GB"' 'max_wal_size = "4GB"' >"$dir/more.toml"
taskset -c 0-11 "$1" up --dir "$dir/cluster" --engine postgres --pg-bin "$bin" --port "$port" --proxies 1 --backends 48 \
	--config "$dir/more.toml" --no-restart >"$dir/log" 2>&1 &
up=$! pooler=
trap 'kill $up $pooler; wait; [ -n "${DIR:-}" ] || rm -rf "$dir"' EXIT
until [ -f "$dir/cluster/cluster.json" ]; do sleep 0.2; done
info() { jq -r "$1" "$dir/cluster/cluster.json"; }
family() { [ -z "$1" ] || { echo "${1//,/ }" && family "$(pgrep -d, -P "$1")"; }; }
kill "$(info '.proxies[0].pid')"

cores=4
for node in 0 1 2; do
	dsn=$(info ".nodes[$node].dsn") agent=$(info ".nodes[$node].agent_pid")
	until recovering=$("$bin/psql" -Atc 'select pg_is_in_recovery()' "$dsn" 2>/dev/null); do sleep 0.2; done
	if [ "$recovering" = f ]; then
		primary=$dsn primary_agent=$agent range=0-3
	else
		range=$cores-$((cores + 3)) cores=$((cores + 4))
	fi
	for pid in $(family "$agent"); do taskset -apc "$range" "$pid" >/dev/null || true; done
done
[[ $primary =~ //([^:]+):([^@]+)@[^:]+:([0-9]+)/([^?]+) ]]
export PGHOST=127.0.0.1 PGUSER=${BASH_REMATCH[1]} PGPASSWORD=${BASH_REMATCH[2]} PGDATABASE=${BASH_REMATCH[4]} PGSSLMODE=disable
direct=${BASH_REMATCH[3]}

oltp() {
	taskset -c 16-23 stdbuf -oL sysbench --db-driver=pgsql --pgsql-host=$PGHOST --pgsql-port="$PGPORT" --pgsql-user="$PGUSER" \
		--pgsql-password="$PGPASSWORD" --pgsql-db="$PGDATABASE" --tables=40 --table-size=20000 "$@"
}
if [ ! -f "$dir/loaded" ]; then
	PGPORT=$direct "$bin/pgbench" -q -i -I dtGvp -s 50 2>/dev/null &
	PGPORT=$direct oltp oltp_read_write --threads=4 prepare >/dev/null
	wait $!
	"$bin/psql" -qp "$direct" -c 'vacuum analyze' -c checkpoint && touch "$dir/loaded"
fi

echo "\"$PGUSER\" \"$PGPASSWORD\"" >"$dir/users"
cat >"$dir/pgbouncer.ini" <<INI
[databases]
* = host=127.0.0.1 port=$direct
[pgbouncer]
listen_addr = 127.0.0.1
listen_port = $port
unix_socket_dir =
user = postgres
auth_type = scram-sha-256
auth_file = $dir/users
pool_mode = transaction
default_pool_size = 48
max_client_conn = 1000
max_prepared_statements = 500
server_tls_sslmode = disable
INI

# One client sends 100 reads with a Sync each, or does as Sequelize's findOrCreate does.
{
	echo '\startpipeline'
	printf 'select abalance from pgbench_accounts where aid = %s;\n\\syncpipeline\n' {1..99} && echo 'select abalance from pgbench_accounts where aid = 100;'
	echo '\endpipeline'
} >"$dir/one-pipeline.sql"
cat >"$dir/one-create.sql" <<'SQL'
\set k random(1, 2000000000)
begin;
select * from sbtest1 where id = :k limit 1;
create or replace function pg_temp.f(out made sbtest1, out caught text) returns record language plpgsql as $$ begin
 insert into sbtest1 (id) values (:k) returning * into made; exception when unique_violation then caught := sqlerrm; end $$ \;
 select (f.made).id, f.caught from pg_temp.f() \; drop function if exists pg_temp.f();
commit;
SQL

# load WORKLOAD SECONDS prints each second's transactions.
load() {
	local mode=${1##*-} script=(-S -c "$clients" -j 8)
	case $1 in
	oltp*)
		[ "$mode" = prepared ] && mode=auto || mode=disable
		[[ $1 = *-autocommit-* ]] && script=(--skip_trx=on) || script=()
		oltp "${1%%-*}" "${script[@]}" --threads="$clients" --time="$2" --report-interval=1 --db-ps-mode=$mode run | sed -un 's/.* tps: \([0-9]*\).*/\1/p'
		return
		;;
	tpcb*) script=(-c "$clients" -j "$clients") ;; # a thread waits for each Parse, with its other clients' locks held
	one*) script=(-f "$dir/${1%-*}.sql") ;;
	esac
	taskset -c 16-23 "$bin/pgbench" -n "${script[@]}" -M "$mode" -T "$2" -P 1 2>&1 | sed -un 's/^progress.* s, \([0-9]*\).*/\1/p'
}
# ticks PID... adds up the CPU time of processes, and of their children that have ended.
ticks() { { printf '/proc/%s/stat\n' "$@" | xargs cat 2>/dev/null || true; } | sed 's/.*) //' | awk '{ t += $12 + $13 + $14 + $15 } END { print t + 0 }'; }
# shellcheck disable=SC2046,SC2086
used() { echo "$(ticks ${pooler:-0}) $(ticks $(family "$primary_agent"))"; }

# measure skips two seconds of load's output, and prints the rate of the next, and the CPU time before and after.
measure() {
	local before rate sum=0
	read -r && read -r && before=$(used)
	for _ in $(seq "$seconds"); do read -r rate && sum=$((sum + rate)); done
	echo "$((sum / seconds)) $before $(used)" && cat >/dev/null
}

for _ in $(seq "${ROUNDS:-3}"); do
	for side in ${DIRECT:+direct} "$pgbouncer" "$@"; do
		export PGPORT=$port clients=128
		case $side in
		-) continue ;;
		direct) PGPORT=$direct clients=48 ;;
		"$pgbouncer") taskset -c 14 "$side" -q "$dir/pgbouncer.ini" & pooler=$! ;;
		*) taskset -c 14 "$side" proxy --config "$dir/cluster/conf/proxy1.toml" 2>"$dir/proxy.log" & pooler=$! ;;
		esac
		until "$bin/psql" -qc '' 2>/dev/null; do sleep 0.2; done
		for workload in tpcb-{prepared,simple} oltp_read_{write,only}-{prepared,text} point-{prepared,extended,simple} \
			oltp_read_only-autocommit-prepared one-pipeline-extended one-create-simple; do
			[[ $workload =~ ${ONLY:-.} ]] || continue
			echo "$workload $side $(load "$workload" $((2 + seconds + 1)) | measure)" |
				awk -v s="$seconds" '{ printf "%s %s %d %.1f %.1f\n", $1, $2, $3, ($6 - $4) * 1e4 / s / $3, ($7 - $5) * 1e4 / s / $3 }' >>"$dir/results"
		done
		[ -z "$pooler" ] || { kill "$pooler" && wait "$pooler" || true; }
		pooler=
	done
done
echo "workload side: a second (range), the pooler's and the primary's median µs of CPU for each"
sort -s -k1,1 "$dir/results" | jq -Rrs 'def mid: sort | .[length / 2 | floor];
	split("\n") | map(select(. != "") | split(" ")) | group_by(.[:2])[] | [map(.[2] | tonumber), map(.[3] | tonumber), map(.[4] | tonumber)] as [$r, $p, $s] |
	"\(.[0][0]) \(.[0][1] | split("/")[-1]): \($r | mid) (\($r | min)-\($r | max)) \($p | mid) \($s | mid)"'
