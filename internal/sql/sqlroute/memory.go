package sqlroute

import (
	"context"
	"errors"

	"github.com/pgrekey/pgrekey/internal/base/memory"
)

// The estimates of the peak memory for a statement's syntax trees, in C and in Go, with their garbage. See journal/decisions/router-memory.md.
const (
	splitBytesPerToken    = 200
	analysisBytesPerToken = 1100
	rewriteBytesPerToken  = 1700
	// The merge column repeats sorted and grouped expressions.
	mergeBytesPerToken   = 3 * rewriteBytesPerToken
	treeBytesPerTextByte = 12
	// maxEstimatedBytes exceeds every budget, and keeps an estimate from overflowing.
	maxEstimatedBytes = 1 << 50
)

// The estimates of the memory that a plan retains.
const (
	planBaseBytes    = 2048
	referenceBytes   = 128
	operandBytes     = 320
	literalBytes     = 32
	textCopiesInPlan = 4
)

// ConvertMemoryError returns the refusal for an error of a memory.Budget, or nil for any other error.
func ConvertMemoryError(err error) *Error {
	const remedy = "or raise the router's --memory-budget."
	switch {
	case errors.Is(err, memory.ErrTooLarge):
		return &Error{Code: codeLimitExceeded, Message: err.Error(), Hint: "Split the statement, use COPY, " + remedy}
	case errors.Is(err, memory.ErrExhausted):
		return &Error{Code: codeOutOfMemory, Message: err.Error(), Hint: "Retry with fewer large statements at once, " + remedy}
	}
	return nil
}

// reserveTrees waits until the syntax trees of sql fit into the planner's budget. The caller must not nest reservations.
func (p *Planner) reserveTrees(sql string, bytesPerToken int) (release func(), refusal *Error) {
	if p.budget == nil {
		return func() {}, nil
	}
	byteCount := treeBytesPerTextByte * len(sql)
	tokens, copies := lexer{sql: sql}, newCopyCounter()
	for current := tokens.readToken(); current.kind != tokenEnd && byteCount < maxEstimatedBytes; current = tokens.readToken() {
		if copyCount := copies.addToken(current); !current.isSymbol(",()") {
			byteCount += copyCount*bytesPerToken + (copyCount-1)*treeBytesPerTextByte*len(current.text)
		}
	}
	if err := p.budget.Acquire(context.Background(), byteCount, 0); err != nil {
		return nil, ConvertMemoryError(err)
	}
	return func() { p.budget.Release(byteCount) }, nil
}

// SplitStatements is the function of that name, within the planner's budget.
func (p *Planner) SplitStatements(sql string) ([]string, error) {
	if len(sql) > memory.AllowanceBytes/splitBytesPerToken && len(sql) <= MaxStatementBytes && countStatements(sql) > 1 {
		release, err := p.reserveTrees(sql, splitBytesPerToken)
		if err != nil {
			return nil, err
		}
		defer release()
	}
	return SplitStatements(sql)
}

// ReleaseTexts drops what a reused Route has in proportion to its statement.
func (r *Route) ReleaseTexts() {
	clear(r.Targets)
	r.Targets, r.RowTargets = r.Targets[:0], nil
}

// EstimateBytes returns the memory that the plan keeps alive.
func (p *Plan) EstimateBytes() int {
	byteCount := planBaseBytes + textCopiesInPlan*len(p.SQL) + literalBytes*len(p.literals)
	if p.bulk != nil { // Its text is not rewritten.
		byteCount = planBaseBytes + len(p.SQL) + textCopiesInPlan*len(p.query.sql)
	}
	if p.query == nil {
		return byteCount
	}
	for _, reference := range p.query.references {
		byteCount += referenceBytes
		for _, column := range reference.constraints {
			byteCount += operandBytes * len(column.values)
		}
	}
	return byteCount
}
