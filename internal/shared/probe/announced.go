package probe

import (
	"crypto/sha256"
	"fmt"
)

// AnnouncedSetting tells the agent's event trigger that DDL needs no announcement.
const AnnouncedSetting = "holdfast.announced"

// ProxyProof is its value on a proxy's backend. A client can read that, so it serves no other backend.
func ProxyProof(secret string, pid uint32) string {
	return fmt.Sprintf("%x", sha256.Sum256(fmt.Append(nil, secret, " backend ", pid)))
}
