package script

import (
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"

	"holdfast/internal/proxy/outbox"
	"holdfast/internal/shared/wire"
)

// PoolReset is the Query with which asyncpg's pool takes a connection back.
const PoolReset = "SELECT pg_advisory_unlock_all(); CLOSE ALL; UNLISTEN *; RESET ALL;"

// IsPoolReset reports whether it is that, and none of it has run.
func (c *Script) IsPoolReset() bool {
	return c.active && !c.stopped && c.next == 0 && c.malformed == nil && c.msg[0] == wire.Query &&
		len(c.Text()) < 2*len(PoolReset) && strings.EqualFold(strings.Join(strings.Fields(string(c.Text())), " "), PoolReset)
}

// AnswerPoolReset gives a server's replies to it.
func AnswerPoolReset(out *outbox.Outbox) {
	out.Add(unlockedNothing)
	for _, tag := range [...]string{"SELECT 1", "CLOSE CURSOR ALL", "UNLISTEN", "RESET"} {
		out.Complete(tag)
	}
}

var unlockedNothing = func() []byte {
	const oidVoid = 2278
	column := pgproto3.FieldDescription{Name: []byte("pg_advisory_unlock_all"), DataTypeOID: oidVoid, DataTypeSize: 4, TypeModifier: -1}
	reply, _ := (&pgproto3.RowDescription{Fields: []pgproto3.FieldDescription{column}}).Encode(nil)
	reply, _ = (&pgproto3.DataRow{Values: [][]byte{{}}}).Encode(reply)
	return reply
}()
