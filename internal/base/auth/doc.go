// Package auth defines the credentials of a cluster and the logins of its servers.
package auth
