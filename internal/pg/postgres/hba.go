package postgres

import (
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/auth"
)

// formatAuthenticationRules returns pg_hba.conf, in which the first matching line applies. Every line requires the role's password.
// A move copies the logins of attached shards but cannot read their rules, so a role also needs a router's certificate by default.
func (i *Instance) formatAuthenticationRules() string {
	var rules strings.Builder
	admit := func(role, network string) {
		fmt.Fprintf(&rules, "hostssl all,replication %s %s scram-sha-256\n", role, network)
	}
	requireCertificate := func(role string) {
		fmt.Fprintf(&rules, "hostssl all %s all scram-sha-256 clientcert=verify-ca\n", role)
	}
	quoteRole := func(name string) string { return pgx.Identifier{name}.Sanitize() }
	ownRoles := quoteRole(i.Credentials.AdministratorUser) + "," + RestrictedRole
	fmt.Fprintf(&rules, "local all %s scram-sha-256\n", ownRoles)
	admit(ownRoles, "all")
	requireCertificate("+pg_write_all_data") // No trigger or policy can keep its members from pgrekey's sequences.
	for _, login := range i.DirectLogins {
		if login.Role == auth.AllRoles {
			admit(auth.AllRoles, login.Network)
		} else {
			admit(quoteRole(login.Role), login.Network)
		}
	}
	if i.ListCopiedRoles != nil {
		for _, role := range i.ListCopiedRoles() {
			requireCertificate(quoteRole(role.Name))
		}
	}
	admit("+pg_read_all_stats", "all")
	requireCertificate(auth.AllRoles)
	return rules.String()
}
