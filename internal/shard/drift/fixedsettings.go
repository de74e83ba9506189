package drift

import (
	"context"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/auth"
	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

// DescribeFixedSettings returns a description of shard that has only the defaults of catalog.FixedSettingNames for loginRoles.
func DescribeFixedSettings(ctx context.Context, conn *pgx.Conn, shard string, loginRoles []auth.Role) (Shard, error) {
	d := &describer{conn: conn, roleObjects: map[string]string{}, Description: &Description{
		properties: map[propertyKey]property{}, isUsedRole: map[string]bool{},
	}}
	for _, role := range loginRoles {
		d.roleObjects[role.Name], d.isUsedRole[role.Name] = "role "+role.Name, true
	}
	if err := d.addSettings(ctx); err != nil {
		return Shard{}, fmt.Errorf("describe the settings: %w", err)
	}
	if err := d.addHiddenDefaults(ctx, loginRoles); err != nil {
		return Shard{}, fmt.Errorf("read the settings of a login role: %w", err)
	}
	maps.DeleteFunc(d.properties, func(key propertyKey, _ property) bool {
		return !slices.Contains(catalog.FixedSettingNames, strings.TrimPrefix(key.Aspect, "setting "))
	})
	d.sum = sha256.Sum256(fmt.Appendf(nil, "%#v", d.properties)) // fmt sorts the keys.
	return Shard{shard, d.Description}, nil
}

// addHiddenDefaults reads each fixed setting that the administrator's own value hides in a session of a login role without such a value.
func (d *describer) addHiddenDefaults(ctx context.Context, loginRoles []auth.Role) error {
	for _, name := range d.HiddenSettingNames {
		index := slices.IndexFunc(loginRoles, func(role auth.Role) bool {
			_, hasOwnValue := d.properties[propertyKey{"role " + role.Name, "setting " + name}]
			return !hasOwnValue
		})
		if index < 0 || !slices.Contains(catalog.FixedSettingNames, name) {
			continue
		}
		config := d.conn.Config()
		config.User, config.Password, config.AfterConnect = loginRoles[index].Name, loginRoles[index].Password, nil
		config.RuntimeParams = map[string]string{"application_name": "pgrekey", "client_encoding": "UTF8", postgres.DenialSetting: ""}
		conn, err := pgx.ConnectConfig(ctx, config)
		if err != nil {
			return err
		}
		var value string
		err = conn.QueryRow(ctx, "SELECT pg_catalog.current_setting($1)", name).Scan(&value)
		if _ = conn.Close(ctx); err != nil {
			return err
		}
		d.properties[propertyKey{"the database", "setting " + name}] = property{Value: value, Rule: chooseSettingRule(name)}
	}
	return nil
}
