// Package altersystem follows an ALTER SYSTEM from its permit to its acknowledgement.
//
// ALTER SYSTEM writes a file and no log, so the barrier behind it proves nothing.
// Its acknowledgement waits until the agents have passed the change on.
package altersystem

import (
	"time"

	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/replay"
)

// ErrNotCarried is for one that they have not.
var ErrNotCarried = failure.Explained(failure.Because(replay.NotOnStandby, failure.New(failure.CodeOutcomeUnknown, "ALTER SYSTEM is not known to have reached the standbys")),
	"It has run on the primary, but a failover may undo it, or may have.", "Run it again.")

// ErrSpoilsSettings is for effects.SpoilsSettings.
var ErrSpoilsSettings = failure.Explained(failure.New("42602", "ALTER SYSTEM cannot store a setting whose name has a dollar sign or more than one dot"),
	"The statement did not run. The server could not read its settings file any more.", "Choose another name, or use ALTER DATABASE ... SET.")

// permitUse is how long a permit is counted on. The agent's lasts longer, so that the statement has time to run.
const permitUse = 2 * time.Second

// Change is an attempt's.
type Change struct {
	permitted time.Duration // until when
	alteredIn uint64        // the epoch of one that is not known to be carried
}

// Permit takes the agent's.
func (c *Change) Permit(now time.Duration) { c.permitted = now + permitUse }

// Permitted reports whether the statement may be sent.
func (c *Change) Permitted(now time.Duration) bool { return now < c.permitted }

// Sent follows one that is, in that epoch.
func (c *Change) Sent(epoch uint64) { c.alteredIn = epoch }

// Uncarried returns that epoch until Settle, and else zero.
func (c *Change) Uncarried() uint64 { return c.alteredIn }

// Settle follows the agents' answer.
func (c *Change) Settle() { c.alteredIn = 0 }
