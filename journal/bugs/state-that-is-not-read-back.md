# Some state was not read back, or was known late

Status: open
Cases: `revoked_set_config`; fixed: `unspelt_setting_with_a_later_reader`, `setting_by_stable_c_code`, `real_setting_from_a_table`, `domain_changed_without_the_trigger`, `kept_cursor_just_after_a_reload`

**Found by** the developers, as what their fixes leave. The tester of session state, a model, reproduced each.

| How it showed | Cause | Fix | Cost |
|---|---|---|---|
| A setting was lost that stable C code had made | [Such code was trusted](setting-made-out-of-sight.md) | The settings are read back after a stable C function of an unknown library, also behind an operator or a cast | Two readings of `pg_settings`, and the statement runs on the primary |
| A 0.50000001 that a function read from a table became 0.5 | [The server shows six digits](real-setting-rounded.md) | The session keeps its backend if code computes or reads a module's real setting, or hands on one that the client's statement does not spell | It is pinned until it ends |
| A held cursor gave its old output for 0.1 s after a reload | Only the agent's poll found the reload | A `FETCH` has a backend show the settings that shape its columns | A round trip, as directly, if it has dates, intervals, floats or `bytea` |
| Without the event trigger, a domain's old definition stood for 0.1 s | [No check on the backend shows a change to a type](direct-ddl-is-known-late.md) | There, a statement that rests on a user's type first has the agent look at its names | A few milliseconds each |

Immutable C code is still trusted: the server may run it when it plans, or not at all, so it has no effect to count on.

**Tests.** Three cases are in `test/known/fixed`. See also "a real setting that code reads from a row" and "a real setting that code puts back" of `TestStateIsReadBackOrItsUseFails`, and "a kept cursor as soon as its session sees a reload" of `TestWhatOnlyTheServerCanTell`.

## Left

A role without `set_config` loses its session: [the proxy's statements have the client's rights](proxy-lacks-a-right.md).

A custom setting is lost if no text spells it and its first reader is stored later. No SQL lists custom settings, so the value cannot be read back. That leaves two fixes. Both were tried, passed the case, and broke ordinary work:

- To refuse the later reader. A migration that splices a column's definition from a table, and then adds a default with `current_setting`, got 55000 at its next insert. So would every older session that has run such text.
- To pin the session. Each caller of a function with computed free text then keeps a backend for life. The same migration's session ended at a failover.

A third was only argued: to refuse the reader if a backend that ran the text knows the name, which even a scrub leaves there. Those backends may be gone by then, and the same choice then returns.

That third one, with a refusal where it proves nothing, [is what was built later](../hidden-state.md#custom-settings).
