package worker

import (
	"bytes"
	"context"
	"encoding/gob"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/pgrekey/pgrekey/internal/demo/history"
)

const clockSampleCount = 30

// Method is the URL path of a call whose request and response are encoded with gob.
type Method[Request, Response any] string

// Empty is the request or response of a method that has none.
type Empty bool

// Call calls the method of the worker at address (host:port). client is a result of rpc.NewHTTPClient.
func (m Method[Request, Response]) Call(ctx context.Context, client *http.Client, address string, request Request,
) (response Response, err error) {
	var body bytes.Buffer
	if err := gob.NewEncoder(&body).Encode(request); err != nil {
		return response, err
	}
	httpRequest, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+address+string(m), &body)
	if err != nil {
		return response, err
	}
	httpResponse, err := client.Do(httpRequest)
	if err != nil {
		return response, fmt.Errorf("%w; run `bench worker` on that machine", err)
	}
	defer httpResponse.Body.Close()
	if httpResponse.StatusCode != http.StatusOK {
		message, _ := io.ReadAll(httpResponse.Body) // The status alone is a sufficient error.
		return response, fmt.Errorf("%s: %s: %s", httpRequest.URL, httpResponse.Status, bytes.TrimSpace(message))
	}
	err = gob.NewDecoder(httpResponse.Body).Decode(&response)
	return response, err
}

func (m Method[Request, Response]) registerHandler(mux *http.ServeMux, handle func(context.Context, Request) (Response, error)) {
	mux.HandleFunc("POST "+string(m), func(writer http.ResponseWriter, httpRequest *http.Request) {
		var request Request
		var response Response
		err := gob.NewDecoder(httpRequest.Body).Decode(&request)
		if err == nil {
			response, err = handle(httpRequest.Context(), request)
		}
		if err != nil {
			http.Error(writer, err.Error(), http.StatusInternalServerError)
			return
		}
		_ = gob.NewEncoder(writer).Encode(response) // The client reports a truncated response.
	})
}

// ClockOffset bounds a worker's history.GetTime minus that of this process.
type ClockOffset struct{ Min, Max time.Duration }

// MeasureClockOffset returns the offset of the worker at address. Its width is at most the shortest round trip.
func MeasureClockOffset(ctx context.Context, client *http.Client, address string) (ClockOffset, error) {
	var offset ClockOffset
	for index := range clockSampleCount {
		sendTime := history.GetTime()
		workerTime, err := getTime.Call(ctx, client, address, false)
		if err != nil {
			return offset, err
		}
		sample := ClockOffset{Min: time.Duration(workerTime - history.GetTime()), Max: time.Duration(workerTime - sendTime)}
		if index == 0 || sample.Max-sample.Min < offset.Max-offset.Min {
			offset = sample
		}
	}
	return offset, nil
}
