package preflight

import (
	"context"
	"fmt"
	"regexp"
	"strings"

	"github.com/pgrekey/pgrekey/internal/base/refusal"
	"github.com/pgrekey/pgrekey/internal/base/sqltext"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

// unreadableTypePattern matches the types of which PostgreSQL can store a value that their input function refuses.
var unreadableTypePattern = regexp.MustCompile(`^(pg_catalog\.)?(xml|jsonpath|time(\(\d\))? with time zone)(\[\])?$`)

// checkStoredValues refuses such a value, which no statement can store on another shard. During a move, a trigger refuses it.
func (s *source) checkStoredValues(ctx context.Context) error {
	for tableIndex := range s.tables {
		table := &s.tables[tableIndex]
		for _, column := range table.ListStoredColumns() {
			if table.IsPartitioned || !unreadableTypePattern.MatchString(column.GetBaseTypeName()) {
				continue
			}
			parsedCount := fmt.Sprintf("num_nonnulls(%s::%s::text::%[2]s)", sqltext.QuoteIdentifier(column.Name), column.GetBaseTypeName())
			_, _, err := s.reader.SumRows(ctx, table.FormatName(), parsedCount)
			if code := postgres.GetSQLState(err); strings.HasPrefix(code, "22") || code == "42601" { // A data exception or a syntax error.
				s.unsupported = append(s.unsupported, refusal.Problem{
					Reason: fmt.Sprintf("column %q of table %s has a value that is not valid input for its type (%v)", column.Name, table.FormatName(), err),
					Remedy: "correct the row",
				})
			} else if err != nil {
				return fmt.Errorf("parse column %q of table %s: %w", column.Name, table.FormatName(), err)
			}
		}
	}
	return nil
}
