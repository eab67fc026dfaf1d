package login

// PortableCredentials is Credentials on their way to the process that takes over
// a session. Its fields are part of the hand-over's format.
type PortableCredentials struct {
	ClientKey, ServerKey key
	MD5, Password        string
	Signed               string
}

// Portable reveals the credentials.
func (c Credentials) Portable() PortableCredentials {
	return PortableCredentials{c.clientKey, c.serverKey, c.md5, c.password, c.signed}
}

// Credentials undoes Portable.
func (p PortableCredentials) Credentials() Credentials {
	return Credentials{p.ClientKey, p.ServerKey, p.MD5, p.Password, p.Signed}
}
