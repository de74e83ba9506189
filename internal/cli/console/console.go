// Package console serves the read-only web console to a browser on the same machine.
//
// A browser cannot easily present the cluster's certificate. So the process that holds it listens
// on loopback, and a random token in the path keeps out other users and other pages. The token is
// not a cookie, since browsers send a host's cookies to all of its ports.
package console

import (
	"context"
	"crypto/rand"
	"crypto/subtle"
	"embed"
	"io/fs"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/pgrekey/pgrekey/internal/cluster/rpc"
	"github.com/pgrekey/pgrekey/internal/control/api"
)

// overviewTimeout leaves time to try a second controller.
const overviewTimeout = 10 * time.Second

//go:embed static
var embeddedFiles embed.FS

// NewHandler returns the console, and the secret path of its page. It calls getOverview from one goroutine at a time.
func NewHandler(getOverview func(context.Context) (*api.Overview, error)) (handler http.Handler, path string) {
	staticFiles, _ := fs.Sub(embeddedFiles, "static") // The name is valid.
	var mutex sync.Mutex
	mux := http.NewServeMux()
	mux.Handle("GET /", http.FileServerFS(staticFiles))
	mux.HandleFunc("GET /overview.json", func(writer http.ResponseWriter, request *http.Request) {
		ctx, cancel := context.WithTimeout(request.Context(), overviewTimeout)
		defer cancel()
		mutex.Lock()
		overview, err := getOverview(ctx)
		if mutex.Unlock(); err != nil {
			const reason = "No majority of the controllers answers. Check the cluster with `pgrekey cluster status`."
			http.Error(writer, reason, http.StatusBadGateway)
			return
		}
		rpc.ServeJSON(func() *api.Overview { return overview })(writer, request)
	})
	token := rand.Text()
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		header := writer.Header()
		header.Set("Content-Security-Policy", "default-src 'self'; img-src data:; base-uri 'none'; frame-ancestors 'none'")
		header.Set("Referrer-Policy", "no-referrer")
		header.Set("X-Content-Type-Options", "nosniff")
		header.Set("Cache-Control", "no-store")
		presented, _, hasSlash := strings.Cut(strings.TrimPrefix(request.URL.Path, "/"), "/")
		if subtle.ConstantTimeCompare([]byte(presented), []byte(token)) != 1 {
			http.Error(writer, "the token is missing or wrong; open the whole URL that `pgrekey console` printed", http.StatusForbidden)
			return
		}
		if !hasSlash { // The page's relative URLs need the slash.
			http.Redirect(writer, request, "/"+token+"/", http.StatusTemporaryRedirect)
			return
		}
		http.StripPrefix("/"+token, mux).ServeHTTP(writer, request)
	}), "/" + token + "/"
}
