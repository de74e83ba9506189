package clusterstatus

import (
	"context"

	"google.golang.org/grpc"

	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

const softwareServiceName = "pgrekey.Software"

// RegisterSoftware serves the result of describeSoftware.
func RegisterSoftware(server *grpc.Server, describeSoftware func() postgres.Software) {
	registerReport(server, softwareServiceName, describeSoftware)
}

// FetchSoftware returns what the instances of the agent at the other end of connection run.
func FetchSoftware(ctx context.Context, connection *grpc.ClientConn) (postgres.Software, error) {
	software, err := fetchReport[postgres.Software](ctx, connection, softwareServiceName)
	if err != nil {
		return postgres.Software{}, err
	}
	return *software, nil
}
