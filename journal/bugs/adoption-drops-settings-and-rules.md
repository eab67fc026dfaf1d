# An adoption dropped the archive and the access rules without a word

Status: fixed
Cases: `adoption_stops_the_archive_unsaid`, `adoption_admits_a_rejected_role`

Found by a tester, a model.

**How it showed.** After adopting Debian's layout, `archive_mode` was off and `shared_preload_libraries` empty. A role that `pg_hba.conf` rejected could log in. `assess`, `check` and the log were silent.

**Cause.** The agent copied a list of settings, those that bear on answers, and never read the old rules.

**Fix.** It copies every setting but those that it chooses itself or that name the node's paths, as it always kept a file inside the data directory. It refuses an old rule unless that is of a form which tells nobody apart, is in `proxy.hba_file` or `agent.hba`, or ends in `# given up`. `holdfast check --offline` says the same while the old server runs.

**What lost.** Refusing until each setting is named would stop every Debian adoption at some twenty lines that `initdb` wrote. A new key for rules that are given up would repeat each line; a comment names it, and leaves the old server's behaviour alone for the way back. Copying the rules to the proxies is not possible, as they have their own hosts.

**Cost.** A copy of such a data directory would now write to the real archive, so one whose original is still beside it needs `--trial` or `--replace`. On another host nothing shows that it is a copy. Debian's `shared_buffers = 128MB` now outranks the agent's default.

**Limits.** A file that admits only the server's own host passes, since `initdb` writes that. Lines are compared as text, and not for their order. On the command line only the settings that bear on answers, archive or load a library are refused; the rest may have been for a last look, and are logged.

**Test.** The cases, and `TestOnlyRulesThatKeepSomebodyOutStopAnAdoption`.
