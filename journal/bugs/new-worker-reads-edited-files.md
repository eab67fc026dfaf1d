# A new worker took rules that nobody had reloaded, and forgot a patient drain

Status: fixed
Cases: `new_worker_reads_an_edited_hba_file`, `workers_death_ends_a_patient_drain`, `half_renewed_certificate_ends_proxy`

**Found by** a reviewer of the code, a model. After a worker's death a rejected role logged in. With a typing mistake in the file, eight workers failed and the proxy exited.
A worker's death during `SHUTDOWN WAIT_FOR_CLIENTS` ended every session.

**Cause.** A worker left its successor the TOML and the pauses, but not the files that the TOML names, nor which drain it was in. A certificate that was half replaced would have ended the proxy too.

**Fix.** A proxy reads every such file through `config.Contents`, which is left for the successor with the kind of drain. `RELOAD` and `SHUTDOWN` are answered only once that is stored.
The private key is therefore in the memory that the keeper passes on, where the credential and the sessions' keys were already.

**That was not all.** The drain's case then failed 3 times in 20 beside load. The new worker found no session 10 ms into its drain, before the keeper's first offer, and exited with the sockets that came after.
A drain now waits until the offers have ended.

**Cost.** A certificate that was replaced without a reload no longer comes into force at a crash.

**Tests.** Both cases, in `test/known/fixed`. The first also tries a valid edit and an emptied key.
