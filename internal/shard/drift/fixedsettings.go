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
	maps.DeleteFunc(d.properties, func(key propertyKey, _ property) bool {
		return !slices.Contains(catalog.FixedSettingNames, strings.TrimPrefix(key.Aspect, "setting "))
	})
	d.sum = sha256.Sum256(fmt.Appendf(nil, "%#v", d.properties)) // fmt sorts the keys.
	return Shard{shard, d.Description}, nil
}
