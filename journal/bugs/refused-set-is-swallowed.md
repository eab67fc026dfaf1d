# A session went on without a setting that had been refused

Status: fixed
Cases: `django_goes_on_in_another_time_zone`, `hikari_reset_refused_leaks_a_session`, `odbc_connects_without_its_settings`, `refused_set_ends_its_session`

**Found by** a tester (a model), with a full pool and no fault. Django stored times an hour off, HikariCP lent a connection in the last borrower's schema, and ODBC ran without its `SET ROLE`.

**Cause.** A server fails only a `SET` that is wrong, so drivers and pools drop its error or never send it again. The proxy gave it 53300 or 57P03, and served the session on.

**Fix.** If a request outside a block only changes settings, and is refused for want of a server, the session then ends with 08006. We also tried giving such a request the spare backend after a second. The simulation showed that a proxy then holds more than its share whenever it is full. Answering more forms in the proxy was the other way, but no list of them is complete.
The cost: a session that sends a `SET` in an outage or a full pool of over 10 s is ended, where it used to stay.

**Test.** Those cases, in `test/known/fixed`.
