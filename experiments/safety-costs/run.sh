#!/usr/bin/env bash
# Prints transactions a second through one proxy, for workloads that each pay for one safeguard.
# usage: run.sh HOLDFAST PG_BIN [SECONDS] [PORT]
set -euo pipefail
holdfast=$1 bin=$2 seconds=${3:-5} port=${4:-6432}
dir=$(mktemp -d)
chmod 755 "$dir"
"$holdfast" up --dir "$dir/cluster" --engine postgres --pg-bin "$bin" --port "$port" --proxies 1 --backends 48 >"$dir/log" 2>&1 &
trap 'kill $!; wait; rm -rf "$dir"' EXIT
until [ -f "$dir/cluster/cluster.json" ]; do sleep 0.2; done
dsn=$("$holdfast" status --dir "$dir/cluster" --dsn)

"$bin/pgbench" -q -i -s 20 "$dsn" 2>/dev/null
"$bin/psql" -q -v ON_ERROR_STOP=1 "$dsn" <<'SQL'
create function balance(int) returns int language sql stable as 'select abalance from pgbench_accounts where aid = $1';
create table stamped as select aid, abalance, now() as at from pgbench_accounts where aid <= 200000;
alter table stamped add primary key (aid);
create function stamp() returns trigger language plpgsql as 'begin new.at := now(); return new; end';
create trigger stamp before update on stamped for each row execute function stamp();
create table orders (id bigint generated always as identity, n int);
create role clerk;
grant insert, select on orders to clerk;
vacuum analyze;
SQL

# measure NAME MODE LINE... runs the lines as one transaction of 128 clients, with skewed keys.
measure() {
	local name=$1 mode=$2
	printf '%s\n' '\set k random_zipfian(1, 200000, 1.01)' '\set w random(1, 200000)' "${@:3}" >"$dir/script"
	"$bin/pgbench" -n -M "$mode" -c 128 -j 8 -T "$seconds" -f "$dir/script" "$dsn" | awk -v name="$name" '/^tps/ { printf "%s=%d ", name, $3 }'
}
read='select abalance from pgbench_accounts where aid = :k;'
write='update pgbench_accounts set abalance = abalance + 1 where aid = :w;'
insert='insert into orders (n) values (:w) returning id;'
measure warm prepared "$read" >/dev/null
measure read prepared "$read"
measure function prepared 'select balance(:k);'
measure readonly prepared 'begin read only;' "$read" "$read" 'commit;'
measure unset prepared '\if :client_id % 2 = 0' "select set_config('app.tenant', 'a', true), abalance from pgbench_accounts where aid = :k;" \
	'\else' "select current_setting('app.tenant', true), abalance from pgbench_accounts where aid = :k;" '\endif'
measure write prepared "$write"
measure trigger prepared 'update stamped set abalance = abalance + 1 where aid = :w;'
measure block prepared 'begin;' "$write" "$read" 'commit;'
measure block-simple simple 'begin;' "$write" "$read" 'commit;'
measure id prepared 'begin;' "$insert" 'commit;'
measure id-simple simple 'begin;' "$insert" 'commit;'
PGOPTIONS='-c role=clerk' measure id-unreadable prepared 'begin;' "$insert" 'commit;'
measure read-write prepared "$read" "$write"
echo
