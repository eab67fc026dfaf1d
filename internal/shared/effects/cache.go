package effects

import (
	"encoding/binary"
	"hash/maphash"
	"reflect"
	"strings"
	"sync"
	"sync/atomic"

	"holdfast/internal/shared/sqltext"
)

const (
	// maxLookupText bounds the time that Lookup takes from an event loop.
	maxLookupText = 128 << 10
	// maxCacheBytes bounds the memory of one Analyzer's cache.
	maxCacheBytes = 16 << 20
	cacheSets     = 1 << 12
	cacheWays     = 4
	// entryOverhead is roughly what an entry or a statement takes beside its strings.
	entryOverhead = 160
	nameOverhead  = 32
	shapeLength   = 200
)

// A key is a text with each comment replaced by a space and each constant by
// NUL, which no text holds, and one of these.
const (
	markNumber = 'n'
	markString = 's'
	markNow    = 't' // a string for which mayMeanNow holds
	markBits   = 'b'
	markStep   = 'k' // starts a key made by appendStepKey
	markAlong  = 'a' // and one of a narrowed analysis
)

// appendKey appends the key of the scanner's text. It fails on a broken text.
func appendKey(key []byte, s *sqltext.Scanner) ([]byte, bool) {
	mode := s.Variant<<4 | byte(s.Charset)<<2
	if s.Backslash {
		mode++
	}
	if s.Verbatim {
		mode += 2
	}
	key = append(key, mode)
	copied := 0
	for notable := -1; ; {
		if s.Pos > notable {
			notable = s.SkipNames()
		}
		t := s.Next()
		var mark byte
		switch t.Kind {
		case sqltext.End:
			return append(key, s.Text[copied:]...), true
		case sqltext.Bad:
			return key, false
		case sqltext.Comment:
			key = append(append(key, s.Text[copied:t.Start]...), ' ')
			copied = t.End
			continue
		case sqltext.Number:
			mark = markNumber
		case sqltext.Bits:
			mark = markBits
		case sqltext.String:
			if mark = markString; s.MayMeanNow(t) {
				mark = markNow
			}
		default:
			continue
		}
		key = append(append(key, s.Text[copied:t.Start]...), 0, mark)
		copied = t.End
	}
}

// appendStepKey appends the key under which a step goes on for this constant.
func appendStepKey(key []byte, step *entry, constant []byte) []byte {
	return append(binary.LittleEndian.AppendUint64(append(key, markStep), step.id), constant...)
}

// shapeOf makes Query.Shape from a key.
func shapeOf(key []byte) string {
	shape := make([]byte, 0, shapeLength)
	for i := 1; i < len(key) && len(shape) < shapeLength; i++ {
		switch c := key[i]; {
		case c == 0:
			shape = append(shape, '?')
			i++
		case sqltext.Classes[c] != sqltext.ClassSpace:
			shape = append(shape, c)
		case len(shape) > 0 && shape[len(shape)-1] != ' ':
			shape = append(shape, ' ')
		}
	}
	return strings.ToValidUTF8(strings.TrimSuffix(string(shape), " "), "\uFFFD")
}

// An entry holds either the answer for its key, or a step: the analysis of such
// a text went on to read one of its string constants, so the answer is under a
// key made from that constant.
type entry struct {
	key     string
	query   *Query
	id      uint64 // of a step, never used again
	ordinal int    // of a step's constant among the text's strings
	size    int
}

// cache maps keys to entries. Readers take no lock, and keys are compared in
// full, so no text can be made to collide with another.
type cache struct {
	seed  maphash.Seed
	slots [cacheSets * cacheWays]atomic.Pointer[entry]
	// tags has, for each slot, part of its entry's hash and whether it was asked for
	// again. A miss then need not touch four entries, which are rarely in the CPU's cache.
	tags [cacheSets * cacheWays]atomic.Uint32

	mu     sync.Mutex // held by writers
	bytes  int
	hand   int
	lastID uint64
}

// The bits of a tag beside the hash. An empty slot's tag is zero.
const (
	tagUsed = 1 << iota
	tagFull
)

// place returns the first slot of a key's set, and the tag of its entry while that is unused.
func (c *cache) place(key []byte) (first int, tag uint32) {
	hash := maphash.Bytes(c.seed, key)
	return int(hash%cacheSets) * cacheWays, uint32(hash>>32)&^tagUsed | tagFull
}

// locate returns the slot that has key, and its entry, or nil.
func (c *cache) locate(key []byte) (int, *entry) {
	first, tag := c.place(key)
	for slot := first; slot < first+cacheWays; slot++ {
		if c.tags[slot].Load()&^tagUsed != tag {
			continue
		}
		if e := c.slots[slot].Load(); e != nil && e.key == string(key) {
			return slot, e
		}
	}
	return 0, nil
}

