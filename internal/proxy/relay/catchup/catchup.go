// Package catchup keeps the reads that wait for a replica to catch up with them, and decides when they stop waiting.
package catchup

import (
	"slices"
	"time"

	"holdfast/internal/proxy/relay/ring"
	"holdfast/internal/proxy/route"
	"holdfast/internal/shared/control"
)

// Read is one that waits.
type Read interface {
	// Waits is false once that wait has ended, for any reason.
	Waits() bool
	// Late reports whether it has waited long enough.
	Late() bool
	// TryReplica queues it for the replicas, if one has caught up.
	TryReplica() bool
	// Ticket returns that whose answer it must see.
	Ticket() route.Ticket
	// GiveUp queues it for the primary.
	GiveUp()
}

// Reads is those of a relay, oldest first.
type Reads[R Read] struct {
	stale    []R
	diverted ring.Queue[R] // they wait for the primary, and could use a replica
	laggedAt control.LSN   // a position that no replica reached in time
	listed   []string      // the replicas, as last acted on
}

// Wait adds one that no replica can serve yet.
func (q *Reads[R]) Wait(read R) { q.stale = append(q.stale, read) }

// Divert adds one that is queued for the primary meanwhile.
func (q *Reads[R]) Divert(read R) { *q.diverted.Push() = read }

// Waiting counts the former.
func (q *Reads[R]) Waiting() int { return len(q.stale) }

// Diverted counts the latter.
func (q *Reads[R]) Diverted() int { return q.diverted.Len() }

// KeepUp reports whether some replica has come as far as any read has waited for in vain.
func (q *Reads[R]) KeepUp(f *route.Frontier) bool { return AnyReplayed(f, q.laggedAt) }

// AnyReplayed reports whether some replica has the position.
func AnyReplayed(f *route.Frontier, position control.LSN) bool {
	return slices.ContainsFunc(f.Latest.Replicas, func(replica control.Replica) bool { return replica.Replayed >= position })
}

// Recall moves diverted reads to replicas that have caught up with them.
func (q *Reads[R]) Recall() {
	for q.diverted.Len() > 0 {
		if oldest := *q.diverted.Front(); oldest.Waits() && !oldest.TryReplica() {
			return // the rest are younger
		}
		q.diverted.Pop()
	}
}

// Look goes again through the reads that wait for a replica. Unless the
// frontier has news or a ticket has ripened, it only sends those that have waited too long to the primary.
func (q *Reads[R]) Look(f *route.Frontier, now time.Duration, news bool) {
	news = f.Ripen(now) || news
	kept := q.stale[:0]
	for i := 0; i < len(q.stale); i++ { // a refused session can add itself again
		waiting := q.stale[i]
		if !waiting.Waits() {
			continue
		}
		late := waiting.Late()
		if !news && !late && len(kept) == i {
			return // the rest are younger
		}
		switch {
		case (news || late) && waiting.TryReplica():
		case late:
			if fresh, answered := f.FreshAt(waiting.Ticket()); answered {
				q.laggedAt = max(q.laggedAt, fresh)
			}
			waiting.GiveUp()
		default:
			kept = append(kept, waiting)
		}
	}
	clear(q.stale[len(kept):])
	q.stale = kept
}

// Relist takes the replicas of an answer, and reports whether they are others than before.
func (q *Reads[R]) Relist(replicas []control.Replica) bool {
	if slices.EqualFunc(q.listed, replicas, func(name string, rep control.Replica) bool { return name == rep.Name }) {
		return false
	}
	q.listed = q.listed[:0]
	for _, replica := range replicas {
		q.listed = append(q.listed, replica.Name)
	}
	return true
}

// Listed reports whether a node was among them.
func (q *Reads[R]) Listed(node string) bool { return slices.Contains(q.listed, node) }

// NewEpoch forgets the positions and the replicas of the last.
func (q *Reads[R]) NewEpoch() {
	q.laggedAt, q.listed = 0, append(q.listed[:0], "") // no list of replicas is like that
}
