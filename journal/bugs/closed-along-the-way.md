# Four cases that other fixes closed

Status: fixed
Cases: `abandoned_backends_pile_up`, `listener_ended_by_other_role`, `read_only_block_second_read`, `role_default_blocks_logins`

**Found by** the testers of the guards and of the record, both models, on 3599dc4. Each has passed twice on later code, on PostgreSQL 18. Nobody set out to fix them, and they have no tests of their own.

| Case | On 3599dc4 | Why it probably passes |
|---|---|---|
| `abandoned_backends_pile_up` | Backends that trapped a cancel outlived their clients and the budget | Not traced |
| `listener_ended_by_other_role` | One role could end the backend that all listeners share | Not traced. Listeners still share one, so it may only be hidden |
| `read_only_block_second_read` | Only the first read of a READ ONLY block went to a replica | Such blocks run on the primary |
| `role_default_blocks_logins` | A huge role default held up all logins | Not traced |
