package drift

import (
	"context"
	"crypto/sha256"
	_ "embed" // Required by go:embed.
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/auth"
	"github.com/pgrekey/pgrekey/internal/base/sqltext"
	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/shard/directclient"
	"github.com/pgrekey/pgrekey/internal/shard/introspect"
	"github.com/pgrekey/pgrekey/internal/shard/shardconn"
)

var (
	//go:embed properties.sql
	propertiesQuery string
	//go:embed collation.sql
	collationQuery string
)

// collationSample has texts whose order differs between locales, and between versions of a locale's library.
var collationSample = []string{
	"11", "1-1", "2", "_b", "a b", "aa", "ab", "A", "B", "ch", "d", "z", "ä", "å", "é", "f", "ß", "st", "я", "中", "😀",
}

// BytewiseCollation is the result of GetCollation for a database that orders text and converts its case like a managed one.
const BytewiseCollation = "C"

// Options must be the same for all descriptions that are compared.
type Options struct {
	// Administrators has pgrekey's own roles on any shard. Their attributes and privileges are omitted.
	Administrators []string
	// LoginRoles is shardmap.Map.Roles.
	LoginRoles []auth.Role
	// SettingNames has the custom settings that clients are known to read.
	SettingNames []string
}

// NewOptions returns the options for the shards of state, and for attachedTargets, which may be nil.
func NewOptions(credentials *auth.Credentials, state *shardmap.State, attachedTargets *shardmap.ServerSet) Options {
	names := []string{credentials.AdministratorUser, postgres.RestrictedRole}
	for _, shard := range state.Map.ListShards() {
		if group := state.Groups[shard]; group != nil && group.Attachment != nil {
			names = append(names, group.Attachment.Login.Name)
		}
	}
	if attachedTargets != nil {
		for _, attachment := range attachedTargets.Attachments {
			names = append(names, attachment.Login.Name)
		}
	}
	return Options{Administrators: slices.Compact(slices.Sorted(slices.Values(names))), LoginRoles: state.Map.Roles}
}

// propertyKey names one aspect of one object, such as "owner" of "table public.invoices".
type propertyKey struct{ Object, Aspect string }

func (k propertyKey) String() string { return k.Aspect + " of " + k.Object }

// aspectDefinition is the aspect that every object has.
const aspectDefinition = "definition"

// property is absent if its Rule is empty.
type property struct {
	Value string
	Rule  rule
	// Role is not empty if the property affects only that role.
	Role string
}

// Description has all that determines how a shard treats a statement, except its rows and
// its deparsed SQL, which a dump does not preserve. Digests cover the latter. It is immutable.
type Description struct {
	// HiddenSettingNames is introspect.Settings.HiddenNames.
	HiddenSettingNames []string

	majorVersion int
	isManaged    bool
	hasViewRows  bool
	properties   map[propertyKey]property
	// isUsedRole is true for the roles that can log in to a router, or have a privilege on an application's object.
	isUsedRole map[string]bool
	// sum is a hash of the other fields.
	sum [sha256.Size]byte
}

// GetCollation returns the default collation of the database.
func (d *Description) GetCollation() string {
	return d.properties[propertyKey{"the database", "collation"}].Value
}

// describer builds one Description.
type describer struct {
	*Description
	conn     *pgx.Conn
	options  Options
	standbys shardconn.Standbys
	// roleObjects has the propertyKey.Object of each described role by its name.
	roleObjects map[string]string
}

// ReadDescription returns the description that the administrator's conn sees. It opens further sessions on the same server.
func ReadDescription(ctx context.Context, conn *pgx.Conn, options Options) (*Description, error) {
	return describeWithStandbys(ctx, conn, options, shardconn.Standbys{})
}

func describeWithStandbys(ctx context.Context, conn *pgx.Conn, options Options, standbys shardconn.Standbys) (*Description, error) {
	d := &describer{conn: conn, options: options, standbys: standbys, roleObjects: map[string]string{}, Description: &Description{
		majorVersion: postgres.GetMajorVersion(conn.PgConn()), isManaged: isManagedServer(conn),
		properties: map[propertyKey]property{}, isUsedRole: map[string]bool{},
	}}
	catalogCtx, cancel := context.WithTimeout(ctx, describeTimeout)
	defer cancel()
	for _, add := range []func(context.Context) error{
		d.addCatalogs, d.addImplicitOperators, d.addSettings, d.addPasswords, d.addLogins, d.addCollations,
	} {
		if err := add(catalogCtx); err != nil {
			return nil, fmt.Errorf("describe the roles, settings and objects: %w", err)
		}
	}
	if err := d.addViewRows(ctx); err != nil { // Each of its chunks has a timeout.
		return nil, err
	}
	d.sum = sha256.Sum256(fmt.Appendf(nil, "%#v", *d.Description)) // fmt sorts the keys.
	return d.Description, nil
}

func isManagedServer(conn *pgx.Conn) bool {
	return postgres.BuildRestrictedConfig(conn.Config()).User == postgres.RestrictedRole
}

func (d *describer) addCatalogs(ctx context.Context) error {
	var loginNames []string
	for _, role := range d.options.LoginRoles {
		loginNames = append(loginNames, role.Name)
	}
	isRevoked, err := directclient.FormatRevokedCondition(ctx, d.conn, "role.oid")
	if err != nil {
		return err
	}
	replacer := strings.NewReplacer(":has_revoked_connect", isRevoked, ":administrators", sqltext.FormatTextArray(d.options.Administrators),
		":login_roles", sqltext.FormatTextArray(loginNames))
	return d.addQuery(ctx, replacer.Replace(propertiesQuery))
}

