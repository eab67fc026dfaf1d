# A removal that had been taken back was carried out later

Status: fixed
Cases: `removal_not_taken_back`

Found by the tester of the operator's tools, a model.

**How it showed.** With one standby dead, `member remove` of the live one waited. `member add` then said that it counts. It was removed along with the dead one, and commits waited for no standby.

**Cause.** `Record.Remove` marked a node whatever the rest could bear, `Readmit` left the mark, and `Client.Add` looked only at the vote.

**Fix.** The primary's agent takes the order, and refuses it unless the rest can commit. `Readmit` clears the mark, `Add` waits for that, and a `Remove` that is still waiting says so.

**Cost.** A removal that used to wait for standbys is refused after three failure timeouts.

**Test.** `TestARemovalIsTakenBack`.
