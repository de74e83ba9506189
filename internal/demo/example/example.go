// Package example contains the schema that the demo, the benchmarks and the tests use.
package example

import _ "embed" // Required by go:embed.

// Schema is the SQL script that creates the tables currencies, invoices and invoice_lines.
//
//go:embed schema.sql
var Schema string

// ReferenceTables names the tables of Schema that every shard has a copy of.
var ReferenceTables = []string{"currencies"}
