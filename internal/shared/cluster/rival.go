package cluster

import (
	"fmt"
	"slices"
	"time"
)

// A disk may be left from another cluster on the same hosts, such as a rehearsal. The two may share names, addresses, the secret
// and even the database's identifier, but their epochs say nothing about each other.
// So neither takes the other's word, and neither's data replaces the other's.

// rival is the last member of such a cluster that this node has heard from.
type rival struct {
	name  string
	heard time.Time
	leads time.Time // when one last served in a higher epoch, which proxies would prefer
}

// founding is zero until an epoch has opened, since the record gives way to any other till then.
func (r Record) founding() uint64 {
	if r.Epoch == 0 {
		return 0
	}
	return r.Founding
}

// Identity differs between rivals. It is empty until an epoch has opened.
func (r Record) Identity() string {
	if r.Epoch == 0 {
		return ""
	}
	return fmt.Sprint(r.System, "/", r.Founding)
}

// Identity is that of the sender's record.
func (m Message) Identity() string {
	if m.System == "" {
		return ""
	}
	return Record{Epoch: 1, System: m.System, Founding: m.Founding}.Identity()
}

// Rivals reports whether the records are those of two clusters.
func (r Record) Rivals(other Record) bool {
	return r.isRival(other.founding(), other.System, other.Claimed) || other.isRival(r.founding(), r.System, r.Claimed) || r.outbids(other) || other.outbids(r)
}

// outbids reports whether a record that has opened no epoch has a later claim than one that has. Within one cluster it cannot.
func (r Record) outbids(other Record) bool {
	return r.Epoch == 0 && other.Epoch > 0 && r.Claimed > other.Claimed
}

// isRival goes by whichever both sides know. An earlier release gave a cluster no number, and drops that of a record
// which it stores. So only the gap in the epochs shows that a cluster with a number was founded on this one's database.
func (r Record) isRival(founding uint64, system string, claimed uint64) bool {
	foundedOnIt := r.Epoch > 0 && r.Founding == 0 && founding != 0 && claimed > r.Claimed+foundingGap/2
	return differ(r.founding(), founding) || differ(r.System, system) || foundedOnIt
}

func differ[T comparable](a, b T) bool {
	var unknown T
	return a != b && a != unknown && b != unknown
}

// noteRival reports whether a message is from another cluster.
func (n *Node) noteRival(m Message) bool {
	if !n.record.isRival(m.Founding, m.System, m.Promised) {
		return false
	}
	r := &n.rival
	if n.since(r.heard) > time.Minute {
		n.note("%s", foundedApart(m.From))
	}
	if r.name, r.heard = m.From, n.now; m.Heartbeat != nil && m.Heartbeat.Open && !m.Heartbeat.Starved && m.Promised > n.promised {
		r.leads = n.now
	}
	return true
}

func foundedApart(name string) string {
	return name + " belongs to a cluster that was founded separately; on the nodes of the one that is not wanted, stop the agent, and empty agent.dir and data_dir"
}

// rivalry is the complaint about a rival, if that time is recent.
func (n *Node) rivalry(at time.Time) string {
	if n.since(at) > n.cfg.Patience() {
		return ""
	}
	return foundedApart(n.rival.name)
}

// besideAdopted says why a new cluster cannot choose among these logs, if one has just been adopted.
// Any other is then left from an earlier cluster, and may outrank it or pass for a part of it.
func (e *election) besideAdopted(candidates []string) string {
	i := slices.IndexFunc(candidates, func(name string) bool { return e.votes[name].Adopted })
	if e.record.Epoch > 0 || i < 0 || len(candidates) == 1 {
		return ""
	}
	return candidates[i] + " has adopted a database, and " + without(candidates, candidates[i])[0] + " holds one too; empty the data directory that is not wanted"
}
