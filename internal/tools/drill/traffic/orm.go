package traffic

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"holdfast/internal/tools/drill/history"
)

// The orm mix is a shop that is served by six frameworks. One operation is one web request, from the pool's
// checkout to its return. This file has the requests; ormframeworks.go has what differs between the frameworks.

// shopfront is what the mix's sessions share.
type shopfront struct {
	phrasebook
	lastChanged [shops]atomic.Int32 // the id of each tenant's order that was updated last, which may not have committed yet
	choresDone  [3]atomic.Int64
}

// chores come by the clock, as they do in production, whatever the rate. Their own waits are not measured.
var chores = [3]struct {
	habit string
	every time.Duration
	do    func(*request)
}{
	{"temp", 500 * time.Millisecond, (*request).report},
	{"analyze", 2 * time.Second, (*request).analyze},
	{"migrations", 3 * time.Second, (*request).migrate},
}

// worker is one connection of one framework's pool.
type worker struct {
	*framework
	shop       int            // if it serves only one
	chore      func(*request) // that its next operation does
	savepoints int
}

func (s *session) newWorker() *worker {
	all := s.traffic.cfg.frameworks()
	return &worker{framework: all[s.index%len(all)], shop: ranked(s.random, shops)}
}

// join sets a new connection up, as the framework does.
func (w *worker) join(cfg *Config, plain conn) (conn, error) {
	c := &ormConn{pgxConn: plain.(*pgxConn), framework: w.framework, names: map[string]string{}, uses: map[string]int{}}
	statements := w.settings
	if cfg.has("catalog") {
		statements = slices.Concat(statements, w.lookups)
	}
	for _, statement := range statements {
		if _, err := c.command(inShop(w.shop, statement)); err != nil {
			return c, err
		}
	}
	return c, nil
}

func (s *session) pickInORM() (history.Kind, int32) {
	t, w := s.traffic, s.worker
	shop, id := w.shop, s.someID()
	if !w.oneTenant {
		shop = ranked(s.random, shops)
	}
	truck := func(id int) int32 { return int32(id*shops + shop) }
	for i, chore := range chores {
		// The first of each comes after half of its period.
		due, done := int64((t.Now()+chore.every/2)/chore.every), &t.shop.choresDone[i]
		if before := done.Load(); before < due && t.cfg.has(chore.habit) && done.CompareAndSwap(before, due) {
			w.chore = chore.do
			return history.Tally, truck(id)
		}
	}
	writes, roll := s.random.Float64() < s.writeShare(), s.random.IntN(100)
	last := int(t.shop.lastChanged[shop].Load())
	switch {
	case !writes && roll < 15 && last != 0:
		return history.Lookup, truck(last)
	case !writes:
		return history.Lookup, truck(id)
	case roll < 35:
		return history.Move, truck(id)
	case roll < 55:
		return history.Ping, truck(id)
	case roll < 70:
		return history.Order, truck(id)
	default:
		return history.Booking, truck(id)
	}
}

// A request is one operation. After its first error it sends nothing.
type request struct {
	*session
	cfg      *Config
	db       *ormConn
	shop, id int
	err      error
}

func (s *session) sendInORM() error {
	r := &request{session: s, cfg: &s.traffic.cfg, shop: int(s.op.Truck) % shops, id: int(s.op.Truck) / shops}
	r.checkOut()
	switch s.op.Kind {
	case history.Tally:
		s.worker.chore(r)
	case history.Lookup:
		r.read()
	case history.Move:
		r.edit()
	case history.Ping:
		r.alone(r.audit)
	case history.Order:
		r.atomically(r.pay, r.nested(r.audit))
	default:
		r.purchase()
	}
	return r.err
}

func (r *request) step(exchange func() (answer, error)) (reply answer) {
	if r.err == nil {
		r.err = r.statement(func() (err error) {
			reply, err = exchange()
			return err
		})
	}
	return reply
}

func (r *request) command(sql string) answer {
	return r.step(func() (answer, error) { return r.db.command(sql) })
}

func (r *request) followsPath() bool { return r.worker.path != "" && r.cfg.has("paths") }

func (r *request) text(template string) string {
	p := phrase{framework: r.worker.framework, template: template}
	if !r.followsPath() {
		p.schema = shopSchema(r.shop)
	}
	return r.traffic.shop.text(r.cfg, p)
}

