package control

import (
	"time"

	"holdfast/internal/shared/effects"
)

// Whatever happens to a database's catalog raises Frontier.Catalog, and a proxy then asks
// what it was. A generation is such a value: who has it knows all that raised it so far.

// AnnouncementLife is how long a change counts as under way after it was last announced.
const AnnouncementLife = 5 * time.Second

// Catalog is what the primary's agent knows of one database's catalog.
type Catalog struct {
	Generation uint64
	ChangedAt  uint64 // the last generation that was this database's doing
	// Snapshot brings the asker's analyzer up to date. It is nil if that is so already.
	Snapshot []byte
	// Whole is false while a new primary has yet to read all of the catalog. The asker's is then taken to
	// be right, and so is what it has heard of changes under way, except where the agent was asked to look.
	Whole bool
	// Changing is what may be committed at any moment, or may have been, and is not in the snapshot.
	Changing effects.Changes
	// Coming is what open transactions are changing, that will be announced again before they commit.
	Coming effects.Changes
	// Settings is the primary's configuration, or nil if its agent does not tell.
	Settings ServerSettings `json:",omitempty"`
	// DDLSecret lets a proxy show the event trigger which backends are its own. See probe.ProxyProof.
	DDLSecret string `json:",omitempty"`
}

// ServerSettings has a hash of each value in a server's configuration that can bear on what a statement stores, by lower-case name.
type ServerSettings map[string]int64

// CatalogNews says which databases a proxy must ask for. It has Generation of the others.
type CatalogNews struct {
	Generation uint64
	Changed    []string
}

// Look asks the agent to read some objects as they are now.
type Look struct {
	Database string
	At       effects.Changes
	Doubted  []string `json:",omitempty"` // names that need no reading if it can vouch for all
	// DoubtedIn is to those as In is to a change's Names.
	DoubtedIn map[string][]string `json:",omitempty"`
}

// Doubts returns the objects that are doubted.
func (l *Look) Doubts() effects.Changes { return effects.Changes{Names: l.Doubted, In: l.DoubtedIn} }

// Looked is the answer to a Look.
type Looked struct {
	Generation    uint64 // which has what it found
	All           bool   // that is every relation, function and type
	Invalidations uint64 `json:"Stirs"` // if two answers have the same, no relation or function has changed between them
}

// SchemaChange is announced before it can commit, and again when it is over. Each announcement replaces the last of its ID.
type SchemaChange struct {
	Database string
	ID       string
	Changes  effects.Changes
	Early    bool // it cannot commit yet
	Over     bool
	Setval   bool `json:",omitempty"` // it may have set a sequence back
}

// CatalogRequest asks for what the holder of a digest lacks.
type CatalogRequest struct {
	Database string
	Have     effects.Digest
}
