# One role's operator pinned every session of its database

Status: partly fixed
Cases: `open_schema_pins_a_computed_path`; fixed: `user_renamed_elsewhere_loses_its_lock`, `private_namesake_pins_alter_table`, `user_just_renamed_loses_its_lock`, `renamed_login_role_loses_its_lock`, `own_ddl_leads_to_a_namesake`, `renamed_role_under_a_set_clause`, `constraint_is_built_as_the_owner`, `changed_role_finds_a_namesake`, `private_function_pins_everyone`, `hidden_object_runs_unseen`

**Found by** the tester of the guards, a model. A role made an operator `=` for `(point, json)` in its own schema, with a function that is not understood. Each `SELECT 1` of any other role then kept a backend, the rest got 53300,
and a failover ended them all. A namesake of a function, type or table did the same to its users, and so did a cast from the role's own type to `text`.

**Cause.** A name stood for its objects in every schema, and any expression for every comparison of built-in types.

**Fix.** A text whose analysis pins, bars a replay or has such an intruder in it is analysed again, without the schemas that its session cannot find. Those that it can are:

| From | The schemas |
|---|---|
| The session | Those that its search path, its login's and its roles spell, and that a role which it may become may use |
| Its transaction | Those that a `SET` or `set_config` of the path or the role spells in its text or its parameters. After any other change, all that it may use. Code that was left for later is judged again |
| The text and its code | Each that stands ahead of a dot, or in a `SET` clause. A definer adds its owner's rights and its owner's schema |
| No search path | A stored tree goes by OIDs, an operator class by its type, and a cast by the values at hand. A negator or commutator goes with its operator |

**Wrong guesses.** Rights alone seemed of no use, since an owner can grant them to all, and the path alone too, since code can change it. Each covers most of what the other leaves.

**Cost.** None for other texts. Such a one has a second analysis for each search path, which reads its code anew, and a second look into the cache at each run. One that is spared only by rights waits a few milliseconds for the agent each time, since nothing announces a `GRANT`.
The agent sends each function's schema, and who may use each schema.

**Left.** A session is still pinned if it may use the schema and its code computes the path, the role or a schema's name. The value exists only as the code runs, and `SET LOCAL` can take it back before anything could read it.
A name that is computed still stands for its tables in all schemas, and a namesake of `now` or `nextval` can still cost a replay its generated values. Only a superuser can make an operator class, or a cast between built-in types, and those count for everybody.

**It left out too much,** as a tester found, a model. The object ran, the session was not pinned, and a failover lost its state in silence. These now count as they did before, so a stranger's object can pin them again:

| The session reached it by | What counts now |
|---|---|
| A foreign key's action, or on PostgreSQL 15 a refresh or a new index, which run as the table's owner | Every schema that is named for a role, if code runs |
| A cast of a value from a new or temporary table, or from a cursor that code fetches from | Every cast |
| A parameter's type, which a Parse gives by OID | Everything |
| A role that it had taken on, and that was then revoked | Its path, whatever its rights |
| Such a role that was then renamed | Every schema, if its path may have `$user` |

**It still left out too much,** as the next tester of clients found, a model. The release e453cbd has none of these.

| The session reached it by | Cause | Fix |
|---|---|---|
| A role that its login gave it, and that was then renamed. It lost an advisory lock, with no fault | `sight` went by the old name | That role counts as one that was set |
| `$user` in a function's `SET` clause, after a role that it had taken on was renamed | `mayFollowUser` looks only at the session's paths | With such a role, `$user` on any path that the analysis meets stands for every schema |
| Its block's own DDL, if that was rolled back | The catalog never shows that DDL. After a commit the session was pinned | DDL that is not inert counts as a computed path |
| An exclusion constraint that PostgreSQL 15 builds as the table's owner | `ALTER TABLE` did not count the owner's schema | It counts each schema that is named for a role and that the session may use. At first it counted private ones too, which pinned an `ADD COLUMN` |

So such sessions are pinned by a namesake that is not understood in any schema that they may use. Others pay nothing.
The login's own role lost its lock too, straight after its renaming, until the proxy had looked the login up again. Its name now also comes from the catalog, which DDL brings up to date.
A renaming is announced under the name `pg_authid`, on which every narrowed analysis rests, and the agent repeats that in each database that it watches. Computed DDL is told by its lock on that table.
Other DDL on roles needs no announcement, since an analysis that rests on rights asks the agent each time. A statement that is not understood and commits by itself is still announced only in its own database. To let `$user` always stand for every schema would pin every session with the default path.

**Tests.** The cases, `TestOnlyWhatASessionCanFindCounts` in `internal/effects`, and `TestAnotherRolesObjectsPinOnlyThoseWhoCanFindThem` in `test/commit`.
