// Package introspect reads the application's definitions and settings from PostgreSQL's catalogs.
package introspect
