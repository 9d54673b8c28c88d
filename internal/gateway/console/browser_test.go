package console_test

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	devtools "github.com/chromedp/cdproto/browser"
	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/require"
)

var screenshotDirectory = flag.String("screenshots", "", "directory in which the browser test saves a PNG of each page")

const (
	waitTimeout = time.Minute
	// viewportWidth is what a window of 1280 pixels leaves beside its scroll bar, which headless Chromium hides.
	viewportWidth = 1265
	phoneWidth    = 390
	pollInterval  = 50 * time.Millisecond
)

// browser is one tab of headless Chromium. Its methods fail the test on an error.
type browser struct {
	t   *testing.T
	ctx context.Context

	mutex sync.Mutex
	// errors holds uncaught exceptions and policy violations, but not failed requests.
	errors []string
}

func startBrowser(t *testing.T) *browser {
	path, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("chromium is not on PATH")
	}
	allocatorContext, stopAllocator := chromedp.NewExecAllocator(context.Background(), append(chromedp.DefaultExecAllocatorOptions[:],
		chromedp.ExecPath(path), chromedp.StartTimeout(waitTimeout),
		chromedp.Flag("no-sandbox", os.Geteuid() == 0),
		chromedp.Flag("disable-background-networking", true), chromedp.Flag("disable-component-update", true),
		chromedp.Flag("disable-sync", true), chromedp.Flag("disable-quic", true), chromedp.NoFirstRun,
		chromedp.Flag("allow-insecure-localhost", true),
	)...)
	t.Cleanup(stopAllocator)
	ctx, closeTab := chromedp.NewContext(allocatorContext)
	t.Cleanup(closeTab)
	b := &browser{t: t, ctx: ctx}
	messages := chromedp.Console(ctx)
	go func() {
		for message, err := range messages {
			if err != nil {
				return
			}
			if message.Source != "network" && (message.Type == "error" || message.Type == chromedp.ConsoleException) {
				b.mutex.Lock()
				b.errors = append(b.errors, message.Text)
				b.mutex.Unlock()
			}
		}
	}()
	b.runActions(chromedp.EmulateViewport(viewportWidth, 800))
	return b
}

func (b *browser) listErrors() []string {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return slices.Clone(b.errors)
}

func (b *browser) runActions(steps ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	ctx, cancel := context.WithTimeout(b.ctx, waitTimeout)
	defer cancel()
	require.NoError(b.t, chromedp.Do(ctx, steps...))
}

func (b *browser) evaluateScript(expression string) any {
	b.t.Helper()
	value, err := chromedp.Run(b.ctx, chromedp.Evaluate[any](expression))
	require.NoError(b.t, err)
	return value
}

// clickElement waits until the element is enabled. Unlike a pointer, it does not scroll the page.
func (b *browser) clickElement(selector string) {
	b.t.Helper()
	b.waitForScript(fmt.Sprintf("document.querySelector(%q)?.matches(':disabled') === false", selector))
	b.evaluateScript(fmt.Sprintf("document.querySelector(%q).click(), true", selector))
}

// scrollToElement returns the coordinates of the element's center in the viewport.
func (b *browser) scrollToElement(selector string) []float64 {
	b.t.Helper()
	center, err := chromedp.Run(b.ctx, chromedp.Evaluate[[]float64](fmt.Sprintf(`{
		const element = document.querySelector(%q);
		element.scrollIntoView({ block: "center" });
		const box = element.getBoundingClientRect();
		[box.x + box.width / 2, box.y + box.height / 2];
	}`, selector)))
	require.NoError(b.t, err)
	return center
}

// sendSecondClick sends the mouse events of the second half of a double click to the position of an element.
func (b *browser) sendSecondClick(selector string) {
	b.t.Helper()
	center := b.scrollToElement(selector)
	b.runActions(chromedp.MouseEvent("mousePressed", center[0], center[1], chromedp.ButtonLeft, chromedp.ClickCount(2)),
		chromedp.MouseEvent("mouseReleased", center[0], center[1], chromedp.ButtonLeft, chromedp.ClickCount(2)))
}

