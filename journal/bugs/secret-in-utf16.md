# A secret or password file in UTF-16 was misread

Status: fixed
Cases: K33

Found by the tester of the operator's tools, a model.

**How it showed.** The file's raw bytes became the secret, so it differed from the same words on another host, with no error.

**Cause.** Only the configuration itself was decoded by its byte order mark.

**Fix.** A `file:` value goes through the same call. Text with zeros in it, which is UTF-16 without a mark, is refused. Random bytes are still taken as they are.

**Cost.** A cluster whose secret is in UTF-16 on every host gets another secret.

**Test.** `TestASecretInUTF16IsReadRightlyOrRefused`.
