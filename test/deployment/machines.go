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

	"github.com/pgrekey/pgrekey/internal/config"
	"github.com/pgrekey/pgrekey/internal/rpc"
	"github.com/pgrekey/pgrekey/test/checker"
	"github.com/pgrekey/pgrekey/test/deployment/worker"
	"github.com/pgrekey/pgrekey/test/workload"
)

// The kinds of machine.
const (
	machineHost       = "host"
	machineController = "controller"
	machineLoad       = "load"
)

// machines is the workers of a run.
type machines struct {
	client *http.Client
	// kinds has the kind of each machine by its worker's address. A machine with several kinds has the last of the list above.
	kinds         map[string]string
	loadAddresses []string
	// seedAddresses has the worker for each host name.
	seedAddresses map[string]string
	// clockOffsets has bounds that include every measurement of each load machine's clock.
	clockOffsets   map[string]worker.ClockOffset
	generatorCount int64
}

// connectMachines uses the workers at workerPort of every machine or, if loadMachines is empty, starts one in this process.
func connectMachines(ctx context.Context, node *config.Node, loadMachines []string, workerPort int) (*machines, error) {
	m := &machines{
		client: rpc.NewHTTPClient(node.Credentials), kinds: map[string]string{}, seedAddresses: map[string]string{}, clockOffsets: map[string]worker.ClockOffset{},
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
	for _, host := range node.Hosts {
		m.kinds[formatAddress(host.Address)], m.seedAddresses[host.Name] = machineHost, formatAddress(host.Address)
	}
	for _, controller := range node.Controllers {
		m.kinds[formatAddress(controller.Address)] = machineController
	}
	for _, machine := range loadMachines {
		address := formatAddress(machine)
		if slices.Contains(m.loadAddresses, address) {
			return nil, fmt.Errorf("the load machine %s is listed twice", machine)
		}
		m.kinds[address], m.loadAddresses = machineLoad, append(m.loadAddresses, address)
	}
	return m, nil
}

// callWorkers calls method on each address in requests, in parallel, and returns the responses by address.
func callWorkers[Request, Response any](ctx context.Context, m *machines, method worker.Method[Request, Response], requests map[string]Request) (map[string]Response, error) {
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

func (m *machines) resetWorkers(ctx context.Context, dataset workload.DatasetOptions) error {
	requests := map[string]workload.DatasetOptions{}
	for address := range m.kinds {
		requests[address] = dataset
	}
	_, err := callWorkers(ctx, m, worker.Reset, requests)
	return errors.Join(err, m.measureClocks(ctx))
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
func (m *machines) setLoad(ctx context.Context, loads []worker.Load) error {
	requests := map[string][]worker.Load{}
	for _, address := range m.loadAddresses {
		requests[address] = nil
	}
	for index, load := range loads {
		load.ClientIndex = m.generatorCount
		m.generatorCount++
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
