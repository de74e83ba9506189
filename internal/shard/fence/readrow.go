package fence

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

// An application's trigger may use only rows with its statement's new key, so a follower row that its query finds is outdated.
// Two triggers enclose it. The first parks such rows as in follower.sql, and the owner answers the same query.
// The second makes the router repeat the statement if the stream has delivered another one in between.
// If the owner has such a row, then the trigger does not run the query or an omitted term rejects the row. That exempts all rows with its values.

// isCommitting is true in the statements that fire deferred triggers, which the router cannot repeat.
const isCommitting = `(current_query() ~* '^([[:space:]]|/[*]([^*]|[*](?!/))*[*]/|-{2}[^[:cntrl:]]*[[:cntrl:]])*` +
	`(COMMIT|PREPARE TRANSACTION|SET CONSTRAINTS|SELECT pgrekey.run_deferred_triggers)') IS TRUE`

// ApplicationTrigger is an enabled row trigger of the application in PL/pgSQL.
type ApplicationTrigger struct {
	Schema, Table string
	// Events has the timing and the events, as in CREATE TRIGGER.
	Events string
	Body   string
	// Condition is the WHEN clause. It is empty despite HasCondition if an earlier trigger or a function's effects could change its value,
	// or if it has an implicit operator that depends on search_path.
	Condition    string
	HasCondition bool
}

// ListApplicationTriggers needs an old shard, because a new one gets the triggers after its backfill.
func ListApplicationTriggers(ctx context.Context, conn *pgx.Conn) ([]ApplicationTrigger, error) {
	rows, _ := conn.Query(ctx, `SELECT nspname, relname, CASE WHEN tgtype & 2 <> 0 THEN 'BEFORE ' ELSE 'AFTER ' END || concat_ws(' OR ',
			CASE WHEN tgtype & 4 <> 0 THEN 'INSERT' END, CASE WHEN tgtype & 8 <> 0 THEN 'DELETE' END,
			CASE WHEN tgtype & 16 <> 0 THEN concat('UPDATE', ' OF ' || (SELECT string_agg(quote_ident(attname), ', ' ORDER BY attname)
				FROM pg_attribute WHERE attrelid = tgrelid AND attnum = ANY (tgattr))) END), prosrc,
			CASE WHEN EXISTS (SELECT FROM pg_trigger AS earlier WHERE earlier.tgrelid = pg_trigger.tgrelid AND earlier.tgname < pg_trigger.tgname
					AND earlier.tgtype & pg_trigger.tgtype & 3 = 3 AND earlier.tgtype & pg_trigger.tgtype > 3 AND earlier.tgname !~ '^[!~]?pgrekey_')
				OR EXISTS (SELECT FROM regexp_matches(tgqual::text, 'funcid ([0-9]+)', 'g') AS ids JOIN pg_proc AS called ON called.oid = ids[1]::oid
					WHERE called.provolatile = 'v'
						OR called.pronamespace <> 'pg_catalog'::regnamespace AND tgqual::text ~ 'DISTINCTEXPR|NULLIFEXPR|CASETESTEXPR'
							AND called.oid IN (SELECT oprcode FROM pg_operator WHERE oprname = '=')) THEN ''
			ELSE concat(substring(pg_get_triggerdef(pg_trigger.oid) FROM ' FOR EACH ROW (WHEN .*[)]) EXECUTE FUNCTION ')) END, tgqual IS NOT NULL
		FROM pg_trigger JOIN pg_class ON pg_class.oid = tgrelid JOIN pg_namespace ON pg_namespace.oid = relnamespace
			JOIN pg_proc ON pg_proc.oid = tgfoid JOIN pg_language ON pg_language.oid = prolang
		WHERE tgtype & 1 <> 0 AND tgenabled IN ('O', 'A') AND relkind = 'r' AND lanname = 'plpgsql' AND tgname !~ '^[!~]?pgrekey_'
		ORDER BY nspname, relname, tgname`)
	return pgx.CollectRows(rows, pgx.RowToStructByPos[ApplicationTrigger])
}