// clickDuringRefresh holds the mouse button down on an element until the page has received new activity.
func (b *browser) clickDuringRefresh(selector string) {
	b.t.Helper()
	center := b.scrollToElement(selector)
	b.runActions(chromedp.MouseEvent("mousePressed", center[0], center[1], chromedp.ButtonLeft, chromedp.ClickCount(1)))
	b.evaluateScript("performance.clearResourceTimings(), true")
	b.waitForScript(`performance.getEntriesByType("resource").length > 0`)
	b.runActions(chromedp.MouseEvent("mouseReleased", center[0], center[1], chromedp.ButtonLeft, chromedp.ClickCount(1)))
}

func (b *browser) fillInput(name, value string) {
	b.t.Helper()
	b.evaluateScript(fmt.Sprintf("document.getElementsByName(%q)[0].value = %q", name, value))
}

func (b *browser) waitForScript(condition string) {
	b.t.Helper()
	for deadline := time.Now().Add(waitTimeout); b.evaluateScript(condition) != true; time.Sleep(pollInterval) {
		require.True(b.t, time.Now().Before(deadline), "condition %s; banners %q; errors %q", condition, b.readTexts(".banner"), b.listErrors())
	}
}

func (b *browser) submitForm(selector, value string) {
	b.t.Helper()
	b.runActions(chromedp.SendKeys(chromedp.CSS(selector+" input"), value+kb.Enter))
}

// readTexts returns the text content of each visible element that matches selector.
func (b *browser) readTexts(selector string) []string {
	b.t.Helper()
	texts, err := chromedp.Run(b.ctx, chromedp.Evaluate[[]string](fmt.Sprintf(
		"[...document.querySelectorAll(%q)].filter((element) => element.checkVisibility()).map((element) => element.textContent)", selector)))
	require.NoError(b.t, err)
	return texts
}

func (b *browser) waitForTexts(selector string, expected ...string) {
	b.t.Helper()
	for deadline := time.Now().Add(waitTimeout); time.Now().Before(deadline); time.Sleep(pollInterval) {
		if slices.Equal(b.readTexts(selector), expected) {
			return
		}
	}
	require.Equal(b.t, expected, b.readTexts(selector), "selector %s; banners %q; errors %q", selector, b.readTexts(".banner"), b.listErrors())
}

// downloadFile clicks selector and returns the content of the file that the browser saves.
func (b *browser) downloadFile(selector string) []byte {
	b.t.Helper()
	directory := b.t.TempDir()
	_, err := chromedp.CallBrowser(b.ctx, devtools.SetDownloadBehavior, devtools.SetDownloadBehaviorParams{
		Behavior: devtools.SetDownloadBehaviorBehaviorAllow, DownloadPath: directory,
	})
	require.NoError(b.t, err)
	b.runActions(chromedp.Click(chromedp.CSS(selector)))
	var content []byte
	require.Eventually(b.t, func() bool {
		// The browser renames the file when it is complete.
		if paths, _ := filepath.Glob(filepath.Join(directory, "[^.]*")); len(paths) == 1 && filepath.Ext(paths[0]) != ".crdownload" {
			content, _ = os.ReadFile(paths[0])
		}
		return len(content) > 0
	}, waitTimeout, pollInterval)
	return content
}

func (b *browser) saveScreenshot(name string) {
	b.t.Helper()
	if *screenshotDirectory == "" {
		return
	}
	image, err := chromedp.Run(b.ctx, chromedp.FullScreenshot(100))
	require.NoError(b.t, err)
	require.NoError(b.t, os.MkdirAll(*screenshotDirectory, 0o755))
	require.NoError(b.t, os.WriteFile(filepath.Join(*screenshotDirectory, name+".png"), image, 0o644))
}
