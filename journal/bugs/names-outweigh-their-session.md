# One role's names filled the proxy, and other roles' sessions were ended

Status: fixed
Cases: `long_setting_names_shut_everyone_out`, `unweighed_memory_ends_other_sessions`, `long_search_paths_stay_in_memory`

**Found by** a reviewer of the code, a model. Idle sessions of another role got FATAL 54000, and so did every login.

**Cause.** When memory is short the heaviest sessions are ended, until their weights add up to the excess. Three things counted in no weight: settings' names, which the relay, its databases and its backends
remember after the session; the part of a statement's name beyond 63 bytes, into which the short name pointed; and statements that only a portal held.

**Fix.** A statement that names a setting of over 1,024 bytes gets 54000 before anything notes the name. Each of the five places that remember names has a limit on their number already, so one limit on length bounds them all.
A long statement name is copied short. A session's weight has its portals' statements and Binds, and its settings' names.
The tester of clients, a model, then found a fourth: the sets of reported parameters that sessions share, which have `search_path` on PostgreSQL 18. One of over 4 KiB is no longer shared.

**Cost.** PostgreSQL takes a setting's name of any length.

**Tests.** `TestALongReportedValueIsNotKeptForOthers`, `TestAnOverlongSettingNameIsRefusedAndForgotten`, `TestASessionWeighsWhatOnlyItsPortalsHold` and `TestAStatementDoesNotKeepTheRestOfItsName` in `internal/relay`.
