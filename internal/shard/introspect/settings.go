package introspect

import (
	"context"
	_ "embed" // Required by go:embed.
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

//go:embed settings.sql
var settingsQuery string

// semanticSettingNames has the built-in settings that can change the result of a statement.
// The server's values of all others describe its machine, and may differ between shards.
var semanticSettingNames = strings.Fields(`array_nulls backslash_quote bytea_output check_function_bodies client_min_messages
	datestyle default_table_access_method default_text_search_config default_transaction_deferrable default_transaction_isolation
	default_transaction_read_only escape_string_warning exit_on_error extra_float_digits gin_fuzzy_search_limit
	idle_in_transaction_session_timeout idle_session_timeout intervalstyle lc_monetary lc_numeric lc_time lock_timeout
	quote_all_identifiers restrict_nonsystem_relation_kind row_security search_path standard_conforming_strings statement_timeout
	timezone timezone_abbreviations transaction_timeout transform_null_equals xmlbinary xmloption`)

// CompressionSettingName decides which values fit into an index, so a new shard gets the source's value.
// Shards may still differ in it, because an applier tries each method.
const CompressionSettingName = "default_toast_compression"

// Settings has what a new session of a database starts with. All names are in lower case.
type Settings struct {
	// Stored has the settings of ALTER ROLE and ALTER DATABASE. Of two with the same Role and Name, the later one applies.
	Stored []StoredSetting
	// Defaults has the values for a role without settings: those in Stored, and the server's compression, semantic and custom ones.
	Defaults map[string]string
	// HiddenNames is empty if the configuration files are readable. Otherwise it has the evidence that Defaults is incomplete:
	// the server's custom settings that were found by their names, and the settings that the administrator's own role overrides.
	HiddenNames []string
}

// StoredSetting is one element of pg_db_role_setting.
type StoredSetting struct {
	// Role is empty for ALTER ROLE ALL and ALTER DATABASE.
	Role         string `json:"role"`
	IsInDatabase bool   `json:"is_in_database"`
	Name         string `json:"name"`
	Value        string `json:"value"`
}

// storedSettings is the result of settingsQuery.
type storedSettings struct {
	Stored []StoredSetting `json:"stored"`
	// CustomNames has the qualified names that libraries define or that the schema's code reads.
	CustomNames []string `json:"custom_names"`
	// ServerNames has those of CustomNames that configure the server and not a session.
	ServerNames  []string          `json:"server_names"`
	BootValues   map[string]string `json:"boot_values"`
	CanReadFiles bool              `json:"can_read_files"`
	// fileValues is empty unless CanReadFiles.
	fileValues map[string]string
}

// ReadSettings returns the settings of the database of conn, including the changes of its open transaction.
// customNames has the custom settings that clients are known to read.
func ReadSettings(ctx context.Context, conn *pgx.Conn, customNames ...string) (*Settings, error) {
	rows, err := QueryCatalog(ctx, conn, settingsQuery, pgx.RowTo[storedSettings])
	if err != nil {
		return nil, fmt.Errorf("read the stored settings: %w", err)
	}
	stored := &rows[0]
	stored.Stored = slices.DeleteFunc(stored.Stored, func(setting StoredSetting) bool { return setting.Value == postgres.DenialValue })
	stored.CustomNames = append(stored.CustomNames, customNames...)
	for _, setting := range stored.Stored {
		stored.CustomNames = append(stored.CustomNames, setting.Name)
	}
	if stored.CanReadFiles {
		stored.fileValues, err = queryValues(ctx, conn,
			"SELECT lower(name), setting FROM pg_show_all_file_settings() WHERE name IS NOT NULL AND error IS NULL ORDER BY seqno")
		if err != nil {
			return nil, fmt.Errorf("read the configuration files: %w", err)
		}
	}
	sessionValues, err := stored.readSessionValues(ctx, conn.Config())
	if err != nil {
		return nil, fmt.Errorf("read the settings of a new session: %w", err)
	}
	return stored.resolveSettings(conn.Config().User, sessionValues), nil
}

// queryValues returns the second column of query by its first.
func queryValues(ctx context.Context, conn *pgx.Conn, query string, arguments ...any) (map[string]string, error) {
	rows, _ := conn.Query(ctx, query, arguments...)
	values := map[string]string{}
	var name, value string
	_, err := pgx.ForEachRow(rows, []any{&name, &value}, func() error {
		values[name] = value
		return nil
	})
	return values, err
}

// listNames returns the settings whose values in the server's configuration belong to Settings.Defaults.
func (s *storedSettings) listNames() []string {
	customNames := slices.DeleteFunc(slices.AppendSeq(slices.Clone(s.CustomNames), maps.Keys(s.fileValues)), func(name string) bool {
		return !IsCustomSetting(name) || strings.HasPrefix(name, "pgrekey.") || slices.Contains(s.ServerNames, name)
	})
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(customNames, semanticSettingNames, []string{CompressionSettingName}))))
}

