package traffic

import (
	"fmt"
	"strings"
)

// A value is an argument of a statement, or a column of its reply.
type value uint8

const (
	other     value = iota // a column that is not checked
	rowID                  // the operation's row; in a reply, the row that the next columns are of
	reference              // names the tenant, the entity and the row
	moves                  // followed by lastOp
	lastOp
	createdAt // as many seconds past midnight UTC as the row's id
	offset    // that zone's, by to_char
	userID    // the setting app.user_id
	role
	featureList // those whose settings are not NULL
	newMoves    // what an UPDATE made of moves, followed by prevOp
	prevOp
	eventID
	opID
	customerID
	someIDs // as an array
	anyID
	pageSize
	statusID
	expected // what the note's other columns must come to
	localDue // a time with no zone
	exactDue // the same instant, with one
)

// A shape is a statement that each entity has, with {T} for its table.
type shape struct {
	weight  int // among those of its list
	text    string
	args    []value
	returns []value
	// optional says that the reply need not hold the operation's row.
	optional bool

	texts [len(entities)]string
}

// {ALL} lists the columns, as an ORM does.
const allColumns = `"{T}"."id", "{T}"."reference", "{T}"."moves", "{T}"."last_op", "{T}"."created_at", "{T}"."updated_at", ` +
	`"{T}"."customer_id", "{T}"."status_id", "{T}"."title", "{T}"."amount", "{T}"."attributes", "{T}"."deleted_at"`

func values(v ...value) []value { return v }

func whole(more ...value) []value {
	return append(values(rowID, reference, moves, lastOp, createdAt, other, other, other, other, other, other, other), more...)
}

func brief(more ...value) []value { return append(values(rowID, reference, moves, lastOp), more...) }

func newShape(weight int, text string, args, returns []value) *shape {
	s := &shape{weight: weight, text: strings.ReplaceAll(text, "{ALL}", allColumns), args: args, returns: returns}
	for entity := range entities {
		s.texts[entity] = key{entity: entity}.fill(s.text)
	}
	return s
}

func (s *shape) mayBeEmpty() *shape {
	s.optional = true
	return s
}

