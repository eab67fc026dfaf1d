package slots

import (
	"context"
	"errors"
	"fmt"

	"holdfast/internal/agent/postgres/pgnode"
	"holdfast/internal/shared/cluster"
	"holdfast/internal/shared/control/pgservices"
)

// Decoding begins at a slot's restart_lsn, and passes over every change until it has a snapshot. The primary has saved one there, in
// pg_logical/snapshots, unless the slot still begins where it was made. A standby that lacks the file either never finishes its copy,
// or takes another slot's later snapshot, and then sends a transaction without its first changes.
//
// So a standby fetches that file before it copies the slot. A copy counts only if decoding would begin as it does on the primary.

const (
	snapshotXmax = `cast(pg_snapshot_xmax(pg_current_snapshot())::text as int8) xmax`
	// fullCatalogXmin is a slot's with its epoch, which it takes from snapshotXmax.
	fullCatalogXmin = `xmax - mod(xmax - catalog_xmin::text::int8 + (1::int8 << 31), 1::int8 << 32) + (1::int8 << 31)`
)

// originalsQuery leaves out the slots that begin beyond the standby's log, which may yet be lost.
const originalsQuery = `select json_agg(json_build_object('Name', slot_name, 'Restart', (restart_lsn - '0/0')::int8, 'Confirmed', (confirmed_flush_lsn - '0/0')::int8,
    'CatalogXmin', ` + fullCatalogXmin + `,
    'Snapshot', encode(pg_read_binary_file(` + pgservices.SlotSnapshot + `, true), 'base64')))
  from ` + failoverSlots + `, ` + snapshotXmax + `
 where restart_lsn < '%s' and not pg_is_in_recovery()`

// slotSpan is the log that a slot decodes before it sends anything.
type slotSpan struct {
	Name               string
	Restart, Confirmed cluster.LSN
}

// An original is a failover slot of the primary.
type original struct {
	slotSpan
	CatalogXmin uint64
	Snapshot    []byte // nil if it begins where it was made
}

// birthMark says that the original was made at that restart_lsn, and so needs no snapshot there.
func (slot slotSpan) birthMark() string { return fmt.Sprintf("holdfast.made.%X", uint64(slot.Restart)) }

func (k *Keeper) snapshotPath(at cluster.LSN) string {
	return k.DataPath("pg_logical", "snapshots", fmt.Sprintf("%X-%X.snap", uint32(at>>32), uint32(at)))
}

// isWhole reports whether this node's slot is proved to send every change of each transaction.
func (k *Keeper) isWhole(slot slotSpan) bool {
	if pgnode.Exists(k.markPath(slot.Name, exposedMark)) {
		return false
	}
	return pgnode.Exists(k.snapshotPath(slot.Restart)) || pgnode.Exists(k.markPath(slot.Name, slot.birthMark())) || pgnode.Exists(k.markPath(slot.Name, listedMark))
}

func readOriginals(ctx context.Context, primary *pgnode.Session, before cluster.LSN) (originals []original, err error) {
	err = primary.Row(ctx, fmt.Sprintf(originalsQuery, before), &originals)
	return originals, err
}

// withSnapshots gives the copies what isWhole asks for. A restartpoint may remove a file that no copy needs yet, and then the next call stores it again.
func (k *Keeper) withSnapshots(originals []original, copySlots func() error) (err error) {
	for _, slot := range originals {
		if path := k.snapshotPath(slot.Restart); slot.Snapshot != nil && !pgnode.Exists(path) {
			err = errors.Join(err, k.Tools.Write(path, slot.Snapshot))
		}
	}
	err = errors.Join(err, copySlots())
	for _, slot := range originals {
		if slot.Snapshot == nil {
			err = errors.Join(err, k.AddMarks(slot.birthMark(), []string{slot.Name}))
		}
	}
	return err
}
