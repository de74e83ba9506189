package auth

import (
	"fmt"
	"net/netip"
	"strings"
)

// AllRoles is the DirectLogin.Role that matches every role.
const AllRoles = "all"

// DirectLogin admits a role to the managed shards by its password alone.
type DirectLogin struct {
	Role string `yaml:"role"`
	// Network is in CIDR notation.
	Network string `yaml:"network"`
}

// Validate returns an error if PostgreSQL would not start with l in its pg_hba.conf.
func (l DirectLogin) Validate() error {
	if _, err := netip.ParsePrefix(l.Network); err != nil || l.Role == "" || l.Role[0] == '/' || strings.ContainsAny(l.Role, "\r\n") {
		return fmt.Errorf("postgres.direct_logins has role %q and network %q; use a role's name or %s, and a network such as 10.0.1.0/24",
			l.Role, l.Network, AllRoles)
	}
	return nil
}
