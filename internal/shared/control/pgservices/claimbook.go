package pgservices

import (
	"github.com/zeebo/xxh3"

	"holdfast/internal/shared/control"
)

// claimBook finds the markers that cannot all be true. A role that may read the log can log one of its tokens again, for any transaction.
// A proxy logs each once, and not before its date. So a marker is believed only if no other has its token, as far back as that.
type claimBook struct {
	epoch    uint64
	authors  map[uint32]claim              // by xid
	xids     map[control.CommitName]uint32 // of the markers that bear on the list
	earlier  map[uint32]control.LSN        // the dates of those whose tokens are of earlier epochs
	forked   bool
	oldest   control.LSN // the earliest date of any
	disputed map[uint32]bool
}

// claim is small, since the span may have millions.
type claim struct {
	author uint32 // a hash
	ours   bool
}

func claimOf(token string, ours bool) claim {
	return claim{uint32(xxh3.HashString(token[control.SecretDigits:])), ours}
}

func newClaimBook(epoch uint64) claimBook {
	return claimBook{
		epoch: epoch, oldest: ^control.LSN(0),
		authors: map[uint32]claim{}, xids: map[control.CommitName]uint32{}, earlier: map[uint32]control.LSN{}, disputed: map[uint32]bool{},
	}
}

// compare takes each token that has an author, the latest first. ours says that this is a client of the proxy.
func (b *claimBook) compare(xid uint32, token string, ours bool) {
	if other, claimed := b.authors[xid]; claimed && other != claimOf(token, ours) && (ours || other.ours) {
		b.disputed[xid] = true
	}
	name, _ := control.NameOf(token)
	if other, used := b.xids[name]; used {
		b.disputed[xid], b.disputed[other] = true, true
	}
}

// enter then takes those that bear on the list.
// Another proxy's bear on it too, since a copy of one would account for a commit that has no marker.
func (b *claimBook) enter(xid uint32, token string, date control.Date, ours bool) {
	b.authors[xid] = claimOf(token, ours)
	if name, namesCommit := control.NameOf(token); namesCommit {
		b.xids[name] = xid
	}
	if date.From != 0 {
		if b.oldest = min(b.oldest, date.From); !date.InEpoch(b.epoch) {
			b.earlier[xid] = date.From
		}
	}
}

// fork takes the end of a promotion's record. A token that has outlived its epoch is a copy, whose original the failover may have lost.
func (b *claimBook) fork(end control.LSN) {
	for xid, from := range b.earlier {
		if !b.forked || from < end {
			b.disputed[xid] = true
		}
	}
	b.forked = true
}

// closed reports whether the log from there on has every original.
func (b *claimBook) closed(from control.LSN) bool { return from < b.oldest }
