package probe

// A host name can lead to another node for a while, when pods have swapped addresses. So an agent puts its node's
// name in a setting that no session can change, and that has no other use outside Windows.
const (
	ServerNameSetting = "event_source"
	ServerNamePrefix  = "holdfast "
	// ServerName reads it.
	ServerName = "SELECT pg_catalog.current_setting('" + ServerNameSetting + "', true)"
)
