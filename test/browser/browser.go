// Package browser opens a page in headless Chromium, for tests.
package browser

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/cdproto/input"
	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/base/shorttest"
)

const (
	// Width is that of the window, in CSS pixels.
	Width        = 1280
	height       = 1400
	startTimeout = time.Minute
	waitTimeout  = time.Minute
	pollInterval = 100 * time.Millisecond
)

// Page is one tab. Its methods fail the test on any error.
type Page struct {
	t   *testing.T
	ctx context.Context

	mutex    sync.Mutex
	messages []string
}

// OpenPage loads url in $PGREKEY_TEST_BROWSER, or in the chromium on PATH. Without either it skips the test.
func OpenPage(t *testing.T, url string) *Page {
	t.Helper()
	shorttest.SkipServerTest(t)
	configured := os.Getenv("PGREKEY_TEST_BROWSER")
	path, err := exec.LookPath(cmp.Or(configured, "chromium"))
	if err != nil && configured == "" {
		t.Skip("install chromium, or set PGREKEY_TEST_BROWSER")
	}
	require.NoError(t, err)
	// chromedp disables the sandbox only for root, as which Chromium does not start with it.
	ctx, stopBrowser := chromedp.NewExecAllocator(context.Background(), append(chromedp.DefaultExecAllocatorOptions[:],
		chromedp.ExecPath(path), chromedp.WindowSize(Width, height), chromedp.WSURLReadTimeout(startTimeout),
		chromedp.DisableGPU, chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true))...)
	t.Cleanup(stopBrowser)
	ctx, closeTab := chromedp.NewContext(ctx)
	t.Cleanup(closeTab)
	page, messages := &Page{t: t, ctx: ctx}, chromedp.Console(ctx)
	go func() {
		for message, err := range messages {
			if err != nil {
				return
			}
			page.mutex.Lock()
			page.messages = append(page.messages, message.Text)
			page.mutex.Unlock()
		}
	}()
	require.NoError(t, chromedp.Do(ctx, chromedp.Navigate(url)))
	return page
}

// ListMessages returns what the browser has logged, including exceptions and failed or blocked requests.
func (p *Page) ListMessages() []string {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.messages
}

// Evaluate returns the value of a JavaScript expression.
func Evaluate[Value any](p *Page, expression string) Value {
	p.t.Helper()
	value, err := chromedp.Run(p.ctx, chromedp.Evaluate[Value](expression))
	require.NoError(p.t, err, expression)
	return value
}

// GetText returns the visible text of the element with id.
func (p *Page) GetText(id string) string {
	p.t.Helper()
	return Evaluate[string](p, fmt.Sprintf("(element => element.hidden ? '' : element.innerText)(document.getElementById(%q))", id))
}

// WaitForText waits until GetText contains expected.
func (p *Page) WaitForText(id, expected string) {
	p.t.Helper()
	text := p.GetText(id)
	for deadline := time.Now().Add(waitTimeout); !strings.Contains(text, expected) && time.Now().Before(deadline); text = p.GetText(id) {
		time.Sleep(pollInterval)
	}
	require.Contains(p.t, text, expected, p.ListMessages())
}

// MoveMouse points at the first canvas in the element with id. x and y are shares of its size.
func (p *Page) MoveMouse(id string, x, y float64) {
	p.t.Helper()
	box := Evaluate[struct{ X, Y, Width, Height float64 }](p,
		fmt.Sprintf("document.querySelector('#%s canvas').getBoundingClientRect().toJSON()", id))
	require.NoError(p.t,
		chromedp.Do(p.ctx, chromedp.MouseEvent(input.DispatchMouseEventTypeMouseMoved, box.X+x*box.Width, box.Y+y*box.Height)))
}

// SetWidth resizes the window to width CSS pixels.
func (p *Page) SetWidth(width int64) {
	p.t.Helper()
	require.NoError(p.t, chromedp.Do(p.ctx, chromedp.EmulateViewport(width, height)))
}

// WaitUntil waits until the JavaScript expression condition is true.
func (p *Page) WaitUntil(condition string) {
	p.t.Helper()
	for deadline := time.Now().Add(waitTimeout); !Evaluate[bool](p, condition); time.Sleep(pollInterval) {
		require.True(p.t, time.Now().Before(deadline), "timed out waiting until %s: %v", condition, p.ListMessages())
	}
}

// MeasureColorShare returns the share of the pixels of the first canvas in the element with id that have color, as 0xRRGGBB.
func (p *Page) MeasureColorShare(id string, color int) float64 {
	p.t.Helper()
	return Evaluate[float64](p, fmt.Sprintf(`(canvas => {
		const pixels = new DataView(canvas.getContext("2d").getImageData(0, 0, canvas.width, canvas.height).data.buffer);
		let matchCount = 0;
		for (let offset = 0; offset < pixels.byteLength; offset += 4) matchCount += pixels.getUint32(offset) >>> 8 === %d;
		return matchCount / (canvas.width * canvas.height);
	})(document.querySelector("#%s canvas"))`, color, id))
}
