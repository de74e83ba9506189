package preflight

import (
	"context"
	"slices"
	"strings"

	"github.com/pgrekey/pgrekey/internal/shard/introspect"
)

const isolationSetting = "default_transaction_isolation"

// checkDefaultIsolation warns of each default isolation level above READ COMMITTED, which restricts the statements on several shards.
func (r *report) checkDefaultIsolation(ctx context.Context, s *source) error {
	settings, err := introspect.ReadSettings(ctx, s.adminConn)
	if err != nil {
		return err
	}
	var subjects []string
	addSubject := func(subject, level string) {
		if level = strings.ToUpper(level); level == "REPEATABLE READ" || level == "SERIALIZABLE" {
			subjects = append(subjects, level+" for "+subject)
		}
	}
	addSubject("the database", settings.Defaults[isolationSetting])
	for _, setting := range settings.Stored {
		if setting.Name == isolationSetting && setting.Role != "" {
			addSubject("role "+setting.Role, setting.Value)
		}
	}
	if subjects != nil {
		r.addWarning("%s is %s. A statement without the new key can use several shards after the move. "+
			"It is then refused in a transaction block or as a serializable write, and otherwise fails with SQLSTATE 40001 "+
			"while those shards commit without a pause. Give it the new key, or use READ COMMITTED",
			isolationSetting, strings.Join(slices.Compact(subjects), " and "))
	}
	return nil
}
