package exchange

// The types of the parameters of the proxy's own statements.
const (
	OIDBool     = 16
	OIDBytea    = 17
	OIDInt8     = 20
	OIDText     = 25
	OIDOID      = 26
	OIDRegclass = 2205
	OIDLSN      = 3220
)