// InstallReadTriggers follows InstallSchema at the start of a move, or UpgradeSchema. It is idempotent. The end of the move removes its objects.
func InstallReadTriggers(ctx context.Context, conn *pgx.Conn, shardMap *shardmap.Map, shard string, triggers []ApplicationTrigger) error {
	if _, hasRanges, err := ReadEpoch(ctx, conn); err != nil || !hasRanges {
		return err
	}
	i, triggersByTable := newInstaller(conn, shardMap, shard), map[string][]ApplicationTrigger{}
	for _, trigger := range triggers {
		name := sqltext.Identifier{trigger.Schema, trigger.Table}.Sanitize()
		triggersByTable[name] = append(triggersByTable[name], trigger)
	}
	for tableIndex := range shardMap.Tables {
		table := &shardMap.Tables[tableIndex]
		if i.rangeLayout == nil || table.IsReference {
			continue
		}
		if statements := i.formatReadTriggers(table, triggersByTable[table.FormatName()]); statements != "" {
			err := i.executeAtEpoch(ctx, "LOCK TABLE ONLY "+table.FormatName()+" IN EXCLUSIVE MODE", statements)
			if err != nil && postgres.GetSQLState(err) != codeUndefinedTable { // As in UpgradeSchema.
				return fmt.Errorf("enclose the triggers of table %s on shard %s: %w", table.FormatName(), shard, err)
			}
		}
	}
	return nil
}

// formatReadFunctionDrop returns the statement that drops the objects of formatReadTriggers.
func formatReadFunctionDrop(table *catalog.Table) string {
	return fmt.Sprintf("DROP FUNCTION IF EXISTS pgrekey.park_read_rows_%s, pgrekey.find_read_rows_%[1]s CASCADE", sqltext.DigestName(table.FormatName()))
}

// formatReadTriggers returns "" if none of triggers has a triggerQuery.
func (i *installer) formatReadTriggers(table *catalog.Table, triggers []ApplicationTrigger) string {
	name, digest := table.FormatName(), sqltext.DigestName(table.FormatName())
	var definitions, parkingCases, ownerCases []string
	for index, trigger := range triggers {
		var parkingStatements []string
		for _, query := range listTriggerQueries(trigger.Body, table, i.shardMap.Tables, i.rangeLayout.TableKeys) {
			query.isExact = query.isExact && (trigger.Condition != "" || !trigger.HasCondition)
			parking, ownerCase := i.formatReadStatements(query)
			if !slices.Contains(parkingStatements, parking) {
				parkingStatements = append(parkingStatements, parking)
			}
			if !slices.Contains(ownerCases, ownerCase) {
				ownerCases = append(ownerCases, ownerCase)
			}
		}
		parking := strings.Join(parkingStatements, " ")
		if parking == "" {
			continue
		} else if trigger.Condition != "" {
			parking = formatPairedParking(index, parking)
		}
		parkingCases = append(parkingCases, fmt.Sprintf("WHEN '%d' THEN %s", index, parking))
		definitions = append(definitions, fmt.Sprintf(
			`CREATE TRIGGER "!pgrekey_~park_read_rows_%d" %s ON %s FOR EACH ROW %s EXECUTE FUNCTION pgrekey.park_read_rows_%s(%[1]d);
			CREATE TRIGGER "~pgrekey_check_read_rows_%[1]d" %s ON %s FOR EACH ROW EXECUTE FUNCTION pgrekey.park_read_rows_%[5]s(%[1]d, 1)`,
			index, trigger.Events, name, trigger.Condition, digest))
	}
	if len(definitions) == 0 {
		return ""
	}
	return strings.Join(append([]string{
		formatReadFunctionDrop(table),
		formatDefinerFunction("pgrekey.find_read_rows_"+digest+"(pgrekey_operation text, pgrekey_row_text text)", "bigint[] STABLE", fmt.Sprintf(
			"DECLARE pgrekey_row %s := pgrekey_row_text::%[1]s; BEGIN CASE pgrekey_operation %s END CASE; END", name, strings.Join(ownerCases, " "))),
		formatDefinerFunction("pgrekey.park_read_rows_"+digest+"()", "trigger", fmt.Sprintf(`DECLARE pgrekey_row %s; BEGIN
			IF (SELECT assigned <> readable FROM pgrekey.shard_state) THEN CASE TG_ARGV[0] %s END CASE; END IF;
			IF TG_OP = 'DELETE' THEN RETURN OLD; END IF;
			RETURN NEW; END`, name, strings.Join(parkingCases, " "))),
	}, definitions...), ";\n")
}

