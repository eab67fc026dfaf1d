# A new secret locked the agents out

Status: fixed
Cases: `new_secret_locks_agents_out`

Found by a reviewer of the code, a model.

**How it showed.** With `ssl_ca_file` or `ssl = off` in `agent.settings`, no node started after the documented change of the secret.

**Cause.** The agents' password comes from the secret. Only their login by certificate could set the new one, and those settings turn it off.

**Fix.** The agent's password file keeps the last three former passwords, and such an agent tries them when its own is refused. The primary's then sets the new one, which makes them worthless.

**Cost.** None.

**Test.** `TestTheSecretCanBeChangedWhereTheServerTakesNoCertificate`.
