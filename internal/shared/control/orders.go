package control

// Order is a console's PAUSE or RESUME, on its way to the other proxies. With neither, it asks how a pause stands.
type Order struct {
	Pause, Resume bool
	Database      string // empty for all
	Port          string // if it is set, the order is only for the proxies that share this one
}

// Obeyed is a proxy's answer to one.
type Obeyed struct {
	Proxy   string // its name; empty if the order is not for it
	Paused  bool
	Busy    int // transactions that a pause waits for
	Refusal string
}