// IsCustomSetting reports whether an application or an extension defines the setting called name. Its value can be a secret.
func IsCustomSetting(name string) bool { return strings.Contains(name, ".") }

// getRoleValues returns the stored settings of role by name.
func (s *storedSettings) getRoleValues(role string) map[string]string {
	values := map[string]string{}
	for _, setting := range s.Stored {
		if setting.Role == role {
			values[setting.Name] = setting.Value
		}
	}
	return values
}

// readSessionValues returns the values of listNames in a new session without pgrekey's startup parameters.
// It omits a custom setting that has its library's default, as if the library were not loaded.
func (s *storedSettings) readSessionValues(ctx context.Context, config *pgx.ConnConfig) (map[string]string, error) {
	config.RuntimeParams, config.AfterConnect = map[string]string{"application_name": "pgrekey", "client_encoding": "UTF8"}, nil
	conn, err := pgx.ConnectConfig(ctx, config)
	if err != nil {
		return nil, err
	}
	defer conn.Close(ctx)
	// A stored DateStyle can be partial, and then keeps the other part of the server's.
	if value, isStored := s.getRoleValues("")["datestyle"]; isStored {
		if _, err := conn.Exec(ctx, "SELECT pg_catalog.set_config('datestyle', $1, false)", value); err != nil {
			return nil, err
		}
	}
	// The query qualifies each name and operator, because search_path is not the administrator's.
	return queryValues(ctx, conn, `SELECT name, pg_catalog.current_setting(name, true)
		FROM (SELECT pg_catalog.unnest($1::pg_catalog.text[])
			EXCEPT SELECT pg_catalog.lower(name) FROM pg_catalog.pg_settings
			WHERE name OPERATOR(pg_catalog.~) '[.]' AND source OPERATOR(pg_catalog.=) 'default') AS setting (name)
		WHERE pg_catalog.current_setting(name, true) IS NOT NULL`, s.listNames())
}

// resolveSettings combines s with the sessionValues of the role called administrator.
func (s *storedSettings) resolveSettings(administrator string, sessionValues map[string]string) *Settings {
	// A server before version 17 has no transaction_timeout.
	settings := &Settings{Stored: s.Stored, Defaults: map[string]string{"transaction_timeout": "0"}}
	storedValues, ownValues := s.getRoleValues(""), s.getRoleValues(administrator)
	maps.Copy(settings.Defaults, storedValues)
	serverValues := maps.Clone(s.BootValues)
	maps.Copy(serverValues, s.fileValues)
	for _, name := range slices.Sorted(maps.Keys(sessionValues)) {
		_, isStored := storedValues[name]
		_, isOverridden := ownValues[name]
		if !isStored && !s.CanReadFiles && (isOverridden || IsCustomSetting(name)) {
			settings.HiddenNames = append(settings.HiddenNames, name)
		}
		switch serverValue, hasServerValue := serverValues[name]; {
		case isStored && name != "datestyle":
		case isStored, !isOverridden:
			settings.Defaults[name] = sessionValues[name]
		case hasServerValue:
			settings.Defaults[name] = serverValue
		}
	}
	return settings
}

// IsTuningSetting reports whether the setting called name affects only performance or logging.
func IsTuningSetting(name string) bool {
	return !IsCustomSetting(name) && !slices.Contains(semanticSettingNames, name) && name != "role"
}
