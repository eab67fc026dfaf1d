# A replay stored later data, through a function in a WHERE or a domain's default

Status: fixed
Cases: `replay_stores_later_data`

**Found by** the tester of the core under load, a model. Two transactions had read a rate of 1, and committed with 2 after a failover.

**Cause.** Once a `WHERE` named the row's key, all that it read was taken to choose rows and nothing more. A function there can store it. And `ADD COLUMN` did not follow the default of a domain.

**Fix.** A `WHERE` that reads other rows rests on them if it passes anything to a function that could keep it. A new column follows its domain's default.

**Cost.** Those statements are replayed only if nothing has been committed since.

**Test.** `TestDependencies` in `internal/effects`.
