package traffic

import (
	"context"
	"net/http"

	"github.com/pgrekey/pgrekey/internal/sql/shadow"
)

// CollectSettingNames returns the results of shadow.Recorder.ListSettingNames of the routers that answer. c may be nil.
func (c *Collector) CollectSettingNames(ctx context.Context) (names []string, err error) {
	if c == nil {
		return nil, nil
	}
	responses, err := callRouters[[]string](ctx, c, http.MethodGet, shadow.SettingsPath, nil)
	for _, response := range responses {
		if response.err == nil {
			names = append(names, *response.body...)
		}
	}
	return names, err
}
