package config

import (
	"net/netip"

	"holdfast/internal/shared/control"
)

// badge is none if the proxy may reach a remote server without TLS.
func (f *File) badge() control.Badge {
	mode := f.Proxy.BackendTLS.Mode
	for _, route := range f.Routes {
		if to, _ := netip.ParseAddrPort(route); (mode == "auto" || mode == "disable") && to.Addr().IsLoopback() {
			return control.BadgeRelayed
		}
	}
	if mode == "disable" {
		return control.BadgeNone
	}
	return control.BadgeCertificate
}