// formatPairedParking makes the second trigger run parking only if the first has fired, because the application's can change the value of WHEN.
func formatPairedParking(index int, parking string) string {
	return fmt.Sprintf(`IF TG_NARGS = 1 OR current_setting(%s, true) = 'true' THEN
		PERFORM set_config(%[1]s, (TG_NARGS = 1)::text, true); %s
	END IF;`, fmt.Sprintf("'pgrekey.is_reading_%d_' || pg_trigger_depth()", index), parking)
}

// formatReadStatements returns the PL/pgSQL statement that parks the follower rows of query, and the case that answers its report.
// The second trigger has the limit 1, so that its report is truncated. With one snapshot, a row that the stream has changed can
// neither be parked nor hidden, so the first has no limit and fails if a row remains.
// In a commit no owner can be asked, so a row fails it only if the trigger would certainly read that row.
func (i *installer) formatReadStatements(query triggerQuery) (parking, ownerCase string) {
	isOwned := (&followerCode{installer: i, table: query.table}).formatOwnership()
	source := fmt.Sprintf("FROM ONLY %s AS pgrekey_other WHERE %s", query.table.FormatName(), query.condition)
	values, ownerFormat := sqltext.FormatColumnList("pgrekey_row.", query.parameterColumns), "SELECT %s WHERE EXISTS (SELECT %s AND %s)"
	if len(query.omittedColumns) > 0 {
		values, ownerFormat = values+", "+sqltext.FormatColumnList("pgrekey_other.", query.omittedColumns), "SELECT DISTINCT %s %s AND %s"
	}
	// An owner that lacks the query raises an error.
	operation := sqltext.QuoteLiteral("READ " + sqltext.DigestName(source+values))
	hash := fmt.Sprintf("pgrekey.hash_identity(ROW(%s::text, %s))", operation, values)
	ownerCase = fmt.Sprintf("WHEN %s THEN RETURN ARRAY("+ownerFormat+");", operation, hash, source, isOwned)

	// The inner subquery hides the array's length from the planner, which then always hashes it.
	isOutdated := fmt.Sprintf("NOT %s AND %s NOT IN (SELECT unnest((SELECT pgrekey.list_live_row_hashes())))", isOwned, hash)
	hasOutdatedRow := "EXISTS (SELECT " + source + " AND " + isOutdated + ")"
	if query.limitClause != "" { // A policy can hide the first rows from the application.
		hasOutdatedRow = fmt.Sprintf(`(CASE WHEN (SELECT relrowsecurity FROM pg_catalog.pg_class WHERE oid = %s::regclass) THEN %s
			ELSE EXISTS (SELECT FROM (SELECT pgrekey_other.*, pgrekey_other.xmin %s %s) AS pgrekey_other WHERE %s) END)`,
			sqltext.QuoteLiteral(query.table.FormatName()), hasOutdatedRow, source, query.limitClause, isOutdated)
	}
	source += " AND " + isOutdated
	isNeeded := map[string]string{"new": "TG_OP <> 'DELETE'", "old": "TG_OP <> 'INSERT'"}[query.variable]
	isNeeded = strings.Join(append([]string{isNeeded}, query.labelTests...), " AND ")
	if !query.isExact {
		isNeeded += " AND NOT " + isCommitting
	}
	return fmt.Sprintf(`IF %s THEN
		pgrekey_row := %s;
		IF %s THEN
			PERFORM pgrekey.park_follower_rows(%s, %s, coalesce(TG_ARGV[1], CASE current_setting('transaction_isolation')
				WHEN 'read committed' THEN nullif(current_setting('pgrekey.max_referrer_count', true), '') END)::bigint, TG_RELID, %s, pgrekey_row);
			IF current_setting('transaction_isolation') <> 'read committed' AND %[3]s THEN
				PERFORM pgrekey.raise_refusal('40001', 'could not serialize access: a trigger would read a follower row that the move has changed');
			END IF;
		END IF;
	END IF;`, isNeeded, query.variable, hasOutdatedRow, sqltext.QuoteLiteral(query.table.FormatName()),
		sqltext.QuoteLiteral("SELECT pgrekey_other.ctid FROM (SELECT ($1).*) AS pgrekey_row, "+strings.TrimPrefix(source, "FROM ")), operation), ownerCase
}
