// Package reuse decides whether a backend may serve a session, and what must be done to it first.
//
// Sessions leave things on a connection that no SQL takes away, or that only a scrub does: compiled functions, plans, a
// temporary schema, the names of custom settings, libraries. Backend records those, and who left them. Its checks
// compare that with a Request, and return a flow.Step for the relay to carry out.
package reuse

import (
	"time"

	"holdfast/internal/proxy/relay/outline"
	"holdfast/internal/proxy/relay/reloads"
	"holdfast/internal/proxy/schemawatch"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
)

// standing says who may have a backend after its present session. It only ever gets worse.
type standing uint8

const (
	shared  standing = 0      // anyone, if need be after a scrub
	private standing = 1 << 0 // only its last user, since it may hold state that nobody can name
	tainted standing = 1 << 1 // nobody, so it is closed once it is free
)

// Backend is what the sessions of a backend have left on it. The zero value is a new connection.
type Backend struct {
	standing  standing
	usedTemp  bool  // it may have had a temporary table
	ranUnseen bool  // soiledBy may have prepared statements, or deallocated them
	soiledBy  *User // whose code it has run since it was last scrubbed
	use       history
	temp      tempSchema
	plans     codePlans
	compiled  compiled
	modules   []uint32 // a function of each library that it has been told to load

	defined  map[string]bool // the custom settings that it may have come to know
	starts   []string        // with AnyName, how those names begin
	absent   map[string]bool // and those that it has been seen to lack since
	keptFrom []string        // those that a session has last needed it to lack
}

// Taint follows whatever leaves the backend fit for nobody.
func (b *Backend) Taint() { b.standing |= tainted }

// MakePrivate follows a statement that leaves it fit only for the session that has run it.
func (b *Backend) MakePrivate() { b.standing |= private }

// Tainted reports whether nobody may have it again.
func (b *Backend) Tainted() bool { return b.standing&tainted != 0 }

// Private reports whether it has been made so.
func (b *Backend) Private() bool { return b.standing&private != 0 }

// Shared reports whether it is neither.
func (b *Backend) Shared() bool { return b.standing == shared }

// FoundTemporary follows hidden text that has made a temporary object. Nothing tells what code that leads to.
func (b *Backend) FoundTemporary() {
	b.usedTemp = true
	b.MakePrivate()
}

// Finish follows an attempt whose statements had those flags, and after which the session has that pin.
func (b *Backend) Finish(flags effects.Flags, pin session.Holdings) {
	b.usedTemp = b.usedTemp || flags&effects.Acquires != 0 || flags&effects.Holds != 0 && pin != 0
	if flags&effects.Opaque != 0 && pin == 0 {
		b.Taint() // it failed, but may have got far enough
	}
}

// User is a session as its backends know it, by its address.
type User struct {
	hasTempSchema bool // it may have made one
	saysTempFirst bool // its last transaction to make a temporary object began with that
	compilesAnew  bool // its next transaction takes no function that another session has compiled
	pinnedBefore  bool // see wouldLikeFresh
	borrowsTypes  bool // its transaction may run code to which another session has given the type of a column
	leftTraces    bool // a backend may have its plans, or be soiled by it
}

// Class is what has been learnt from the sessions that share a pool.
type Class struct {
	rights      schemaRights
	apart       apartRate
	soughtAt    time.Duration     // when one last needed a backend that lacks some custom settings
	lateModules []effects.Setting // of modules, which blocks have named after their first statement
}

// Database is what has been learnt from all the sessions of one.
type Database struct {
	retyping   retyping
	pins       pinHabits
	freshPinAt time.Duration // see wouldLikeFresh
}

// Request is a transaction that has a backend, or seeks one.
type Request struct {
	outline.Txn
	User       *User
	Needs      *Needs
	Class      *Class
	DB         *Database
	Reloads    *reloads.Reloads
	Refreshes  *schemawatch.Refreshes
	First      *effects.Query // with which it begins
	Server     Server
	LoggedIn   time.Duration // when its session did
	Unreported bool          // it may have changed a setting that affects parsing since the last ReadyForQuery
}

// Server answers what is seldom asked, of the way in which a request would be served.
type Server interface {
	// MayOpen reports whether a new backend is likely to be had.
	MayOpen() bool
	// LoginFailed reports whether such a backend has failed to open since the request began.
	LoginFailed(replica bool) bool
	// MayStartOver reports whether the transaction may do that unnoticed.
	MayStartOver() bool
	// Planning identifies the session's settings and the server's configuration, as far as a plan can hold them.
	Planning(of Aspect) uint64
	// Path returns the search path with which the transaction began. It is empty if that is the server's, and is not known.
	Path() string
	// Configured identifies the server's value of a setting.
	Configured(name string) int64
	// RunsAsWritten reports whether the statement at the cursor runs as its text says, and to its end.
	RunsAsWritten(bind []byte) bool
	// Computed returns how the names begin that the transaction has computed for settings.
	Computed() []string
	// Hides reports whether the statements are lent the names that they must not find.
	Hides(stmts []effects.Statement, bind []byte) bool
}
