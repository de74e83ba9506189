package drift

import (
	"context"
	"crypto/sha256"
	"fmt"

	"github.com/jackc/pgx/v5"
)

// DescribeCollations returns a description of shard that has only its locale, and the order of a sample in the collations of its columns.
func DescribeCollations(ctx context.Context, conn *pgx.Conn, shard string) (Shard, error) {
	d := &describer{conn: conn, Description: &Description{properties: map[propertyKey]property{}}}
	if err := d.addCollations(ctx); err != nil {
		return Shard{}, fmt.Errorf("describe the collations: %w", err)
	}
	d.sum = sha256.Sum256(fmt.Appendf(nil, "%#v", d.properties)) // fmt sorts the keys.
	return Shard{shard, d.Description}, nil
}
