package sqlroute

import (
	"slices"
	"sync"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/fencesql"
	"github.com/pgrekey/pgrekey/internal/sql/storedcode"
)

// conversionIndex finds the conversions of stored code. It analyzes a function, a view or a policy when a statement first uses it.
type conversionIndex struct {
	types *storedcode.TypeIndex
	// hstoreTypeSQL is empty without that extension.
	hstoreTypeSQL string

	mutex    sync.Mutex
	analyzer *storedcode.Analyzer
	// ofSQL caches the results of findInSQL.
	ofSQL map[[2]string]Effects
}

func newConversionIndex(tables []catalog.Table, definitions *catalog.Definitions) *conversionIndex {
	analyzer := storedcode.NewAnalyzer(tables, definitions)
	index := &conversionIndex{types: analyzer.GetTypes(), analyzer: analyzer, ofSQL: map[[2]string]Effects{}}
	for _, function := range definitions.Functions {
		if function.Extension == "hstore" {
			index.hstoreTypeSQL = sqltext.Identifier{function.Schema, "hstore"}.Sanitize()
		}
	}
	return index
}

// findInCode returns the reads of the shard's time by the unproved conversions that code can reach.
func (c *conversionIndex) findInCode(code catalog.ImplicitCode) Effects {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.summarizeCode(code)
}

// findInSQL is findInCode for the part of a query that follows SELECT. It can name the columns of tableName, unless that is empty.
func (c *conversionIndex) findInSQL(tableName, sql string) Effects {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	effects, isCached := c.ofSQL[[2]string{tableName, sql}]
	if !isCached {
		effects = c.summarizeCode(catalog.ImplicitCode{Table: tableName, SQL: sql})
		c.ofSQL[[2]string{tableName, sql}] = effects
	}
	return effects
}

func (c *conversionIndex) summarizeCode(code catalog.ImplicitCode) Effects {
	conversion := c.analyzer.Summarize(code).TimeConversion
	if conversion.Content == storedcode.TimeOfDay {
		return Effects{TransactionTimeRead: conversion.Cause}
	}
	return Effects{readsDate: conversion.Content == storedcode.DateOnly, convertedSettings: conversion.Settings}
}

// checkStoredConversions refuses a function that would give existing rows the time of each shard, although the migration adds wrappers.
func (s *schema) checkStoredConversions(function *userFunction) *Error {
	if function.invokingSQL == "" || s.conversions.findInSQL("", function.invokingSQL).TransactionTimeRead == "" {
		return nil
	}
	if cause := newConversionIndex(s.tables, assumeCastWrappers(s.definitions)).findInSQL("", function.invokingSQL).TransactionTimeRead; cause != "" {
		return newRefusal("", "function %s %s, which would differ between shards", function.name, cause)
	}
	return nil
}

// assumeCastWrappers returns definitions with the functions as they are after wrapFunctionCasts.
func assumeCastWrappers(definitions *catalog.Definitions) *catalog.Definitions {
	wrapped := *definitions
	wrapped.Functions = slices.Clone(definitions.Functions)
	for index, function := range wrapped.Functions {
		if !function.IsImmutable && function.DefaultSQL == "" && (function.Language == "plpgsql" || function.ResolvesNamesLate) {
			wrapped.Functions[index].Body = wrapTimeCasts(fencesql.RemoveTimeWrappers(function.Body))
		}
	}
	return &wrapped
}
