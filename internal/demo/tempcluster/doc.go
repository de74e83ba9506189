// Package tempcluster drives a temporary local cluster through the pgrekey binary, as an operator does.
package tempcluster
