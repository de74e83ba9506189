package clusterstatus

import (
	"context"

	"google.golang.org/grpc"

	"github.com/pgrekey/pgrekey/internal/base/pgsoftware"
)

const softwareServiceName = "pgrekey.Software"

// RegisterSoftware serves the result of describeSoftware.
func RegisterSoftware(server *grpc.Server, describeSoftware func() pgsoftware.Software) {
	registerReport(server, softwareServiceName, describeSoftware)
}

// FetchSoftware returns what the instances of the agent at the other end of connection run.
func FetchSoftware(ctx context.Context, connection *grpc.ClientConn) (pgsoftware.Software, error) {
	software, err := fetchReport[pgsoftware.Software](ctx, connection, softwareServiceName)
	if err != nil {
		return pgsoftware.Software{}, err
	}
	return *software, nil
}
