// Package sqlroute decides where a SQL statement runs and what text each shard
// receives, and merges the rows of a multi-shard read. It does no I/O. It
// refuses, with an *Error, whatever it cannot do exactly.
//
// A router uses it in four steps:
//
//  1. SplitStatements splits the string of a simple query.
//  2. Planner.GetPlan classifies and analyzes one statement, once per text.
//  3. Plan.Route computes the Targets of one execution from its parameters and the map.
//  4. With several Targets, Route.NewMerger combines their rows.
//
// All text is UTF-8 and standard_conforming_strings is on; CheckSetting enforces both.
package sqlroute

import "github.com/pgrekey/pgrekey/internal/model/shardmap"

// Kind classifies a statement.
type Kind int

// The kinds of statement. The first four are routed by Plan.Route. The router
// handles the others itself, with Plan.SQL where a shard must run them.
const (
	// KindRead reads sharded tables. Target.SQL contains the read assertion.
	KindRead Kind = iota + 1
	// KindLockingRead has FOR UPDATE, FOR SHARE or the like, or can notify. fencesql.WriteAssertion must precede it.
	KindLockingRead
	// KindWrite is INSERT, UPDATE or DELETE, also inside WITH. fencesql.WriteAssertion
	// must precede it. The Targets on which it has an effect must commit atomically.
	KindWrite
	// KindAnyShard reads no sharded table and has exactly one Target. Target.SQL
	// contains the read assertion if it reads a reference table.
	KindAnyShard

	// KindEmpty has only white space and comments.
	KindEmpty
	// KindBegin is BEGIN or START TRANSACTION. Plan.SQL has its modes.
	KindBegin
	// KindCommit is COMMIT or END. See Plan.IsChained.
	KindCommit
	// KindRollback is ROLLBACK or ABORT. See Plan.IsChained.
	KindRollback
	// KindSavepoint is SAVEPOINT Plan.Name.
	KindSavepoint
	// KindRelease is RELEASE SAVEPOINT Plan.Name.
	KindRelease
	// KindRollbackTo is ROLLBACK TO SAVEPOINT Plan.Name.
	KindRollbackTo
	// KindSetTransaction is SET TRANSACTION or SET CONSTRAINTS. It lasts until the
	// end of the transaction and must run on every shard that the transaction uses.
	KindSetTransaction
	// KindSet is SET, SET LOCAL or RESET of Plan.Settings.
	KindSet
	// KindResetAll is RESET ALL.
	KindResetAll
	// KindShow is SHOW Plan.Name. Any shard with the session's settings can answer it.
	KindShow
	// KindDiscardAll is DISCARD ALL.
	KindDiscardAll
	// KindDeallocate is DEALLOCATE Plan.Name, or DEALLOCATE ALL if the name is empty.
	KindDeallocate
	// KindCopyOut is COPY TO STDOUT, and KindCopyIn is COPY FROM STDIN. See Plan.Copy.
	KindCopyOut
	KindCopyIn
	// KindNoOperation concerns state that no session can have, as does DISCARD TEMP. The reply is Plan.CommandTag.
	KindNoOperation
	// KindDDL changes the schema, or is TRUNCATE. See Plan.DDL.
	KindDDL
	// KindAdvisoryCall is a SELECT of one advisory lock function. See Plan.AdvisoryScope.
	KindAdvisoryCall
	// KindDeclareCursor, KindFetch and KindMove have Plan.Cursor.
	KindDeclareCursor
	KindFetch
	KindMove
	// KindCloseCursor is CLOSE Plan.Name, or CLOSE ALL if the name is empty.
	KindCloseCursor
	// KindListen is LISTEN Plan.Name. KindUnlisten is UNLISTEN Plan.Name, or UNLISTEN * if the name is empty.
	KindListen
	KindUnlisten
	// KindNotify is NOTIFY. See Plan.NotifySQL.
	KindNotify
	// KindEveryShard is VACUUM, ANALYZE or a call of setval. See Plan.EveryShardSQL.
	KindEveryShard
)

// IsRouted reports whether Plan.Route applies to the kind.
func (k Kind) IsRouted() bool { return k >= KindRead && k <= KindAnyShard }

// NeedsWriteAssertion reports whether fencesql.WriteAssertion must precede the statement on each Target.
func (k Kind) NeedsWriteAssertion() bool { return k == KindLockingRead || k == KindWrite }

