package fence

import (
	"context"
	_ "embed"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/model/keyspace"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/model/visibility"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/shard/directclient"
	"github.com/pgrekey/pgrekey/internal/shard/routerproof"
	"github.com/pgrekey/pgrekey/internal/shard/sequence"
	"github.com/pgrekey/pgrekey/internal/shard/twophase"
)

// FormatVersion is the version of everything in the database schema pgrekey.
const FormatVersion = 6

//go:embed schema.sql
var schemaSQL string

//go:embed obsolete.sql
var obsoleteSQL string

//go:embed override.sql
var overrideSQL string

//go:embed dump.sql
var dumpSQL string

//go:embed gather.sql
var gatherSQL string

//go:embed evaluation.sql
var evaluationSQL string

//go:embed rowlock.sql
var rowLockSQL string

//go:embed subscription.sql
var subscriptionSQL string

//go:embed postmaster.sql
var postmasterSQL string

//go:embed lease.sql
var leaseSQL string

// definitions has the scripts that create the schema pgrekey, in order. They also
// upgrade the schema of an earlier release, so every statement must be idempotent.
var definitions = []string{
	obsoleteSQL,
	schemaSQL,
	refusalSQL,
	migrationSQL,
	valueSQL,
	gatherSQL,
	storedTimeSQL,
	evaluationSQL,
	dumpSQL,
	referenceSQL,
	referenceCopySQL,
	newPartitionSQL,
	subscriptionSQL,
	routerproof.SchemaSQL,
	rowMoveSQL,
	rowMoveOwnersSQL,
	generatedKeySQL,
	removedKeySQL,
	rowReturnSQL,
	rowLockSQL,
	parkingOriginSQL,
	followerSQL,
	formerReferrerSQL,
	deferredTriggerSQL,
	timeSQL,
	departureSQL,
	rangeSetSQL,
	twophase.SchemaSQL,
	twophase.NotificationSQL,
	overrideSQL,
	visibility.SchemaSQL,
	postmasterSQL,
	leaseSQL,
	keyspace.FunctionsSQL,
	sequence.SchemaSQL,
	directclient.SchemaSQL,
	directclient.DDLGuardSQL,
	recordedSQLSQL,
	objectDigestSQL,
	typeCodeSQL,
	postgres.ProtectionSQL,
}

func newFormatError(storedVersion int) error {
	return fmt.Errorf("schema pgrekey has format version %d, and this program supports %d; upgrade pgrekey", storedVersion, FormatVersion)
}

// ReadFormatVersion returns the version of the shard's schema pgrekey, or 0 if it has none.
func ReadFormatVersion(ctx context.Context, conn *pgx.Conn) (version int, err error) {
	var exists bool
	if err := conn.QueryRow(ctx, "SELECT to_regclass('pgrekey.shard_state') IS NOT NULL").Scan(&exists); err != nil || !exists {
		return 0, err
	}
	err = conn.QueryRow(ctx, "SELECT format_version FROM pgrekey.shard_state").Scan(&version)
	return version, err
}

// defineSchema runs the definitions in one transaction, unless the shard has them at FormatVersion, and stores the shard's identity.
func (i *installer) defineSchema(ctx context.Context) error {
	err := postgres.RunLiveDDL(ctx, i.conn, func(tx pgx.Tx) error {
		switch version, err := ReadFormatVersion(ctx, i.conn); {
		case err != nil:
			return err
		case version > FormatVersion:
			return newFormatError(version)
		case version < FormatVersion:
			_, err = tx.Exec(ctx, strings.Join(definitions, ";\n")+fmt.Sprintf(`; UPDATE pgrekey.shard_state SET format_version = %d;
				INSERT INTO pgrekey.shard_state (format_version, epoch) SELECT %[1]d, 0 WHERE NOT EXISTS (SELECT FROM pgrekey.shard_state)`,
				FormatVersion))
			if err != nil {
				return err
			}
		}
		_, err := tx.Exec(ctx, "UPDATE pgrekey.shard_identity SET (cluster_id, shard) = ($1, $2) WHERE (cluster_id, shard) <> ($1, $2)",
			i.shardMap.ClusterID, i.shard)
		return err
	})
	if err != nil {
		return err
	}
	return postgres.PrepareRestrictedRole(ctx, i.conn)
}

// UpgradeSchema replaces the functions and triggers that an earlier release installed on shard, and keeps the modes of its ranges.
// The shard then refuses routers with a map before shardMap, which those of that release cannot read. It is idempotent.
func UpgradeSchema(ctx context.Context, conn *pgx.Conn, shardMap *shardmap.Map, shard string) error {
	i := newInstaller(conn, shardMap, shard)
	if _, hasRanges, err := ReadEpoch(ctx, conn); err != nil {
		return err
	} else if !hasRanges {
		i.assertedLayout, i.rangeLayout = nil, nil
	}
	if err := i.defineSchema(ctx); err != nil {
		return err
	}
	raiseEpochs := fmt.Sprintf("%s; UPDATE pgrekey.range_state SET epoch = %d", FormatMinEpoch(shardMap.Epoch), shardMap.Epoch)
	if err := i.executeAtEpoch(ctx, lockWholeShard, raiseEpochs); err != nil {
		return err
	}
	for tableIndex := range shardMap.Tables {
		// The move reports a table that was dropped behind the routers.
		if err := i.replaceTriggers(ctx, &shardMap.Tables[tableIndex]); err != nil && postgres.GetSQLState(err) != codeUndefinedTable {
			return err
		}
	}
	return i.executeAtEpoch(ctx, lockWholeShard, formatFindRange(i.assertedLayout))
}
