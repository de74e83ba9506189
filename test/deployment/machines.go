package deployment

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strconv"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/pgrekey/pgrekey/internal/cluster/config"
	"github.com/pgrekey/pgrekey/internal/cluster/rpc"
	"github.com/pgrekey/pgrekey/internal/demo/checker"
	"github.com/pgrekey/pgrekey/internal/demo/experiment"
	"github.com/pgrekey/pgrekey/internal/demo/workload"
	"github.com/pgrekey/pgrekey/test/deployment/worker"
)

// clientIndexStride is the number of generators that one worker may start between two resets.
const clientIndexStride = 4096

// machines is the workers of a run.
type machines struct {
	client *http.Client
	// names has the name of each machine by its worker's address: that of a host, or else of a controller, or else its address.
	names         map[string]string
	loadAddresses []string
	// seedAddresses has the worker for each host name.
	seedAddresses map[string]string
	// clockOffsets has bounds that include every measurement of each load machine's clock.
	clockOffsets map[string]worker.ClockOffset
}

// connectMachines uses the workers at workerPort of every machine or, if loadMachines is empty, starts one in this process.
func connectMachines(ctx context.Context, node *config.Node, loadMachines []string, workerPort int) (*machines, error) {
	m := &machines{
		client: rpc.NewHTTPClient(node.Credentials), names: map[string]string{}, seedAddresses: map[string]string{},
		clockOffsets: map[string]worker.ClockOffset{},
	}
	formatAddress := func(machine string) string { return net.JoinHostPort(machine, strconv.Itoa(workerPort)) }
	if len(loadMachines) == 0 {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return nil, err
		}
		go func() { _ = worker.Serve(ctx, node, listener) }() // Its clients report a failure.
		loadMachines, formatAddress = []string{""}, func(string) string { return listener.Addr().String() }
	}
	for _, machine := range loadMachines {
		address := formatAddress(machine)
		if slices.Contains(m.loadAddresses, address) {
			return nil, fmt.Errorf("the load machine %s is listed twice", machine)
		}
		m.names[address], m.loadAddresses = machine, append(m.loadAddresses, address)
	}
	for _, controller := range node.Controllers {
		m.names[formatAddress(controller.Address)] = controller.Name
	}
	for _, host := range node.Hosts {
		m.names[formatAddress(host.Address)], m.seedAddresses[host.Name] = host.Name, formatAddress(host.Address)
	}
	return m, nil
}

// callWorkers calls method on each address in requests, in parallel, and returns the responses by address.
func callWorkers[Request, Response any](ctx context.Context, m *machines, method worker.Method[Request, Response], requests map[string]Request,
) (map[string]Response, error) {
	responses := map[string]Response{}
	var mutex sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	for address, request := range requests {
		group.Go(func() error {
			response, err := method.Call(ctx, m.client, address, request)
			mutex.Lock()
			defer mutex.Unlock()
			responses[address] = response
			return err
		})
	}
	err := group.Wait()
	return responses, err
}

// resetWorkers omits the workers at keptAddresses.
func (m *machines) resetWorkers(ctx context.Context, dataset workload.DatasetOptions, keptAddresses []string) error {
	requests := map[string]worker.ResetRequest{}
	for address := range m.names {
		if !slices.Contains(keptAddresses, address) {
			loadIndex := max(slices.Index(m.loadAddresses, address), 0)
			requests[address] = worker.ResetRequest{Dataset: dataset, FirstClientIndex: int64(loadIndex) * clientIndexStride}
		}
	}
	_, err := callWorkers(ctx, m, worker.Reset, requests)
	return errors.Join(err, m.measureClocks(ctx))
}

// resumeWorkers keeps the history of an earlier run. The drift between several clocks since that run would be unknown.
func (m *machines) resumeWorkers(ctx context.Context, dataset workload.DatasetOptions) error {
	if len(m.loadAddresses) > 1 {
		return fmt.Errorf("there are %d load machines, but only one can continue a history", len(m.loadAddresses))
	}
	seeded, err := worker.GetDataset.Call(ctx, m.client, m.loadAddresses[0], false)
	if err != nil {
		return err
	} else if seeded != dataset {
		return fmt.Errorf("its dataset is %+v; expected %+v", seeded, dataset)
	}
	return errors.Join(m.setLoad(ctx, nil), m.resetWorkers(ctx, dataset, m.loadAddresses))
}

// seedShards seeds the primary at each of dsns from the host with the same index in hostNames.
func (m *machines) seedShards(ctx context.Context, dsns, hostNames []string) error {
	requests := map[string][]string{}
	for index, dsn := range dsns {
		address := m.seedAddresses[hostNames[index]]
		if requests[address] == nil {
			requests[address] = make([]string, len(dsns))
		}
		requests[address][index] = dsn
	}
	_, err := callWorkers(ctx, m, worker.Seed, requests)
	return err
}

// setLoad deals loads out to the load machines in turn, and replaces their generators.
func (m *machines) setLoad(ctx context.Context, loads []experiment.Load) error {
	requests := map[string][]experiment.Load{}
	for _, address := range m.loadAddresses {
		requests[address] = nil
	}
	for index, load := range loads {
		address := m.loadAddresses[index%len(m.loadAddresses)]
		requests[address] = append(requests[address], load)
	}
	_, err := callWorkers(ctx, m, worker.SetLoad, requests)
	return err
}

// measureClocks widens clockOffsets. If a clock drifts at a constant rate, they then hold since the first call.
func (m *machines) measureClocks(ctx context.Context) error {
	for _, address := range m.loadAddresses {
		offset, err := worker.MeasureClockOffset(ctx, m.client, address)
		if err != nil {
			return err
		}
		if previous, isFound := m.clockOffsets[address]; isFound {
			offset = worker.ClockOffset{Min: min(offset.Min, previous.Min), Max: max(offset.Max, previous.Max)}
		}
		m.clockOffsets[address] = offset
	}
	return nil
}

// checkHistory gives each load machine one partition of request, and merges the reports. The load must have stopped.
func (m *machines) checkHistory(ctx context.Context, request worker.CheckRequest) (*checker.Report, error) {
	if err := m.measureClocks(ctx); err != nil {
		return nil, err
	}
	requests := map[string]worker.CheckRequest{}
	for index, address := range m.loadAddresses {
		request.ClockOffsets, request.Storage.Partition = m.clockOffsets, checker.Partition{Index: index, Count: len(m.loadAddresses)}
		requests[address] = request
	}
	reports, err := callWorkers(ctx, m, worker.Check, requests)
	if err != nil {
		return nil, err
	}
	merged := &checker.Report{}
	for _, report := range reports {
		merged.Merge(report)
	}
	return merged, nil
}