// Plan is the analysis of one statement. It is immutable, safe for concurrent
// use, and valid across epochs and moves for as long as IsCurrent is true.
type Plan struct {
	Kind Kind
	// SQL is the client's text. Use it to Describe the statement on any shard: it
	// has the client's parameters and result columns and nothing else.
	SQL string
	// Fingerprint is set if Kind.IsRouted.
	Fingerprint Fingerprint
	// CommandTag is the tag of CommandComplete without row counts, such as
	// "SELECT", "INSERT", "START TRANSACTION" or "RESET".
	CommandTag string
	// ParameterCount is the highest $n in SQL.
	ParameterCount int
	// UsesCatalog is true for a KindAnyShard that reads a system catalog or handles OIDs.
	UsesCatalog bool
	// Name is the savepoint, cursor, prepared statement or setting that Kind refers to.
	Name string
	// NotifySQL is the query that has the effect of a KindNotify.
	NotifySQL string
	// EveryShardSQL is what each shard runs for a KindEveryShard.
	EveryShardSQL string
	// IsChained is true for COMMIT AND CHAIN and ROLLBACK AND CHAIN.
	IsChained bool
	// IsReadOnly is true for a KindBegin or KindSetTransaction whose last access mode is READ ONLY.
	IsReadOnly bool
	// IsDeferrable is true if it has the mode DEFERRABLE.
	IsDeferrable bool
	// namesAccessMode is true if it has READ ONLY or READ WRITE.
	namesAccessMode bool
	// IsolationLevel is the level that a KindBegin or KindSetTransaction names,
	// in lower case as in "repeatable read", or empty.
	IsolationLevel string
	// Settings has the changes of a KindSet: one, except for SET SESSION CHARACTERISTICS.
	Settings []Setting
	// Copy is nil unless the statement is a COPY.
	Copy *Copy
	// ReferenceWrite is nil unless the statement writes a reference table.
	ReferenceWrite *ReferenceWrite
	// Cursor is nil unless the statement is DECLARE, FETCH or MOVE.
	Cursor *Cursor
	// DDL is nil unless Kind is KindDDL.
	DDL           *DDL
	AdvisoryScope AdvisoryScope

	planner *Planner
	schema  *schema
	// query is nil unless Kind.IsRouted.
	query *query
	// literals are the values of the parameters that stand for constants in a shared query.
	literals []literal
	// bulk is nil unless query has only some rows of an INSERT.
	bulk *bulkInsert
	hint appliedHint
}

// Setting is one change of a run-time parameter.
type Setting struct {
	// Name is in lower case. SET TIME ZONE is "timezone" and SET ROLE is "role".
	Name string
	// Value has the form that set_config takes. It is empty if IsReset.
	Value string
	// IsReset is true for RESET and SET ... TO DEFAULT.
	IsReset bool
	// IsLocal is true for SET LOCAL.
	IsLocal bool
}

// Request has the inputs of one execution. Plan.Route does not retain it.
type Request struct {
	// Values are the parameters of Bind; nil is NULL. The fence parameters are
	// $len(Values)+1 to $len(Values)+3.
	Values [][]byte
	// Formats are the parameter format codes of Bind: none, one for all, or one for each.
	Formats []int16
	// TypeOIDs are the parameter types of Parse; a missing or zero entry is
	// unspecified. Prefer those of ParameterDescription if they are at hand.
	TypeOIDs []uint32
	// IsRowList is true if the plan is that of Copy.FormatInsert(1), and Values has the values of any number of rows.
	// Formats and TypeOIDs then apply to each row, and each Target has RowIndexes instead of SQL.
	IsRowList bool
	// PreferredShard is where a KindAnyShard runs if that shard is serving, such
	// as a shard that the transaction already uses. It may be empty.
	PreferredShard string
	// DrawShards replaces the one shard of a KindAnyShard statement, unless it is nil.
	DrawShards *DrawShards
	// HasSortedRows is true if the VALUES of an INSERT are the rows of a query with ORDER BY.
	HasSortedRows bool
	// Role is current_user. It may be empty.
	Role string
	// KeepsAssignments rules out Route.OmitsAssignments.
	KeepsAssignments bool
	// NeedsPlanCheck makes the shard compare the definitions of the statement's tables whenever it plans the statement.
	// It requires that Plan.NeedsObjectAssertion is false.
	NeedsPlanCheck bool
	// CanKeepSnapshot rules out Route.SeparatePlanCheck for a statement with tables, because an earlier snapshot can lack their DDL.
	CanKeepSnapshot bool
	// RowAgeShards may be nil.
	RowAgeShards RowAgeShards
	// IsMirrored omits the read assertion, so the rows can be outdated. No client may receive them.
	IsMirrored bool
	// HasEarlierWrite is true if the transaction can have violated a deferred constraint.
	HasEarlierWrite bool
	// hasUsedLookup is true once a lookup has answered, and acceptsCachedLookup while its result may be outdated.
	hasUsedLookup, acceptsCachedLookup bool
	// Probes is nil unless the caller proves the answer of a tentative route, as probe.go describes.
	Probes ProbeSelector
	// Lookups reads the lookup indexes. If it is nil, the route is the one without them.
	Lookups LookupResolver
	// Redirects replaces the shards of some rows of an INSERT. It is usually nil.
	Redirects Redirects
	// ProposedKeys is nil, or receives the known keys of the rows of an INSERT. Redirects must then not be nil.
	ProposedKeys *[]ProposedKey
}

