# Errors and waits that a direct connection never gets

Status: open
Cases: `private_function_pins_everyone`, `agent_upgrade_ends_relayed_session`

**Found by** the testers of clients, SQL, the guards, load and the operator's tools, all models.

| Case | Cause |
|---|---|
| `private_function_pins_everyone` | An operator on built-in types counts for every statement, whatever its schema and whoever may use it. To go by the rights on that schema would not do, since its owner can grant them to all. It takes an analysis for each search path, which was not built: the proxy does not know the server's default path or one that a function sets, a cast has no schema at all, and a wrong guess would leak a session's state. It gives a role no new power, since [one direct connection can fail every other role's logins and statements on tables](roles-reach-the-proxys-own-means.md). But the operator's harm outlasts its owner's session |
| `agent_upgrade_ends_relayed_session` | The agent relays the backend of a role whose password has changed, and its restart breaks that. The state of TLS cannot outlive the `exec`, so the relay would need a process of its own |

**Not tried.** Each is an expected failure in `test/known`, whose text has the steps.

**Reviewed** by a tester, a model that wrote none of it. Not agreed that `private_function_pins_everyone` gives a role no new power. On a plain server, others could work again half a second after the role that had filled the lock table left.
The operator needs no session, is still there after a failover, and can be made in good faith. So the harm is no worse, but it lasts, and it remains a bug of the proxy's.