func (r *request) query(template string, args ...any) answer {
	return r.step(func() (answer, error) { return r.db.send(r.worker.protocol, r.text(template), args) })
}

// expect notes a reply that is not the only right one.
func (r *request) expect(what string, got, want any) {
	if r.err == nil && got != want {
		r.traffic.noteWrongState(r.op.ID, fmt.Sprintf("%s was shown %q for %s, not %q", r.worker.name, fmt.Sprint(got), what, fmt.Sprint(want)))
	}
}

// value returns the reply's only value.
func (r *request) value(reply answer) string {
	if r.expect("the number of rows", len(reply.rows), 1); len(reply.rows) == 0 {
		return ""
	}
	return reply.rows[0][0]
}

func (r *request) number(text string) int64 {
	n, err := strconv.ParseInt(text, 10, 64)
	if r.err == nil {
		r.err = err
	}
	return n
}

func (r *request) ref(table string, id int) string {
	return strconv.Itoa(r.shop) + "-" + table + "-" + strconv.Itoa(id)
}

// load requires exactly those rows of the tenant's table, and notes the version of the operation's order.
func (r *request) load(table string, ids []int, template string, args ...any) {
	var got, want []string
	for _, row := range r.query(template, args...).rows {
		got = append(got, row[1])
		if op := r.op; ormColumns[table][2] == "moves" && row[1] == r.ref(table, r.id) && !op.Read {
			r.op.Saw, r.op.Read = history.Version{Moves: r.number(row[2]), Op: r.number(row[3])}, true
		}
	}
	for _, id := range ids {
		want = append(want, r.ref(table, id))
	}
	slices.Sort(got)
	slices.Sort(want)
	r.expect(template, strings.Join(got, " "), strings.Join(slices.Compact(want), " "))
}

func (r *request) find(table string, id int) {
	r.load(table, []int{id}, "SELECT ["+table+".*] FROM ["+table+"] WHERE ["+table+".id] = $1 LIMIT $2", id, 1)
}

// preload loads the rows whose column has one of the keys.
func (r *request) preload(table, column string, keys, ids []int) {
	template := "SELECT [" + table + ".*] FROM [" + table + "] WHERE [" + table + "." + column + "]"
	list, args := make([]string, len(keys)), make([]any, len(keys))
	for i, key := range keys {
		if list[i], args[i] = "$"+strconv.Itoa(i+1), key; r.worker.arrays {
			list[i] = strconv.Itoa(key)
		}
	}
	if r.worker.arrays {
		r.load(table, ids, template+" = ANY ($1)", "{"+strings.Join(list, ",")+"}")
	} else {
		r.load(table, ids, template+" IN ("+strings.Join(list, ", ")+")", args...)
	}
}

// family lists the ids of a row's children.
func family(parent, each int) (ids []int) {
	for child := range each {
		ids = append(ids, parent*each+child)
	}
	return ids
}

func (r *request) checkOut() {
	w := r.worker
	if old := r.conn; r.percent(w.reconnectPercent) && r.cfg.has("logins") {
		if r.err = r.statement(func() error { return r.connect(context.Background()) }); r.err == nil {
			old.close()
		}
	}
	r.db = r.conn.(*ormConn)
	if r.db.ahead = nil; w.reset != "" && r.cfg.has("resets") {
		r.db.ahead = []string{w.reset}
	}
	if r.percent(w.pingPercent) && r.cfg.has("pings") {
		if reply := r.command(w.ping); w.ping == "SELECT 1" {
			r.expect(w.ping, r.value(reply), "1")
		}
	}
	if r.followsPath() {
		r.command(strings.Replace(w.path, "{S}", shopSchema(r.shop), 1))
	}
}

func (r *request) open(begin string) {
	if r.worker.beginsAhead {
		r.db.ahead = append(r.db.ahead, begin)
	} else {
		r.command(begin)
	}
}

func (r *request) atomically(work ...func()) {
	r.open(r.worker.begin)
	for _, do := range work {
		do()
		time.Sleep(r.cfg.Think)
	}
	r.step(func() (answer, error) { return answer{}, r.commit() })
}

// alone runs a single write, which only two of the frameworks leave without a block.
func (r *request) alone(write func()) {
	if !r.worker.increments {
		r.atomically(write)
	} else if r.err == nil {
		r.committing = true
		write()
	}
}