var (
	byID = values(rowID)

	find      = newShape(240, `SELECT {ALL} FROM "{T}" WHERE "{T}"."id" = $1`, byID, whole())
	findLines = newShape(80, `SELECT parent_id, reference, position, quantity, price, description FROM {T}_lines WHERE parent_id = $1 ORDER BY position`,
		byID, values(rowID, reference, other, other, other, other))

	appReads = append([]*shape{
		find, findLines,
		newShape(110, `SELECT {ALL} FROM "{T}" WHERE "{T}"."deleted_at" IS NULL AND "{T}"."id" = $1 LIMIT $2`, values(rowID, pageSize), whole()),
		newShape(60, `SELECT {ALL} FROM "{T}" WHERE "{T}"."reference" = $1 LIMIT 1`, values(reference), whole()),
		newShape(60, `SELECT id, reference, moves, last_op FROM {T} WHERE id = $1`, byID, brief()),
		newShape(50, `SELECT {ALL}, s.name FROM "{T}" INNER JOIN statuses s ON s.id = "{T}"."status_id" WHERE "{T}"."id" = $1`, byID, whole(other)),
		newShape(40, `SELECT t.id, t.reference, t.moves, t.last_op, t.created_at, c.title, s.name FROM {T} t `+
			`JOIN customers c ON c.id = t.customer_id LEFT JOIN statuses s ON s.id = c.status_id WHERE t.id = $1`, byID, brief(createdAt, other, other)),
		newShape(30, `SELECT {ALL}, l.position, l.quantity, l.price FROM "{T}" LEFT OUTER JOIN {T}_lines l ON l.parent_id = "{T}"."id" WHERE "{T}"."id" = $1`,
			byID, whole(other, other, other)),
		newShape(30, `SELECT {ALL} FROM "{T}" WHERE "{T}"."customer_id" = $1 ORDER BY "{T}"."created_at" DESC`, values(customerID), whole()),
		newShape(30, `SELECT id, reference, moves, last_op, current_user::text, current_setting('app.user_id') FROM {T} WHERE id = $1`, byID, brief(role, userID)),
		newShape(25, `SELECT parent_id, min(reference), count(*), sum(quantity * price) FROM {T}_lines WHERE parent_id = $1 GROUP BY parent_id`,
			byID, values(rowID, reference, other, other)),
		newShape(25, `SELECT id, reference, moves, last_op, title FROM {T} WHERE id = ANY($1)`, values(someIDs), brief(other)),
		newShape(25, `SELECT parent_id, reference, kind, created_at FROM {T}_events WHERE parent_id = $1 ORDER BY id DESC LIMIT 5`,
			byID, values(rowID, reference, other, other)).mayBeEmpty(),
		newShape(20, `SELECT id, reference, moves, last_op, created_at, title, amount FROM {T} WHERE id >= $1 ORDER BY id LIMIT $2`,
			values(rowID, pageSize), brief(createdAt, other, other)),
		newShape(20, `SELECT id, reference, moves, last_op, to_char(created_at, 'TZH:TZM'), date_trunc('day', created_at) FROM {T} WHERE id = $1`, byID, brief(offset, other)),
		newShape(15, `SELECT id, reference, moves, last_op, viewer, status FROM {T}_summary WHERE id = $1`, byID, brief(userID, other)),
		newShape(15, `SELECT id, reference, moves, last_op FROM {T} WHERE id = $1 AND created_at < now() - interval '30 days'`, byID, brief()),
		newShape(15, `SELECT id, reference, moves, last_op, array_to_string(ARRAY(SELECT name FROM unnest('{`+strings.Join(features[:], ",")+`}'::text[]) name `+
			`WHERE current_setting('feature.' || name, true) IS NOT NULL), ' ') FROM {T} WHERE id = $1`, byID, brief(featureList)),
		newShape(10, `SELECT id, reference, moves, last_op, attributes ->> 'colour', coalesce(lower(title), '') FROM {T} WHERE id = $1 AND created_at >= '2024-01-01'`,
			byID, brief(other, other)),
		newShape(10, `SELECT t.id, t.reference, t.moves, t.last_op, EXISTS (SELECT 1 FROM {T}_events e WHERE e.parent_id = t.id) FROM {T} t WHERE t.id = $1`, byID, brief(other)),
		newShape(20, `SELECT id, reference, moves, last_op, {T}_total(id) FROM {T} WHERE id = $1`, byID, brief(other)),
		newShape(10, `WITH t AS (SELECT * FROM {T} WHERE id = $1) SELECT t.id, t.reference, t.moves, t.last_op, l.lines FROM t LEFT JOIN LATERAL `+
			`(SELECT json_agg(json_build_object('quantity', quantity, 'price', price)) AS lines FROM {T}_lines WHERE parent_id = t.id) l ON true`, byID, brief(other)),
	}, inLists(24)...)

	lockRow = newShape(1, `SELECT {ALL} FROM "{T}" WHERE "{T}"."id" = $1 FOR NO KEY UPDATE`, byID, whole())

	appUpdates = []*shape{
		update(5, `status_id = $3, updated_at = now()`, statusID),
		update(3, `amount = amount + 1.50, updated_at = $3`, exactDue),
		update(1, `attributes = attributes || jsonb_build_object('by', current_setting('app.user_id'))`),
	}

	addEvent   = newShape(1, `INSERT INTO "{T}_events" ("parent_id", "reference", "op") VALUES ($1, $2, $3)`, values(rowID, reference, opID), nil)
	addEventID = newShape(1, addEvent.text+` RETURNING "id"`, addEvent.args, values(eventID)).mayBeEmpty()

	appNotes = []*shape{
		newShape(5, `INSERT INTO "{T}_notes" ("parent_id", "op", "expected", "author", "role", "due_at") VALUES ($1, $2, $3, $4, $5, $6)`,
			values(rowID, opID, expected, userID, role, exactDue), nil),
		newShape(3, `INSERT INTO {T}_notes (parent_id, op, expected, due_at) VALUES ($1, $2, $3, $4)`, values(rowID, opID, expected, localDue), nil),
		newShape(1, `SELECT {T}_annotate($1, $2, $3, $4)`, values(rowID, opID, expected, exactDue), values(other)).mayBeEmpty(),
		// The server reads this time when it parses the text, in the zone of that moment.
		newShape(1, `INSERT INTO {T}_notes (parent_id, op, expected, due_at) VALUES ($1, $2, $3, '`+dueText+`')`, values(rowID, opID, expected), nil),
	}

	// These follow the update of their parent, whose lock keeps them from deadlocks.
	appLineWrites = []*shape{
		newShape(3, `UPDATE {T}_lines SET quantity = quantity % 5 + 1 WHERE parent_id = $1 AND position = 0`, byID, nil),
		newShape(2, `INSERT INTO {T}_lines VALUES ($1, 3, $2, 1, 9.99, 'surcharge') ON CONFLICT (parent_id, position) DO UPDATE SET price = excluded.price`,
			values(rowID, reference), nil),
		newShape(1, `DELETE FROM {T}_lines WHERE parent_id = $1 AND position = 3`, byID, nil),
		newShape(1, `WITH gone AS (DELETE FROM {T}_lines WHERE parent_id = $1 AND position = 3 RETURNING reference) INSERT INTO trash SELECT reference FROM gone`, byID, nil),
	}

	setUser     = newShape(1, `SELECT set_config('app.user_id', $1, true)`, values(userID), values(userID)).mayBeEmpty()
	healthCheck = newShape(1, `SELECT 1`, nil, values(other)).mayBeEmpty()
)

func update(weight int, change string, args ...value) *shape {
	return newShape(weight, `UPDATE "{T}" SET `+change+`, moves = moves + 1, prev_op = last_op, last_op = $2 WHERE "id" = $1 RETURNING id, reference, moves, prev_op`,
		append(values(rowID, opID), args...), values(rowID, reference, newMoves, prevOp))
}

// inLists has a text for each length, of which the long ones are rare.
func inLists(longest int) (shapes []*shape) {
	marks, args := "$1", byID
	for length := 2; length <= longest; length++ {
		marks, args = fmt.Sprintf("%s, $%d", marks, length), append(args[:len(args):len(args)], anyID)
		shapes = append(shapes, newShape(longest/length, `SELECT {ALL} FROM "{T}" WHERE "{T}"."id" IN (`+marks+`)`, args, whole()))
	}
	return shapes
}
