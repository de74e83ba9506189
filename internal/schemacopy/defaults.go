package schemacopy

import (
	"context"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/postgres"
)

// pg_dump has the settings of the database and of roles, but not those of postgresql.conf.
// Where such a default can change an answer or a stored value, the new database gets the source's.

var semanticSettingNames = []string{
	"TimeZone", "timezone_abbreviations", "DateStyle", "IntervalStyle", "lc_monetary", "lc_numeric", "lc_time", "default_text_search_config",
	"search_path", "default_transaction_isolation", "bytea_output", "extra_float_digits", "xmlbinary", "xmloption",
}

// readDefaults returns the semantic settings of a new session in the database of config, except those that only its role has.
func readDefaults(ctx context.Context, config *pgx.ConnConfig) (map[string]string, error) {
	config = config.Copy()
	for _, name := range semanticSettingNames {
		delete(config.RuntimeParams, name)
	}
	conn, err := pgx.ConnectConfig(ctx, config)
	if err != nil {
		return nil, err
	}
	defer conn.Close(ctx)
	// The query uses no operator and qualifies each name, because search_path is not the administrator's.
	rows, _ := conn.Query(ctx, "SELECT name, setting, source FROM pg_catalog.pg_settings")
	defaults := map[string]string{}
	var name, value, source string
	_, err = pgx.ForEachRow(rows, []any{&name, &value, &source}, func() error {
		if !strings.HasSuffix(source, "user") {
			defaults[name] = value
		}
		return nil
	})
	return defaults, err
}

// copyDefaults gives the database of conn, in the open transaction, each of sourceDefaults that its server does not have.
func copyDefaults(ctx context.Context, conn *pgx.Conn, sourceDefaults map[string]string) error {
	config := conn.Config()
	targetDefaults, err := readDefaults(ctx, config)
	if err != nil {
		return err
	}
	for _, name := range semanticSettingNames {
		value, isKnown := sourceDefaults[name]
		if targetValue, isTargetKnown := targetDefaults[name]; !isKnown || isTargetKnown && targetValue == value {
			continue
		}
		// FROM CURRENT spares the quoting of lists.
		_, err := conn.Exec(ctx, fmt.Sprintf("SELECT pg_catalog.set_config('%s', %s, true); ALTER DATABASE %s SET %[1]s FROM CURRENT; SET LOCAL %[1]s TO DEFAULT",
			name, postgres.QuoteLiteral(value), postgres.QuoteIdentifier(config.Database)))
		if err != nil {
			return fmt.Errorf("copy the source's default %s = %q; install its locale or data on this host, or change it on the source: %w", name, value, err)
		}
	}
	return nil
}
