# Shared code is checked only for a statement's first run, and for its own role

Status: open
Cases: `old_constant_in_another_branch`, `switched_role_passes_closed_type`

**Found by** a model, while it fixed [the common forms](shared-code-keeps-anothers.md). Those fixes are the attempts that fell short.

**A reload.** A session that ran a statement before one may have the old plans for all the code that it can reach, until the proxy hears of it about 0.1 s later. Directly it keeps only those of the branches that it took, but for life.
To look ahead of every run would add a `DO` block to each call of a function or trigger. Even a bare `select 1` adds 20 µs to a block of 430.

**A variable's type.** The right to its schema is asked for the statement's role, and not for one that a function switches to. Nor is it asked where functions of one name declare types of one name in several schemas, since each tenant's role lacks the right to the others'.
A fresh backend in those cases would cost a login for each request of an application with `SECURITY DEFINER` functions, or with a role for each tenant. That was only argued. The role gets a variable of that type, and no row.