func (c *cache) get(key []byte) *entry {
	slot, e := c.locate(key)
	if tag := c.tags[slot].Load(); e != nil && tag&(tagUsed|tagFull) == tagFull {
		c.tags[slot].CompareAndSwap(tag, tag|tagUsed)
	}
	return e
}

// find follows the steps from key to the answer for text. It uses the room after key.
func (c *cache) find(key, text []byte, d sqltext.Dialect) *Query {
	constants := stringCursor{Scanner: sqltext.Scanner{Text: text, Dialect: d}}
	room := key[len(key):]
	for e := c.get(key); e != nil; e = c.get(key) {
		if e.query != nil {
			return e.query
		}
		key = appendStepKey(room, e, constants.seek(e.ordinal))
	}
	return nil
}

// store files query under key, by way of the constants with these ordinals. It
// returns the query that the cache holds. That is the one from before if it says the
// same, so that what the caller has noted there outlasts a change of the catalog.
func (c *cache) store(key, text []byte, d sqltext.Dialect, ordinals []int, query *Query) *Query {
	c.mu.Lock()
	defer c.mu.Unlock()
	constants := stringCursor{Scanner: sqltext.Scanner{Text: text, Dialect: d}}
	for _, ordinal := range ordinals {
		step := c.get(key)
		if step == nil || step.query != nil || step.ordinal != ordinal {
			c.lastID++
			step = &entry{id: c.lastID, ordinal: ordinal}
			c.put(key, step)
		}
		key = appendStepKey(key[:0], step, constants.seek(ordinal))
	}
	if e := c.get(key); e != nil && e.query != nil && e.query.sortedAs(query) && reflect.DeepEqual(e.query.Statements, query.Statements) {
		if b, old := query.basis.Load(), e.query.basis.Load(); b != nil && (old == nil || old.serial < b.serial) {
			e.query.basis.Store(b)
		}
		query = e.query
	}
	c.put(key, &entry{query: query, size: query.size()})
	return query
}

func (c *cache) put(key []byte, e *entry) {
	e.key = string(key)
	e.size += entryOverhead + len(key)
	if e.size > maxCacheBytes/4 {
		return
	}
	for c.bytes+e.size > maxCacheBytes {
		c.hand = (c.hand + 1) % len(c.slots)
		if c.tags[c.hand].And(^uint32(tagUsed))&tagUsed == 0 {
			c.replace(c.hand, nil, 0)
		}
	}
	first, tag := c.place(key)
	slot, old := c.locate(key)
	if old == nil {
		slot = c.victim(first, tag)
	}
	c.replace(slot, e, tag)
}

// victim picks a slot in a set: an empty one, or one that was never asked for
// again. So texts that come once displace only each other.
func (c *cache) victim(first int, tag uint32) int {
	unused := -1
	for slot := first; slot < first+cacheWays; slot++ {
		switch old := c.tags[slot].Load(); {
		case old == 0:
			return slot
		case old&tagUsed == 0:
			unused = slot
		}
	}
	if unused >= 0 {
		return unused
	}
	for slot := first; slot < first+cacheWays; slot++ {
		c.tags[slot].And(^uint32(tagUsed))
	}
	return first + int(tag>>8%cacheWays)
}

func (c *cache) replace(slot int, e *entry, tag uint32) {
	c.tags[slot].Store(tag)
	if old := c.slots[slot].Swap(e); old != nil {
		c.bytes -= old.size
	}
	if e != nil {
		c.bytes += e.size
	}
}

func (q *Query) size() int {
	size := len(q.Shape)
	if b := q.basis.Load(); b != nil {
		size += entryOverhead/2 + nameOverhead*(len(b.names)+len(b.lacking)+len(b.leads.words))
	}
	for _, s := range q.Statements {
		size += entryOverhead*(1+len(s.Sets)+len(s.Gets)) + len(s.Name) + 4*len(s.Sequences) + 8*(len(s.TypeSchemas)+len(s.RestsOn)+len(s.WritesTo)) + nameOverhead*(len(s.Declares)+len(s.Retypes))
		if s.TypeRights != nil {
			size += nameOverhead + len(s.TypeRights.Lists)
		}
		if s.Changes != nil {
			size += nameOverhead * len(s.Changes.Names)
		}
	}
	return size
}

// stringCursor finds a text's string constants by ordinal, in rising order.
type stringCursor struct {
	sqltext.Scanner
	passed int
}

// seek returns the constant as written, or nil if there is none.
func (c *stringCursor) seek(ordinal int) []byte {
	if ordinal < c.passed {
		c.Pos, c.passed = 0, 0
	}
	for t := c.Next(); t.Kind != sqltext.End; t = c.Next() {
		if t.Kind == sqltext.String {
			if c.passed++; c.passed > ordinal {
				return c.Bytes(t)
			}
		}
	}
	return nil
}
