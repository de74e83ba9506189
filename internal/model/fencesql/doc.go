// Package fencesql builds the SQL with which a statement calls the fence. Package fence installs the called functions.
package fencesql
