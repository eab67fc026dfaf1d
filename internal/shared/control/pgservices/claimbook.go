package pgservices

import (
	"github.com/zeebo/xxh3"

	"holdfast/internal/shared/control"
)

// claimBook finds the markers of one proxy that cannot all be true. A role can learn its own tokens, and log one again for any transaction.
type claimBook struct {
	authors  map[uint32]claim              // by xid
	xids     map[control.CommitName]uint32 // of that proxy's tokens
	disputed map[uint32]bool
}

// claim is small, since the span may have millions.
type claim struct {
	author uint32 // a hash
	ours   bool
}

func newClaimBook() claimBook {
	return claimBook{map[uint32]claim{}, map[control.CommitName]uint32{}, map[uint32]bool{}}
}

// enter takes a token that has an author. ours says that this is a client of the proxy.
func (b claimBook) enter(xid uint32, token string, ours bool) {
	made := claim{uint32(xxh3.HashString(token[control.SecretDigits:])), ours}
	if other, claimed := b.authors[xid]; claimed && other != made && (ours || other.ours) {
		b.disputed[xid] = true
	}
	b.authors[xid] = made
	if name, namesCommit := control.NameOf(token); namesCommit && ours {
		if other, used := b.xids[name]; used && other != xid {
			b.disputed[xid], b.disputed[other] = true, true
		}
		b.xids[name] = xid
	}
}
