# A rewritten statement stored other text

Status: fixed
Cases: `replay_garbles_escaped_text`

**Found by** the tester of replays, a model. A LATIN1 client wrote `U&'5 \20AC'`, and three wrong characters were stored: after a failover, and with no fault where a default's `currval` was written out.

**Cause.** The parser turns an escape into UTF-8, and the new text has those bytes. It was checked by parsing it again as UTF-8, but the server reads it in the client's encoding.

**Fix.** The check parses the new text under the session's encoding and `standard_conforming_strings`, by the same function that admitted the old one. All three rewriters use it.
The same mistake ran the other way for `E'\303\251'`, whose bytes are of the database's encoding, so a text with such an escape is not rewritten either.

**Cost.** 40001 in a replay, and 55000 for such a default on another backend, as for any text that is not UTF-8. Bound values are not affected.

**Test.** The case, and `rewritings` in `TestReplayFindsValuesWithinReplies`.
