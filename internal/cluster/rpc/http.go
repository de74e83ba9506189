package rpc

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/pgrekey/pgrekey/internal/base/auth"
)

const maxErrorBodySize = 4096

// NewHTTPClient returns a client for the controllers' admin API.
func NewHTTPClient(credentials *auth.Credentials) *http.Client {
	return NewHTTPClientWithTimeout(credentials, 0)
}

// NewHTTPClientWithTimeout is NewHTTPClient, but the connection and the handshake each fail after connectTimeout, unless it is 0.
func NewHTTPClientWithTimeout(credentials *auth.Credentials, connectTimeout time.Duration) *http.Client {
	dialer := *tcpDialer
	dialer.Timeout = connectTimeout
	return &http.Client{Transport: &http.Transport{
		DialContext: dialer.DialContext, TLSClientConfig: credentials.BuildClientTLSConfig(), TLSHandshakeTimeout: connectTimeout,
		IdleConnTimeout: 10 * time.Second,
	}}
}

// FetchJSON decodes the response to a GET request for path at address (host:port).
func FetchJSON[T any](ctx context.Context, client *http.Client, address, path string) (*T, error) {
	return CallJSON[T](ctx, client, http.MethodGet, address, path, nil)
}

// CallJSON is FetchJSON for any method. The request has the JSON form of body, unless that is nil.
func CallJSON[T any](ctx context.Context, client *http.Client, method, address, path string, body any) (*T, error) {
	var encoded bytes.Buffer
	if body != nil {
		if err := json.NewEncoder(&encoded).Encode(body); err != nil {
			return nil, err
		}
	}
	request, err := http.NewRequestWithContext(ctx, method, "https://"+address+path, &encoded)
	if err != nil {
		return nil, err
	}
	response, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		body, _ := io.ReadAll(io.LimitReader(response.Body, maxErrorBodySize)) // The status alone is a sufficient error.
		return nil, fmt.Errorf("%s %s: %s: %s", method, request.URL, response.Status, bytes.TrimSpace(body))
	}
	value := new(T)
	if err := json.NewDecoder(response.Body).Decode(value); err != nil {
		return nil, fmt.Errorf("%s %s: %w", method, request.URL, err)
	}
	return value, nil
}

// ServeJSON returns a handler that responds with the result of getValue.
func ServeJSON[T any](getValue func() T) http.HandlerFunc {
	return func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(writer).Encode(getValue()) // An error means that the client has disconnected.
	}
}
