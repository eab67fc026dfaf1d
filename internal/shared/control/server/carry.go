package server

import "context"

// Carrier is a Database whose agents pass ALTER SYSTEM on, which the log does not.
type Carrier interface {
	// Carry returns once any later primary would have all that was stored before the call.
	Carry(ctx context.Context) error
	// Permit lets the statement run, until Carry, on a server that refuses it to direct connections.
	Permit() error
}

func (t *term) permit(context.Context, struct{}) (struct{}, error) {
	if db, able := t.db.(Carrier); able {
		return struct{}{}, db.Permit()
	}
	return struct{}{}, nil
}

// carry tells whether what was stored in that epoch is sure to last, as far as the agents see to that.
func (t *term) carry(ctx context.Context, epoch uint64) (bool, error) {
	if db, able := t.db.(Carrier); able && epoch == t.epoch {
		return true, db.Carry(ctx)
	}
	return epoch == t.epoch, nil
}

// SlotCarrier is a Database whose agents copy logical slots to the standbys, which the log does not either.
type SlotCarrier interface {
	// AwaitSlotCopies returns once the standbys have that slot, or are not worth waiting for.
	AwaitSlotCopies(ctx context.Context, slot string) (lacking []string, err error)
}

func (t *term) awaitSlotCopies(ctx context.Context, slot string) (lacking []string, err error) {
	if db, able := t.db.(SlotCarrier); able {
		return db.AwaitSlotCopies(ctx, slot)
	}
	return nil, nil
}
