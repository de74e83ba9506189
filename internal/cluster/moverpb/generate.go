// Package moverpb has the messages between the controller and the agents during a move.
package moverpb

//go:generate protoc --go_out=. --go_opt=paths=source_relative --go-grpc_out=. --go-grpc_opt=paths=source_relative mover.proto
