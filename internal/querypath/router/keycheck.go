package router

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/fencesql"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/pgwire"
	"github.com/pgrekey/pgrekey/internal/shard/fence"
	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
)

// maxFailedRedirectCount bounds the attempts in which a redirected row is misplaced, because its conflicting row has disappeared.
const maxFailedRedirectCount = 5

var errRedirected = &transientError{cause: errors.New("the conflicting rows of the INSERT are on other shards")}

// keyCheck enforces the generated keys whose values one statement supplies across shards. fence/generatedkey.go has the protocol.
type keyCheck struct {
	redirects           sqlroute.Redirects
	failedRedirectCount int
	// needsProposedSearch makes the next routing call redirectProposedRows. hasSearchedProposed is true from that request on.
	needsProposedSearch, hasSearchedProposed bool

	// postponesSearch leaves the search to a later step, whose earlierReports then has the reports.
	postponesSearch bool
	earlierReports  []*indexReports

	// The remaining fields describe the current attempt.
	isActive    bool
	reports     []*indexReports
	reportBytes int
	// memoryError is nil unless reports is incomplete.
	memoryError error
}

// indexName identifies an index.
type indexName struct{ schema, table, index string }

// indexReports has the keys that the statement has written in one index.
type indexReports struct {
	name  indexName
	table *catalog.Table
	index *catalog.UniqueIndex
	keys  []keyReport
}

// keyReport is one fence.CodeSuppliedKey message of shard.
type keyReport struct{ shard, operation, keyJSON, hash, rowText string }

// duplicateKey is a written key and the location of another row with it.
type duplicateKey struct {
	reports *indexReports
	*keyReport
	holder shardmap.Destination
}

// beginAttempt follows the routing. The commit must follow verifyAttempt.
func (c *keyCheck) beginAttempt(sentinels *sentinelKeys, e *execution) {
	route := e.route
	sentinels.extendRoute(e.portal.statement.plan, route)
	c.isActive, c.reports, c.reportBytes, c.memoryError = route.ReportedKeys != "", nil, 0, nil
	if c.isActive {
		e.deferCommit()
	}
	for _, earlier := range c.earlierReports {
		c.reports = append(c.reports, &indexReports{name: earlier.name, keys: slices.Clone(earlier.keys)})
	}
}

// queueSelection makes the shard of p report the keys of selection until the next call.
func (c *keyCheck) queueSelection(p *participant, selection string) {
	if c.isActive {
		p.keyCheck = c
		p.queueTextStep(fencesql.SelectReportedKeysSQL, selection)
	}
}

// collectReport reports whether message is a report of p, which it stores. c may be nil.
func (c *keyCheck) collectReport(p *participant, message pgwire.Message) bool {
	if c == nil || pgwire.FindNoticeField(message, pgwire.FieldCode) != fence.CodeSuppliedKey {
		return false
	}
	notice := pgwire.DecodeError(message)
	c.reportBytes += 2*valueHeaderBytes + len(notice.Message) + len(notice.Detail)
	if c.memoryError == nil {
		c.memoryError = p.shards.memory.reserveBytes(p.shards.request.ctx, &p.shards.memory.output, valueCopyCount*c.reportBytes)
	}
	if c.memoryError != nil {
		return true
	}
	c.reports = appendKeyReport(c.reports, indexName{notice.SchemaName, notice.TableName, notice.ConstraintName},
		keyReport{p.shard, notice.ColumnName, notice.Message, notice.Hint, notice.Detail})
	return true
}

// verifyAttempt returns the result of an attempt whose statement has ended with err.
func (c *keyCheck) verifyAttempt(shards *shardConnector, e *execution, err error) error {
	switch {
	case err != nil && e.mayNeedRowMove(shards.transaction):
		return err
	case err != nil && c.requestProposedSearch(e, err):
		return errRedirected
	case err != nil:
		return c.classifyFailure(e, shards.router.sentinelKeys.recordRefusal(e, err))
	case c.reports == nil, c.postponesSearch, c.memoryError != nil:
		return c.memoryError
	}
	search := newKeySearch(shards, e)
	duplicates, err := search.findDuplicates(c.reports)
	if err == nil {
		err = c.resolveDuplicates(e.portal.statement.plan, duplicates)
	}
	if !search.isRepeatable {
		return refuseRetry(err)
	}
	return err
}

// canConflict reports whether a conflict with a row of another shard, or an omitted assignment, can make the router repeat the statement.
func (e *execution) canConflict() bool {
	return e.keys.isActive || e.route.OmitsAssignments || e.route.ConflictRisk != sqlroute.ConflictImpossible
}

// canUndoStatement reports whether the current attempt can be repeated.
func canUndoStatement(e *execution) bool {
	return !e.isStreamed && !slices.ContainsFunc(e.participants, func(p *participant) bool { return p.isPinned() && !p.hasRetrySavepoint })
}

