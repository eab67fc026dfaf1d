package store

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"iter"
	"sync/atomic"
	"time"

	"holdfast/internal/agent/minidb/value"
	"holdfast/internal/agent/minidb/wal"
)

// A record of the log or of a checkpoint is a list of operations.
const (
	opPut     = 'P' // table, slot; the row
	opDelete  = 'D' // table, slot
	opDefine  = 'R' // relation; its Definition
	opDrop    = 'X' // relation
	opCounter = 'S' // sequence; its last value
	opMessage = 'M' // prefix and content; or, alone in its record, the xid of an abort
	opCommit  = 'C' // xid, Unix time in microseconds
	opEpoch   = 'E' // epoch, where it starts; alone in its record
	opEnd     = 'Z' // the log's position, the last OID; ends a checkpoint
)

type operation struct {
	code     byte
	id, slot uint64
	values   []value.Value // to be written
	packed   []byte        // as read
}

func (op operation) append(dst []byte) []byte {
	dst = binary.AppendUvarint(binary.AppendUvarint(append(dst, op.code), op.id), op.slot)
	dst = append(dst, 0, 0, 0, 0)
	start := len(dst)
	for _, v := range op.values {
		dst = v.Pack(dst)
	}
	binary.BigEndian.PutUint32(dst[start-4:], uint32(len(dst)-start))
	return dst
}

// operations reads a record, whose checksum has been verified.
func operations(p []byte) iter.Seq[operation] {
	return func(yield func(operation) bool) {
		for len(p) > 0 {
			id, n := binary.Uvarint(p[1:])
			slot, m := binary.Uvarint(p[1+n:])
			start := 1 + n + m + 4
			end := start + int(binary.BigEndian.Uint32(p[start-4:]))
			if !yield(operation{code: p[0], id: id, slot: slot, packed: p[start:end]}) {
				return
			}
			p = p[end:]
		}
	}
}

func rowOperation(r *Relation, at *row, values []value.Value) operation {
	op := operation{code: opPut, id: uint64(r.OID), slot: at.slot, values: values}
	if values == nil {
		op.code = opDelete
	}
	return op
}

func (r *Relation) defineOperation() operation {
	text, _ := json.Marshal(r.Definition) // plain fields cannot fail
	return operation{code: opDefine, id: uint64(r.OID), values: []value.Value{value.String(string(text))}}
}

func (r *Relation) counterOperation() operation {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return operation{code: opCounter, id: uint64(r.OID), values: []value.Value{r.counter}}
}

// apply replays a record that ends at end, and shows it to readers.
func (s *Store) apply(end wal.LSN, record []byte) error {
	by := view{own: &stamp{}}
	by.own.commit.Store(end)
	for op := range operations(record) {
		r := s.replayed[op.id]
		switch op.code {
		case opPut, opDelete:
			var values []value.Value
			if op.code == opPut {
				values = value.Unpack(make([]value.Value, 0, len(r.Columns)), op.packed)
			}
			r.mu.Lock()
			r.put(r.rowAt(op.slot), values, by, s.horizon.Load())
			r.mu.Unlock()
		case opDefine:
			def, err := readDefinition([]byte(value.Unpack(nil, op.packed)[0].S))
			if err != nil {
				return err
			}
			s.replayed[op.id] = newRelation(def, by.own)
			s.entry(def.Name).push(s.replayed[op.id], by)
			s.names.Store(def.OID, def.Name)
			raise(&s.lastOID, op.id)
		case opDrop:
			s.entry(r.Name).push(nil, by)
			delete(s.replayed, op.id)
		case opCounter:
			if r != nil { // an earlier release could log a counter after its sequence's drop
				r.setCounter(value.Unpack(nil, op.packed)[0])
			}
		case opCommit:
			raise(&s.lastXID, op.id)
		case opEpoch:
			s.noteEpoch(op)
		case opEnd:
			s.checkpointed = op.id
			raise(&s.lastOID, op.slot)
		case opMessage:
		default:
			return fmt.Errorf("unknown operation %q in the record that ends at %d", op.code, end)
		}
	}
	s.Visible.Raise(end)
	return nil
}

func raise(counter *atomic.Uint64, to uint64) { counter.Store(max(counter.Load(), to)) }

// Receive appends a record of the primary's log to a standby's.
func (s *Store) Receive(record []byte) {
	if record[0] == opEpoch { // before it can be flushed, so that no position is given under the wrong epoch
		for op := range operations(record) {
			s.noteEpoch(op)
		}
	}
	s.Log.Append(record)
}

// Replay applies a standby's log as it becomes durable, until ctx ends. Before
// each commit it calls pace with the time at which the primary made it.
func (s *Store) Replay(ctx context.Context, pace func(committed time.Time)) error {
	from := s.Visible.Load()
	tail, err := s.Log.Tail(ctx, from)
	if err != nil {
		return err
	}
	defer tail.Close()
	return wal.NewScanner(tail, from).Each(func(end wal.LSN, record []byte) error {
		for op := range operations(record) {
			if op.code == opCommit {
				pace(time.UnixMicro(int64(op.slot)))
			}
		}
		return s.apply(end, record)
	})
}

// Event is what one record says.
type Event struct {
	End      wal.LSN
	Fork     wal.LSN // an epoch starts here
	Aborted  uint64  // the transaction of this xid has let go of locks
	Changes  bool    // a commit changes a row or the schema
	Messages []Message
}

// Message is one that a commit has emitted.
type Message struct{ Prefix, Content string }

// Read visits the records between two ends of records, which must be durable. An
// event is lent until visit returns. It fails unless it has read all of that range.
func (s *Store) Read(from, to wal.LSN, visit func(*Event)) error {
	if flushed := s.Log.Flushed.Load(); from > to || to > flushed {
		return fmt.Errorf("the range %d to %d is not within the log, which ends at %d", from, to, flushed)
	}
	tail, err := s.Log.Tail(s.ctx, from)
	if err != nil {
		return err
	}
	defer tail.Close()
	scanner := wal.NewScanner(io.LimitReader(tail, int64(to-from)), from)
	var e Event
	err = scanner.Each(func(end wal.LSN, record []byte) error {
		e = Event{End: end, Messages: e.Messages[:0]}
		for op := range operations(record) {
			switch {
			case op.code == opEpoch:
				e.Fork = op.slot
			case op.code == opMessage && op.id != 0:
				e.Aborted = op.id
			case op.code == opMessage:
				message := value.Unpack(nil, op.packed)
				e.Messages = append(e.Messages, Message{message[0].S, message[1].S})
			case op.code != opCommit && op.code != opCounter:
				e.Changes = true
			}
		}
		visit(&e)
		return nil
	})
	if err == nil && scanner.End != to {
		return wal.ErrTorn
	}
	return err
}

// Horizon is the position up to which the transaction's next statement sees every commit.
func (t *Txn) Horizon() wal.LSN { return t.view.at }
