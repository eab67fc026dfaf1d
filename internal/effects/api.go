package effects

import (
	"context"

	"github.com/jackc/pgx/v5/pgconn"
)

// LoadCatalog reads a snapshot of the catalog of conn's database.
func LoadCatalog(ctx context.Context, conn *pgconn.PgConn) ([]byte, error) { return nil, nil }

// Fingerprint changes whenever LoadCatalog would give another snapshot.
func Fingerprint(ctx context.Context, conn *pgconn.PgConn) (string, error) { return "", nil }

// Table describes a table of an engine that has no pg_catalog.
type Table struct {
	Name      string
	Sequences []uint32 // OIDs of the sequences that its defaults advance
}

// Sequence describes a sequence of an engine that has no pg_catalog.
type Sequence struct {
	Name string
	OID  uint32
}

// Function describes a function of an engine that has no pg_catalog. One that
// has the name of a PostgreSQL function with effects gets those as well.
type Function struct {
	Name  string
	Flags Flags
}

// BuildCatalog makes a snapshot for an engine that has no pg_catalog.
// PostgreSQL's own functions need not be listed.
func BuildCatalog(tables []Table, sequences []Sequence, functions []Function) []byte { return nil }

// Analyzer answers for one snapshot of one database's catalog.
type Analyzer struct{}

// NewAnalyzer takes a snapshot from LoadCatalog or BuildCatalog.
func NewAnalyzer(snapshot []byte) (*Analyzer, error) { return &Analyzer{}, nil }

// Lookup answers from the cache, or returns nil.
func (a *Analyzer) Lookup(text []byte, lexing Lexing) *Query { return nil }

// Analyze parses text and fills the cache.
func (a *Analyzer) Analyze(text []byte, lexing Lexing) *Query {
	return &Query{Statements: []Statement{{Flags: Unknown | Unparsed}}}
}

// Inert tells whether only current_setting and SHOW can read a dotted setting.
func (a *Analyzer) Inert(setting string) bool { return false }

// Split appends the places of text's statements to dst.
func Split(text []byte, lexing Lexing, dst []Span) []Span { return append(dst, Span{0, len(text)}) }

// RewriteSequenceCalls makes lastval and currval read probe.SequenceSetting first.
func RewriteSequenceCalls(text []byte, lexing Lexing) []byte { return nil }