// classifyFailure discards the redirects, whose rows can have moved or disappeared.
func (c *keyCheck) classifyFailure(e *execution, err error) error {
	if c.redirects == nil {
		return err
	}
	c.redirects, c.hasSearchedProposed = nil, false
	isMisplaced := func(p *participant) bool { return p.serverError != nil && p.serverError.Code == fence.CodeMisplacedRow }
	if !slices.ContainsFunc(e.participants, isMisplaced) || !canUndoStatement(e) || c.failedRedirectCount == maxFailedRedirectCount {
		return err
	}
	c.failedRedirectCount++
	return errRedirected
}

// resolveDuplicates returns nil, the statement's error, or errRedirected after it has extended the redirects.
// ON CONFLICT comes first, because a row that takes its action violates no other index.
func (c *keyCheck) resolveDuplicates(plan *sqlroute.Plan, duplicates []duplicateKey) error {
	byHandling := map[sqlroute.DuplicateHandling][]duplicateKey{}
	for _, duplicate := range duplicates {
		keyID := duplicate.reports.table.ComputeKeyID(duplicate.reports.index)
		handling := plan.GetDuplicateHandling(keyID, duplicate.operation == "INSERT")
		byHandling[handling] = append(byHandling[handling], duplicate)
	}
	arbitrated, handled := byHandling[sqlroute.DuplicateIsArbitrated], byHandling[sqlroute.DuplicateMayBeHandled]
	switch {
	case len(duplicates) == 0:
		return nil
	case c.addRedirects(arbitrated):
		return cmp.Or[error](checkRedirects(plan, arbitrated), errRedirected)
	case arbitrated != nil:
		return arbitrated[0].newRefusal("ON CONFLICT").AddHint("Give the key as a constant or a parameter in a plain VALUES list.")
	case handled != nil:
		return handled[0].newRefusal("the conflict handling of a trigger or rule").
			AddHint("Add the columns of the shard key to the index.")
	}
	return duplicates[0].newViolation()
}

// checkRedirects refuses to send the rows of duplicates to other shards if their triggers need the shard of their own key.
func checkRedirects(plan *sqlroute.Plan, duplicates []duplicateKey) error {
	if len(duplicates) == 0 {
		return nil
	}
	if name := plan.FindRedirectObstacle(duplicates[0].reports.table); name != "" {
		return duplicates[0].newRefusal("ON CONFLICT").
			AddHint("Trigger " + name + " uses the rows of the proposed row's shard. Propose the shard key of the stored row, or use UPDATE.")
	}
	return nil
}

// addRedirects reports whether any of duplicates needs a new redirect.
func (c *keyCheck) addRedirects(duplicates []duplicateKey) (isExtended bool) {
	type writtenValue struct{ shard, hash string }
	isWritten := map[writtenValue]bool{}
	for _, duplicate := range duplicates {
		isWritten[writtenValue{duplicate.shard, duplicate.hash}] = true
	}
	added := sqlroute.Redirects{}
	for _, duplicate := range duplicates {
		hash, err := strconv.ParseInt(duplicate.hash, 10, 64)
		column := duplicate.reports.table.FindGeneratedColumn(duplicate.reports.index)
		value := sqlroute.KeyValue{Column: column.Name, Hash: uint64(hash)} //nolint:gosec // Two's complement.
		if _, isRedirected := c.redirects[value]; err != nil || isRedirected || added[value].Shard != "" {
			continue
		}
		added[value] = duplicate.holder
		if isWritten[writtenValue{duplicate.holder.Shard, duplicate.hash}] { // Both rows are the statement's own.
			added[value] = shardmap.Destination{}
		}
	}
	if len(added) == 0 {
		return false
	}
	maps.Copy(added, c.redirects)
	c.redirects = added
	return true
}

func (d duplicateKey) newRefusal(feature string) *pgwire.Error {
	return pgwire.NewError(codeNotSupported,
		"%s cannot be applied, because the conflicting row in unique constraint %q is on another shard", feature, d.reports.name.index)
}

// newViolation returns PostgreSQL's error.
func (d duplicateKey) newViolation() *pgwire.Error {
	name, index := d.reports.name, d.reports.index
	violation := pgwire.NewError(codeUniqueViolation, `duplicate key value violates unique constraint "%s"`, name.index)
	violation.SchemaName, violation.TableName, violation.ConstraintName = name.schema, name.table, name.index
	inputs := d.reports.table.ListKeyInputs(index)
	inputValues := slices.Repeat([]string{"null"}, len(inputs))
	err := json.Unmarshal([]byte(d.keyJSON), &inputValues)
	if err != nil || len(inputValues) != len(inputs) || len(index.Columns) < len(index.Expressions) {
		return violation
	}
	var values []string
	for _, column := range index.Columns {
		values = append(values, inputValues[slices.Index(inputs, column)])
	}
	violation.Detail = fmt.Sprintf("Key (%s)=(%s) already exists.", index.FormatExpressionList(), strings.Join(values, ", "))
	return violation
}
