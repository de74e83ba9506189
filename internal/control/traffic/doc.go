// Package traffic collects what the routers have recorded with package shadow.
package traffic
