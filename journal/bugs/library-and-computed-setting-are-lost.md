# A session lost a library that free text had loaded, or a setting whose name C code computed

Status: fixed from PostgreSQL 18 for the library. Fixed for the setting, unless its library also defines settings (`module_computes_its_own_setting`) or leads to others.
Cases: `hidden_load_of_a_bare_library`, `c_code_computes_its_own_setting`

**Found by** the developers' reading, and [left open for what the wide rules cost](../unseen-state.md#tried-and-not-kept).

**Cause.** A library was noticed only by the prefix of its settings. Of C code's settings, only those with a constant name were read back.

**Fix.** The question behind free text now also lists `pg_get_loaded_modules()`. A file that is neither the database's nor one that the server loads by itself pins the session.
A library that imports both a setter and a reader of settings pins its sessions, unless it has constant names and no part of one.

**Why no further.** Before 18 only a superuser can read a backend's list, from `/proc`. To pin every superuser's free text instead would take a backend for each writer through a routing trigger.
A library that defines settings reads and sets its own by the same imports, so every caller of an extension of small functions would be pinned.

**Cost.** A library that only swaps a built-in setting for a moment now pins too. No well-known library is judged by its imports.

**Test.** The cases, in `test/known/fixed`.
