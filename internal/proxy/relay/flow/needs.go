package flow

// Needs is what a transaction asks of its backend, beyond what its session always does.
type Needs struct {
	Unset   []string // custom settings that it must never have had
	Startup []string // it must have logged in with the session's values of these settings
	NoTemp  bool     // it must have had no temporary table, which fixes temp_buffers
	Path    bool     // it must have compiled no function whose types another search path chose
	NoPath  bool     // nor any whose types a search path did, since the transaction changes its own
	Kept    bool     // nor have planned a domain's check or an index for a session that differs
	Modules bool     // it has started over to load a module first
	Spare   bool     // Unset is only a precaution, and not worth a login that fails

	NoTempSchema bool // it must have no temporary schema, or the session one of its own
}
