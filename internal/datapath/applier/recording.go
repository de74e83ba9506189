package applier

import (
	"context"

	"github.com/pgrekey/pgrekey/internal/datapath/digest"
	"github.com/pgrekey/pgrekey/internal/model/change"
)

// recordingQuery selects the ID of the verification that needs to know the changed rows, or 0.
const recordingQuery = "SELECT coalesce(max(id), 0) FROM pgrekey.verification WHERE is_recording"

// recordChanges stores the identities of changes for the verification that is recording, if there is one.
func (t *applyTransaction) recordChanges(ctx context.Context, changes []*change.NetChange) error {
	if t.verificationID == 0 || t.Schema.Tables[changes[0].TableIndex].IsKeyless() {
		return nil
	}
	parts := digest.NewInitialPartitioner()
	for _, net := range changes {
		parts.AddDigest(digest.Digest{Kind: digest.KindChange, Identity: t.Schema.Tables[net.TableIndex].AppendIdentity(nil, net.Values)})
	}
	_, err := t.session.conn.Exec(ctx, digest.InsertStatement, parts.ListInsertArguments(t.verificationID)...)
	return err
}
