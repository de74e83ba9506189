package schemacopy

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/shard/introspect"
)

const codeInsufficientPrivilege, codeUndefinedObject = "42501", "42704"

// listSettingNames has the settings in which SET takes a string as one element of a list.
var listSettingNames = []string{"search_path", "temp_tablespaces", "local_preload_libraries", "session_preload_libraries"}

// copySettings gives the server of conn, in the open transaction, the stored settings of source. The database then gets each
// default that still differs, such as one of postgresql.conf. What the administrator may not set is left to drift.CompareShards.
func copySettings(ctx context.Context, conn *pgx.Conn, source *introspect.Settings) error {
	names := slices.Sorted(maps.Keys(source.Defaults))
	target, err := introspect.ReadSettings(ctx, conn, names...)
	if err != nil {
		return err
	}
	missing := slices.DeleteFunc(slices.Clone(source.Stored), func(setting introspect.StoredSetting) bool {
		return setting.Role == conn.Config().User || slices.Contains(target.Stored, setting)
	})
	if len(missing) > 0 {
		if err := storeSettings(ctx, conn, missing); err != nil {
			return err
		}
		if target, err = introspect.ReadSettings(ctx, conn, names...); err != nil {
			return err
		}
	}
	var defaults []introspect.StoredSetting
	for _, name := range names {
		if value, isSet := target.Defaults[name]; !isSet || value != source.Defaults[name] {
			defaults = append(defaults, introspect.StoredSetting{IsInDatabase: true, Name: name, Value: source.Defaults[name]})
		}
	}
	return storeSettings(ctx, conn, defaults)
}

// storeSettings skips a setting if its role does not exist or a privilege is missing.
func storeSettings(ctx context.Context, conn *pgx.Conn, settings []introspect.StoredSetting) error {
	for _, setting := range settings {
		statements := formatSetting(conn.Config().Database, setting)
		err := executeInSavepoint(ctx, conn, statements)
		if postgres.GetSQLState(err) == codeInsufficientPrivilege && setting.Role != "" { // Any role may change its own settings.
			err = executeInSavepoint(ctx, conn,
				"SET LOCAL ROLE "+sqltext.QuoteIdentifier(setting.Role)+";"+statements+"; SET LOCAL role TO DEFAULT")
		}
		if code := postgres.GetSQLState(err); err != nil && code != codeInsufficientPrivilege && code != codeUndefinedObject {
			return fmt.Errorf("copy the source's setting %s; install its locale or data on this host, or change it on the source: %w",
				setting.Name, err)
		}
	}
	return nil
}

func formatSetting(database string, setting introspect.StoredSetting) string {
	prefix, name := "ALTER ROLE ALL", sqltext.QuoteIdentifier(setting.Name)
	if setting.Role != "" {
		prefix = "ALTER ROLE " + sqltext.QuoteIdentifier(setting.Role)
	}
	if setting.IsInDatabase { // For ALL, this is ALTER DATABASE.
		prefix += " IN DATABASE " + sqltext.QuoteIdentifier(database)
	}
	if !slices.Contains(listSettingNames, setting.Name) {
		return fmt.Sprintf("%s SET %s = %s", prefix, name, sqltext.QuoteLiteral(setting.Value))
	}
	return fmt.Sprintf("SELECT pg_catalog.set_config(%s, %s, true); %s SET %s FROM CURRENT; SET LOCAL %[4]s TO DEFAULT",
		sqltext.QuoteLiteral(setting.Name), sqltext.QuoteLiteral(setting.Value), prefix, name)
}

func executeInSavepoint(ctx context.Context, conn *pgx.Conn, statements string) error {
	err := conn.PgConn().Exec(ctx, "SAVEPOINT setting;"+statements+"; RELEASE setting").Close()
	if err == nil {
		return nil
	}
	if err := conn.PgConn().Exec(ctx, "ROLLBACK TO setting; RELEASE setting").Close(); err != nil {
		return err
	}
	return err
}
