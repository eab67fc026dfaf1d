package control

// Retention is what keeps a primary from recycling its log.
type Retention struct {
	Archive *ArchiveBacklog // nil unless it archives
	Slots   []SlotUse
}

// ArchiveBacklog is the state of a primary's archiver.
type ArchiveBacklog struct {
	Waiting  int64   // files
	Oldest   float64 // seconds for which the first of those has waited
	Failures int64
}

// SlotUse is a replication slot's.
type SlotUse struct {
	Name, Type   string
	Active, Lost bool
	Retained     int64 // bytes of log
}
