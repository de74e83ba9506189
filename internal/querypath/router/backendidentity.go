package router

import "github.com/pgrekey/pgrekey/internal/pg/pgwire"

var errSecondBackendIdentity = pgwire.NewError(codeNotSupported,
	"txid_current, pg_current_xact_id or pg_backend_pid would run on a second backend, and return two values in one transaction").
	AddHint("Call it once, or after the transaction's first write and on one shard.")

// backendIdentity keeps a transaction's statements with Effects.ReadsBackendIdentity on one backend. It pins
// no connection for them, because that can turn a plain commit into a two-phase one. See journal/decisions/single-server-differences.md.
type backendIdentity struct {
	wasRead bool
	// owner is the participant that has returned the identity, and stays pinned. It is nil if that participant was not pinned.
	owner *participant
}

func readsBackendIdentity(e *execution) bool {
	return e.portal.statement.plan.GetEffects().ReadsBackendIdentity()
}

// checkTarget precedes an attempt, and refuses one whose only target is a second backend.
func (b *backendIdentity) checkTarget(e *execution) error {
	if b.wasRead && len(e.route.Targets) == 1 && readsBackendIdentity(e) && (b.owner == nil || b.owner.shard != e.route.Targets[0].Shard) {
		return errSecondBackendIdentity
	}
	return nil
}

// checkSources follows an attempt on several shards, and refuses one that has rows of a second backend.
func (b *backendIdentity) checkSources(e *execution) error {
	if sources := listIdentitySources(e); len(sources) > 1 || len(sources) == 1 && b.wasRead && sources[0] != b.owner {
		return errSecondBackendIdentity
	}
	return nil
}

// recordSource follows a successful attempt, once the transaction has decided whether to pin p.
func (b *backendIdentity) recordSource(e *execution, p *participant) {
	if !isIdentitySource(e, p) {
		return
	}
	b.wasRead = true
	if p.isPinned() {
		b.owner = p
	}
}

func isIdentitySource(e *execution, p *participant) bool {
	return readsBackendIdentity(e) && (len(e.participants) == 1 || p.hasMatchedRows())
}

func listIdentitySources(e *execution) (sources []*participant) {
	for _, p := range e.participants {
		if isIdentitySource(e, p) {
			sources = append(sources, p)
		}
	}
	return sources
}
