package sharing

import (
	"context"

	"github.com/jackc/pgx/v5"

	"holdfast/internal/agent/postgres/pgnode"
	"holdfast/internal/shared/cluster"
)

// An index is in the order of the library that built it. A node with another version of the C library or of ICU
// may miss rows that are there, and once promoted may let duplicates in. So it serves no reads, and others are promoted first.

// collationColumns asks one collation of the C library, which has one version for all. ICU has one for its root order and one for languages.
const collationColumns = `
  coalesce((select coalesce(pg_collation_actual_version(oid), 'none') from pg_collation
             where collprovider = 'c' and collcollate !~* '^(C|POSIX)($|\.)' order by oid limit 1),
           (select coalesce(pg_database_collation_actual_version(oid), 'none') from pg_database
             where datlocprovider = 'c' and datcollate !~* '^(C|POSIX)($|\.)' order by oid limit 1), ''),
  coalesce((select string_agg(coalesce(pg_collation_actual_version(oid), 'none'), '/' order by collname) from pg_collation
             where collprovider = 'i' and collname in ('und-x-icu', 'sv-x-icu')), '')`

const otherThanMadeQuery = `select exists (select from pg_database where datcollversion <> pg_database_collation_actual_version(oid))`

func describeCollations(own, primary cluster.Collations) string {
	if difference := own.Difference(primary); difference != "" {
		return "it may sort text otherwise than the primary: " + difference
	}
	return ""
}

// Collations is those of the running server, as far as they are known.
func (k *Keeper) Collations() cluster.Collations {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.profile == nil {
		return cluster.Collations{}
	}
	return k.profile.collations
}

// SortsOtherwise is cluster.Settled.SortsOtherwise. A server that has heard from no primary goes by what its databases were made with.
func (k *Keeper) SortsOtherwise(ctx context.Context, conn *pgnode.Session, closed bool) (otherwise bool) {
	instance := k.Instance()
	k.mu.Lock()
	heard := k.instance == instance && k.knows != "" && k.profile != nil
	otherwise = heard && k.profile.collations.Difference(k.leader.Collations) != ""
	k.mu.Unlock()
	if !heard && !closed {
		_ = conn.Row(ctx, otherThanMadeQuery, &otherwise) // that only orders the candidates
	}
	return otherwise
}

const outdatedQuery = `select coalesce(
  (select format('the collation of the database %I', datname) from pg_database
    where datname = current_database() and datcollversion <> pg_database_collation_actual_version(oid)),
  (select format('the collation %I in the database %I', collname, current_database()) from pg_collation
    where oid in (select unnest(indcollation) from pg_index) and collversion <> pg_collation_actual_version(oid) limit 1), '')`

// OutdatedCollation names one that is in use and has another version than the catalog has recorded, or returns "".
func OutdatedCollation(ctx context.Context, admin *pgx.ConnConfig) (name string, err error) {
	var databases []string
	err = pgnode.Once(ctx, admin, "select array_agg(datname::text) from pg_database where datallowconn and datconnlimit <> -2", &databases)
	for i := 0; i < len(databases) && name == "" && err == nil; i++ {
		config := admin.Copy()
		config.Database = databases[i]
		err = pgnode.Once(ctx, config, outdatedQuery, &name)
	}
	return name, err
}
