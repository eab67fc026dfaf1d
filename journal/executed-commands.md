# Code cannot execute a prepared command

**Decision.** While code that may run dynamic SQL is on a backend, the session's utility commands are not. Each name holds a `DO` block that raises 0A000. So does that of a query which may reset a setting from the startup packet.

## The problem

Parse accepts any command, and SQL's `EXECUTE` runs it by name. The proxy refused that for a command which it must follow, but only in the client's own text.
A `DO` block with `EXECUTE 'EXECUTE s'` ran a parsed `RESET ALL`, and the session silently lost its `application_name` (`dynamic_execute_of_a_parsed_reset`).
The same way led to `COMMIT` with no marker, and to a `CALL` or a `set_config` that resets.

## Options

Only the last was built.

| Option | Result |
|---|---|
| Follow the name in the code's text | The name can be computed, or come from a table |
| Count each of the session's statements among the code's effects | It serves `RESET`, by moving the session, but not a transaction command |
| Refuse such code while the session has a command | pgjdbc keeps `BEGIN` and `COMMIT` prepared, so its sessions could run no dynamic SQL |
| Keep the command off the backend | `EXECUTE` gets 26000, but so does `DEALLOCATE`, and `PREPARE` finds the name free |
| Prepare its text with a parameter, so that `EXECUTE` fails | `pg_prepared_statements` keeps the text and has other types. The error is obscure, and `EXECUTE s(NULL)` passes |
| **Put a statement that raises an error under its name** | Only the `EXECUTE` fails, however its name was made |

## What it costs

A Close and a Parse for each such statement that the backend has under the client's name, which it has only after code or SQL has used statements' names. No count of `test/cost` changes.
A harmless command such as `SHOW` is refused too. A function that reads `pg_prepared_statements`, in a transaction with dynamic SQL, finds the text of the `DO` block.

## A wrong guess

The case first ran each refused statement by itself afterwards, and wanted it to work. Code with `EXECUTE` pins its session, as it did before, and a pinned session's code gets 0A000 for a reset of such a setting.