// nested puts a write under a savepoint, and now and then undoes it and tries again.
func (r *request) nested(write func()) func() {
	w := r.worker
	if w.savepoint == "" || !r.cfg.has("savepoints") {
		return write
	}
	return func() {
		w.savepoints++
		name := strings.NewReplacer("{p}", strconv.Itoa(r.index), "{n}", strconv.Itoa(w.savepoints)).Replace(w.savepoint)
		r.command("SAVEPOINT " + name)
		if write(); r.percent(10) {
			r.command("ROLLBACK TO SAVEPOINT " + name)
			write()
		}
		r.command("RELEASE SAVEPOINT " + name)
	}
}

func (r *request) read() {
	inBlock := r.worker.beginReads != "" && r.cfg.has("read-blocks")
	if inBlock {
		r.open(r.worker.beginReads)
	}
	user := r.id / ordersPerUser
	switch roll := r.random.IntN(100); {
	case roll < 35:
		r.find("orders", r.id)
	case roll < 50: // one more query for each line
		r.find("orders", r.id)
		lines := family(r.id, linesPerOrder)
		r.load("line_items", lines, "SELECT [line_items.*] FROM [line_items] WHERE [line_items.order_id] = $1 ORDER BY [line_items.id]", r.id)
		for _, line := range lines {
			r.find("products", line%products)
		}
	case roll < 65:
		r.list()
	case roll < 80:
		r.signIn(user)
		r.load("orders", family(user, ordersPerUser), "SELECT [orders.*] FROM [orders] INNER JOIN [users] ON [users.id] = [orders.user_id] "+
			"WHERE [users.id] = $1 AND [users.role] = 'customer' ORDER BY [orders.created_at] DESC LIMIT $2 OFFSET $3", user, 25, 0)
	case roll < 87:
		const count = "SELECT COUNT(*) FROM [orders] WHERE [orders.user_id] = $1 AND [orders.status] IN ('cart', 'placed', 'paid')"
		r.expect(count, r.value(r.query(count, user)), strconv.Itoa(ordersPerUser))
		r.load("products", []int{r.id % products}, "SELECT [products.*] FROM [products] WHERE [products.attributes] @> $1", fmt.Sprintf(`{"size": %d}`, r.id%products))
	case roll < 95 || !r.cfg.has("functions"):
		r.load("order_totals", []int{r.id}, "SELECT [order_totals.*] FROM [order_totals] WHERE [order_totals.id] = $1", r.id)
	default:
		r.expect("order_amount", r.value(r.query("SELECT <order_amount>($1)", r.id)), strconv.Itoa(linesPerOrder*(r.id+r.shop)))
	}
	if inBlock {
		r.command(r.worker.endReads)
	}
}

// list loads some orders, and their lines by one more query.
func (r *request) list() {
	orders := []int{r.id}
	for range ranked(r.random, 30) {
		orders = append(orders, r.someID())
	}
	var lines []int
	for _, order := range orders {
		lines = append(lines, family(order, linesPerOrder)...)
	}
	r.preload("orders", "id", orders, orders)
	r.preload("line_items", "order_id", orders, lines)
}

func (r *request) signIn(user int) {
	email := fmt.Sprintf("User%d@shop.test", user)
	if r.cfg.has("types") {
		email = strings.ToLower(email)
	}
	r.load("users", []int{user}, "SELECT [users.*] FROM [users] WHERE [users.email] = $1 AND [users.deleted_at] IS NULL LIMIT $2", email, 1)
}

func (r *request) edit() {
	if r.worker.increments {
		r.find("orders", r.id)
	}
	r.alone(r.update)
}

// update makes the order's next version.
func (r *request) update() {
	op, status := &r.op, []string{"placed", "paid"}[r.random.IntN(2)]
	var replaced history.Version
	if r.worker.increments {
		reply := r.query("UPDATE <orders> SET moves = moves + 1, prev_op = last_op, last_op = $1, status = CAST($2::text AS {status}) WHERE id = $3 RETURNING ref, moves, prev_op, updated_at",
			op.ID, status, r.id)
		if r.expect("the updated order", r.value(reply), r.ref("orders", r.id)); len(reply.rows) == 0 {
			return
		}
		replaced = history.Version{Moves: r.number(reply.rows[0][1]) - 1, Op: r.number(reply.rows[0][2])}
	} else {
		r.load("orders", []int{r.id}, "SELECT [orders.*] FROM [orders] WHERE [orders.id] = $1 LIMIT $2 FOR UPDATE", r.id, 1)
		replaced = op.Saw
		reply := r.query("UPDATE <orders> SET moves = $1, prev_op = $2, last_op = $3, status = $4, total = $5, meta = $6 WHERE id = $7",
			replaced.Moves+1, replaced.Op, op.ID, status, r.id, `{"channel": "web"}`, r.id)
		r.expect("its update", reply.tag, "UPDATE 1")
	}
	if r.err == nil {
		op.Replaced, op.Advanced = replaced, true
		r.traffic.shop.lastChanged[r.shop].Store(int32(r.id))
	}
}

