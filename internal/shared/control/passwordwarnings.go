package control

// PasswordWarnings is what PostgreSQL 19 goes by when it warns a client of its password. A proxy checks the password, and so gives those warnings.
type PasswordWarnings struct {
	// Expiry says in how many minutes the password expires, if that is within password_expiration_warning_threshold.
	Expiry *int64 `json:",omitempty"`
	// Settings has client_min_messages and md5_password_warnings, as they are unless the client chooses.
	Settings map[string]string
}

// The names in PasswordWarnings.Settings.
const ClientMinMessages, MD5PasswordWarnings = "client_min_messages", "md5_password_warnings"
