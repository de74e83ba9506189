package visibility

import (
	"slices"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// PairTagsSQL returns the fields of PairTags for each element of its parameter, a FormatShardSet of one peer.
const PairTagsSQL = `SELECT split_part(pgrekey.format_commit_report(peers::int4multirange), ' ', 1)::bigint, recent.tags, recent.ids
	FROM unnest($1::text[]) WITH ORDINALITY AS listed (peers, position), LATERAL (
		SELECT array_agg(tag ORDER BY transaction_id) AS tags, array_agg(xid(transaction_id)::text::bigint ORDER BY transaction_id) AS ids
		FROM pgrekey.commit_tag WHERE peer <@ peers::int4multirange) AS recent
	ORDER BY position`

// CancelResidueSQL stores $2, the XOR of the checksums of a pair, as a tag for the peer in the shard set $1. It does so only once.
const CancelResidueSQL = `WITH recorded AS (INSERT INTO pgrekey.cancelled_residue VALUES ($2) ON CONFLICT DO NOTHING RETURNING residue)
	INSERT INTO pgrekey.commit_tag SELECT pg_current_xact_id(), lower($1::text::int4multirange), residue, 0 FROM recorded ON CONFLICT DO NOTHING`

// PairTags has the tags that one shard stores for one peer.
type PairTags struct {
	// Checksum is the XOR of all those tags. It equals the peer's if each of their transactions has committed on both or on neither.
	Checksum int64
	// RecentTags are not summarized yet. They are in the order of TransactionIDs, the oldest first.
	RecentTags     []int64
	TransactionIDs []uint32
}

// ListSurplusIDs returns the last transactions without which t equals the tags of the peer, or nil if the recent tags do not explain the difference.
func (t *PairTags) ListSurplusIDs(peerChecksum int64) []uint32 {
	checksum := t.Checksum
	for index, tag := range slices.Backward(t.RecentTags) {
		if checksum ^= tag; checksum == peerChecksum {
			return t.TransactionIDs[index:]
		}
	}
	return nil
}

// FormatPeerSets returns the parameter of PairTagsSQL.
func FormatPeerSets(shardMap *shardmap.Map, peers []string) (sets []string) {
	for _, peer := range peers {
		sets = append(sets, FormatShardSet(shardMap, []string{peer}))
	}
	return sets
}
