package pgservices

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"holdfast/internal/shared/control"
)

func TestATokenThatHasOutlivedItsEpochIsDisputed(t *testing.T) {
	book, key := newClaimBook(7), control.AuthorKey{1}
	enter := func(xid uint32, epoch uint64, from control.LSN) {
		token := control.Author{PID: xid}.Append([]byte(strings.Repeat(string(rune('A'+xid)), control.SecretDigits)))
		key.Sign(token, control.Position{Epoch: epoch, LSN: from})
		date, _ := key.Signed(string(token), 9000)
		book.enter(xid, string(token), date, true)
	}
	enter(1, 7, 7000) // a new primary's first safe position can lie before the fork
	enter(2, 6, 8800) // and an old one's beyond it
	book.fork(8000)
	enter(3, 6, 4800)
	enter(4, 5, 3200)
	book.fork(4000)
	if got := slices.Sorted(maps.Keys(book.disputed)); !slices.Equal(got, []uint32{2, 4}) || book.closed(3200) || !book.closed(3192) {
		t.Errorf("%v are disputed, and the log is needed from %v", got, book.oldest)
	}
}
