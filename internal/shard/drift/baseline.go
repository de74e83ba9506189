package drift

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"slices"

	"github.com/jackc/pgx/v5"
)

// A difference does not say which shard has changed, and only a change of a new shard may delay a rollback.
// So each new shard records its baseline: the properties with which it last agreed with the old layout.

// baselineScope names the baseline's row of pgrekey.recorded_schema.
const baselineScope = "baseline"

// computeDigest returns "" for an absent property.
func (p property) computeDigest() string {
	if p.Rule == "" {
		return ""
	}
	sum := sha256.Sum256([]byte(p.Value))
	return hex.EncodeToString(sum[:8])
}

// RecordBaseline makes description the baseline of the shard of conn.
func RecordBaseline(ctx context.Context, conn *pgx.Conn, description *Description) error {
	sum := hex.EncodeToString(description.sum[:])
	var isRecorded bool
	err := conn.QueryRow(ctx, "SELECT EXISTS (SELECT FROM pgrekey.recorded_schema WHERE scope = $1 AND digests ->> '' = $2)",
		baselineScope, sum).Scan(&isRecorded)
	if err != nil || isRecorded {
		return err
	}
	digests := Digests{"": sum}
	for key, present := range description.properties {
		digests[key.String()] = present.computeDigest()
	}
	_, err = conn.Exec(ctx, "INSERT INTO pgrekey.recorded_schema VALUES ($1, $2) ON CONFLICT (scope) DO UPDATE SET digests = $2",
		baselineScope, digests)
	return err
}

// FilterChanges returns those of differences in which shard has left its baseline. Without a baseline it returns none.
func FilterChanges(ctx context.Context, conn *pgx.Conn, shard string, differences []Difference) ([]Difference, error) {
	baseline, err := readRecord(ctx, conn, baselineScope)
	if err != nil || baseline == nil {
		return nil, err
	}
	return slices.DeleteFunc(slices.Clone(differences), func(difference Difference) bool {
		return !slices.Contains(difference.shards, shard) || baseline[difference.key.String()] == difference.actual.computeDigest()
	}), nil
}
