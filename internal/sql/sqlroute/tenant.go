package sqlroute

import "github.com/pgrekey/pgrekey/internal/model/keyspace"

// unknownTenant is shared by the statements that have no single value for the first column of a key.
const unknownTenant = 1

// computeTenant returns the Route.Tenant of a first key column's value. keyHash is its computeKeyHash.
func (d datum) computeTenant(function *keyspace.Function, keyHash uint64) uint64 {
	if function != nil { // Its result is a bucket, which many tenants share.
		keyHash = d.computeHash()
	}
	return max(keyHash, unknownTenant+1)
}

// recordTenant takes the tenants of one table reference under Map.Current and Move.Target. The first reference with a value wins.
func (r *Route) recordTenant(currentTenant, targetTenant uint64) {
	switch {
	case targetTenant != unknownTenant && !r.hasTargetTenant:
		r.Tenant, r.hasTargetTenant = targetTenant, true
	case r.Tenant == unknownTenant:
		r.Tenant = currentTenant
	}
}
