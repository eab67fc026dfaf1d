package config

import (
	"fmt"
	"net/netip"
)

// Balancers returns ProxyProtocolNetworks.
func (p *Proxy) Balancers() ([]netip.Prefix, error) { return parseNetworks(p.ProxyProtocolNetworks) }

// parseNetworks takes an address to stand for itself alone.
func parseNetworks(texts []string) (networks []netip.Prefix, _ error) {
	for _, text := range texts {
		network, _ := netip.ParsePrefix(text) // invalid on failure
		if addr, err := netip.ParseAddr(text); err == nil && addr.Zone() == "" {
			network = netip.PrefixFrom(addr, addr.BitLen())
		}
		if !network.IsValid() || network.Addr().Is4In6() {
			return nil, fmt.Errorf(`%q is not an address or a network such as "192.0.2.0/24"`, text)
		}
		if network != network.Masked() {
			return nil, fmt.Errorf("%q has bits set past its mask; write %q or %q", text, network.Addr(), network.Masked())
		}
		networks = append(networks, network)
	}
	return networks, nil
}