// addQuery takes a query with the columns of propertiesQuery.
func (d *describer) addQuery(ctx context.Context, query string) error {
	rows, err := introspect.QueryCatalog(ctx, d.conn, query, pgx.RowToStructByPos[struct {
		propertyKey
		property
	}])
	for _, row := range rows {
		if row.Rule == ruleUsedRole {
			d.isUsedRole[row.Role] = true
			continue
		}
		d.properties[row.propertyKey] = row.property
		if row.Role != "" && row.Aspect == aspectDefinition {
			d.roleObjects[row.Role] = row.Object
		}
	}
	return err
}

func (d *describer) addSettings(ctx context.Context) error {
	settings, err := introspect.ReadSettings(ctx, d.conn, d.options.SettingNames...)
	if err != nil {
		return err
	}
	d.HiddenSettingNames = settings.HiddenNames
	delete(settings.Defaults, introspect.CompressionSettingName)
	for name, value := range settings.Defaults {
		d.properties[propertyKey{"the database", "setting " + name}] = property{Value: value, Rule: chooseSettingRule(name)}
	}
	for _, setting := range settings.Stored {
		if object, isDescribed := d.roleObjects[setting.Role]; isDescribed {
			d.properties[propertyKey{object, "setting " + setting.Name}] = property{setting.Value, chooseSettingRule(setting.Name), setting.Role}
		}
	}
	return nil
}

func chooseSettingRule(name string) rule {
	if introspect.IsTuningSetting(name) {
		return ruleAnySource
	}
	return ruleAlways
}

func (d *describer) addPasswords(ctx context.Context) error {
	if !d.isManaged {
		return nil
	}
	roleNames := slices.Sorted(maps.Keys(d.roleObjects))
	return d.addQuery(ctx, `SELECT 'role ' || quote_ident(rolname), 'password verifier', md5(rolpassword), 'password', rolname
		FROM pg_authid WHERE rolpassword IS NOT NULL AND rolname = ANY (`+sqltext.FormatTextArray(roleNames)+")")
}

// addLogins tries the passwords with which routers log in, because the verifiers of an attached shard cannot be read.
func (d *describer) addLogins(ctx context.Context) error {
	const invalidAuthorizationClass = "28"
	for _, role := range d.options.LoginRoles {
		connConfig := d.conn.Config()
		connConfig.User, connConfig.Password, connConfig.AfterConnect = role.Name, role.Password, nil
		outcome := "accepted"
		conn, err := pgx.ConnectConfig(ctx, connConfig)
		switch sqlState := postgres.GetSQLState(err); {
		case err == nil:
			_ = conn.Close(ctx) // The login was the check.
		case sqlState == "":
			return err
		case strings.HasPrefix(sqlState, invalidAuthorizationClass):
			outcome = "rejected"
		}
		d.properties[propertyKey{"role " + role.Name, "login with the listed password"}] = property{Value: outcome, Rule: ruleAlways}
	}
	return nil
}

// addCollations adds the locale of the database, and the order of collationSample under each predefined collation in use.
func (d *describer) addCollations(ctx context.Context) error {
	names, err := introspect.QueryCatalog(ctx, d.conn,
		`SELECT oid::regcollation::text FROM pg_collation WHERE collnamespace = 'pg_catalog'::regnamespace
		AND (collname = 'default' OR oid IN (SELECT attcollation FROM pg_attribute JOIN application_relation ON oid = attrelid))`,
		pgx.RowTo[string])
	if err != nil {
		return err
	}
	queries := []string{collationQuery}
	for _, name := range names {
		queries = append(queries, fmt.Sprintf(`SELECT %s, 'order', string_agg(sample, ' < ' ORDER BY sample COLLATE %s, sample COLLATE "C"),
			'always', '' FROM unnest(%s) AS sample`, sqltext.QuoteLiteral("collation "+name), name,
			sqltext.FormatTextArray(collationSample)))
	}
	return d.addQuery(ctx, strings.Join(queries, "\nUNION ALL "))
}

// addViewRows adds a checksum of each catalog.MaterializedView. In a transaction it adds none, because it needs another session.
func (d *describer) addViewRows(ctx context.Context) error {
	views, err := introspect.ReadMaterializedViews(ctx, d.conn)
	d.hasViewRows = d.conn.PgConn().TxStatus() == 'I'
	if err != nil || len(views) == 0 || !d.hasViewRows {
		return err
	}
	if err := d.grantViews(ctx, views); err != nil {
		return err
	}
	reader, err := shardconn.OpenReader(ctx, d.conn, d.standbys)
	if err != nil {
		return err
	}
	defer reader.Close(ctx)
	for _, view := range views {
		content := "not populated"
		if view.IsPopulated {
			rowCount, checksum, err := reader.SumRows(ctx, view.Name, "hashtextextended(ROW(scanned.*)::text, 0)")
			if err != nil {
				return fmt.Errorf("read materialized view %s: %w", view.Name, err)
			}
			content = fmt.Sprintf("%d rows, checksum %d", rowCount, checksum)
		}
		d.properties[propertyKey{"materialized view " + view.Name, "content"}] = property{Value: content, Rule: ruleViewRows}
	}
	return nil
}

// grantViews lets postgres.RestrictedRole read views. It writes nothing if that role can.
func (d *describer) grantViews(ctx context.Context, views []catalog.MaterializedView) error {
	if !d.isManaged {
		return nil
	}
	var block strings.Builder
	for _, view := range views {
		fmt.Fprintf(&block, "IF NOT has_table_privilege('%s', %s, 'SELECT') THEN GRANT SELECT ON %s TO %[1]s; END IF;",
			postgres.RestrictedRole, sqltext.QuoteLiteral(view.Name), view.Name)
	}
	_, err := d.conn.Exec(ctx, "DO "+sqltext.QuoteLiteral("BEGIN "+block.String()+" END"))
	return err
}