// Target is one shard that a statement runs on.
type Target struct {
	shardmap.Destination
	// SQL may or may not refer to the three fence parameters, so Parse must
	// declare their types (bigint, integer, varbit) after one type, possibly
	// zero, for each of Request.Values. Error positions refer to this text.
	SQL string
	// ParameterIndexes is nil unless SQL is a part of a split INSERT. It then has
	// the index in Request.Values of each parameter that precedes the fence's.
	ParameterIndexes []int
	// RowIndexes has the shard's rows, in ascending order, if Request.IsRowList is true.
	RowIndexes []int
	// ChecksRowAge is true if SQL has fencesql.FormatRowAgeCheck, and a result of one row depends on no other row.
	ChecksRowAge bool
}

// Route is the result of Plan.Route. A session reuses one Route, so that
// routing to a single shard does not allocate.
type Route struct {
	// Targets has at least one element, each for a different shard. With one
	// Target its reply is the client's reply. With more, use NewMerger.
	Targets []Target
	// HiddenColumnCount is the number of columns that each Target returns after
	// the client's. It is zero with one Target. If the client sent one result
	// format code for each column, append this many, of either value. Remove the
	// columns from a RowDescription; the Merger removes them from the rows.
	HiddenColumnCount int
	ConflictRisk      ConflictRisk
	// ReportedKeys is empty, or the parameter of fencesql.SelectReportedKeysSQL for the generated keys that the statement can supply.
	ReportedKeys string
	// Tenant is a hash, never zero, of the value that the statement gives the
	// first column of the shard key. During a move it prefers the new key.
	Tenant uint64
	// RowTargets is nil unless an INSERT is split. It then has the index in Targets of each VALUES row.
	RowTargets []int
	// WritesReferenceTable is true if the only Target is the leader, whose changes every other shard must get.
	WritesReferenceTable bool
	// LocksWholeShard replaces the filter that locks the range of each row, which the role cannot evaluate, by fence.LockOwnedRanges.
	LocksWholeShard bool
	// OmitsAssignments is true if the SQL leaves unique columns unassigned. After an error, repeat it with Request.KeepsAssignments.
	OmitsAssignments bool
	// isMirrored is Request.IsMirrored.
	isMirrored   bool
	checksRowAge bool
	// hasPlanCheck is true if the SQL has the condition of Request.NeedsPlanCheck.
	hasPlanCheck bool
	// omitsColumnCheck is true if SeparatePlanCheck has a part of that condition.
	omitsColumnCheck bool
	// SeparatePlanCheck is empty, or a statement that belongs between the Bind and the Execute of each Target.
	SeparatePlanCheck string
	// AssignsKey is true for an UPDATE or ON CONFLICT DO UPDATE that sets a key column.
	AssignsKey bool
	// KeepsKeys is true for an UPDATE with Plan.IsCodeFree that changes no shard key and no unique value.
	KeepsKeys bool
	// CanMissMovingRow is true if a row can move between two Targets, or from a Target to a shard that
	// a lookup or the map before a cut has ruled out.
	CanMissMovingRow bool
	// ReportsCommits is true if the answer combines several shards' snapshots, of which one can be a lookup's.
	// It implies CanMissMovingRow. Target.SQL then contains visibility.ReportCondition.
	ReportsCommits bool
	// IsProbe and IsConfirmable say which proofs of probe.go are possible. With either, the answer needs one.
	IsProbe, IsConfirmable bool
	// LocatorHash identifies the values of the statement's locator, or is 0 if it has none.
	LocatorHash uint64
	// LocatedRow is set with LocatorHash. IsLocatedRowTarget is true if the statement selects that row, and not those that reference it.
	LocatedRow         LocatedRow
	IsLocatedRowTarget bool
	// SequenceClassHash is 0, or equal for values of the locator that one shard's sequence is likely to have issued.
	SequenceClassHash uint64
	locatorValue      locatorValue
	// ReadsGeneratedKey is true for a SELECT on several shards of a table whose generated key the routers compare across shards.
	ReadsGeneratedKey bool
	// AssumedKeyTables has the root name of each table that the statement reads on several shards, and whose unique key no router enforces.
	AssumedKeyTables []string

	// HintArgument is the text of one more parameter after the fence parameters, or nil.
	HintArgument []byte
	// TimeArgument is the text of a last parameter, or nil. Parse must declare it as timestamptz. See Plan.ShareTime.
	TimeArgument []byte
	// NeedsTimeSetting is true if Effects.SetTimeSQL must precede the statement.
	NeedsTimeSetting bool
	// UsesLookup is true if Request.Lookups is nil and a lookup index could remove shards from the route.
	UsesLookup bool
	// CreatesLookupEntry is true for an INSERT on one shard that is expected to need a new lookup entry.
	CreatesLookupEntry bool

	// merge is nil if the rows are concatenated.
	merge *mergePlan
	// limit is negative if there is none.
	limit, offset int64
	destinations  []shardmap.Destination
	// hasTargetTenant is true if Tenant is a value of the new key.
	hasTargetTenant bool
}

// RowSource is the stream of rows of one Target.
type RowSource interface {
	// ReadRow returns the values of the next DataRow, which need to stay valid
	// only until the next call on this source, or io.EOF after the last row.
	ReadRow() ([][]byte, error)
}