func (r *request) pay() {
	var id string
	if args := []any{r.id, r.shop, r.op.ID, "paid", "19.99"}; r.worker.drawsIDs {
		id = r.value(r.query("select nextval('<payments_id_seq>')"))
		reply := r.query("insert into <payments> (order_id,tenant,op,status,amount,id) values ($1,$2,$3,$4,$5,$6)", append(args, id)...)
		r.expect("its payment", reply.tag, "INSERT 0 1")
	} else {
		id = r.value(r.query("INSERT INTO <payments> (order_id, tenant, op, status, amount) VALUES ($1, $2, $3, $4, $5) RETURNING id", args...))
	}
	if n := r.number(id); r.err == nil {
		r.op.LoadID, r.op.First = n, r.traffic.Now()
	}
}

func (r *request) audit() {
	reply := r.query("INSERT INTO <audits> (op, order_id, expected, changes, day) VALUES ($1, $2, $3, $4, $5)",
		r.op.ID, r.id, r.ref("orders", r.id), `{"status": ["cart", "paid"]}`, fmt.Sprintf("2024-%02d-15", 12-ranked(r.random, 12)))
	r.expect("its audit", reply.tag, "INSERT 0 1")
}

// purchase updates the order before it pays: two payments' foreign keys would each hold off the other's FOR UPDATE.
func (r *request) purchase() {
	r.signIn(r.id / ordersPerUser)
	work := []func(){r.update, r.pay, r.nested(r.audit)}
	switch roll := r.random.IntN(100); {
	case roll < 15 && r.cfg.has("locks"):
		r.atomically(append([]func(){func() { r.query("SELECT pg_advisory_xact_lock($1)", r.op.Truck) }}, work...)...)
	case roll < 25 && r.cfg.has("locks"):
		r.holding(r.op.ID, func() { r.atomically(work...) })
	default:
		r.atomically(work...)
	}
}

// holding works under a session advisory lock. Once the work has committed, a failure to unlock only ends the session.
func (r *request) holding(key int64, work func()) {
	if r.err != nil {
		return
	}
	r.op.Holds, r.spoilt = true, true
	r.query("SELECT pg_advisory_lock($1)", key)
	if work(); r.err == nil {
		r.expect("its unlock", r.value(r.query("SELECT pg_advisory_unlock($1)", key)), "t")
		r.spoilt, r.err = r.err != nil, nil
	}
}

func (r *request) report() {
	user := r.id / ordersPerUser
	r.atomically(func() {
		r.command("CREATE TEMPORARY TABLE picked (id bigint PRIMARY KEY) ON COMMIT DROP")
		r.query("INSERT INTO picked SELECT id FROM <orders> WHERE user_id = $1", user)
		r.load("orders", family(user, ordersPerUser), "SELECT [orders.*] FROM [orders] JOIN picked ON picked.id = [orders.id]")
	})
}

func (r *request) analyze() {
	r.expect("its ANALYZE", r.command(r.text("ANALYZE <products>")).tag, "ANALYZE")
}

// migrate changes a table that the tenant's readers use, and replaces one that nobody does.
func (r *request) migrate() {
	r.holding(-1, func() {
		r.atomically(func() {
			for _, statement := range []string{
				"DROP TABLE IF EXISTS <imports>",
				"CREATE TABLE <imports> (id bigserial PRIMARY KEY, status {status} NOT NULL, payload jsonb)",
				"CREATE INDEX ON <imports> (status)",
				"ALTER TABLE <products> DROP COLUMN IF EXISTS trial, ADD COLUMN trial boolean NOT NULL DEFAULT false",
			} {
				r.command(r.text(statement))
			}
			r.query("INSERT INTO <schema_migrations> (version) VALUES ($1)", strconv.FormatInt(r.op.ID, 10))
		})
	})
}
