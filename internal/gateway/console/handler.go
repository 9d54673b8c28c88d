// Package console is the operator's web console: static files that hold no data, and the recent
// activity that they request with the gateway's token.
package console

import (
	"embed"
	"io/fs"
	"net/http"
)

// PathPrefix is the URL path of the static files.
const PathPrefix = "/console/"

// contentSecurityPolicy allows only the embedded files and requests to the gateway. Trusted Types
// without a policy make the browser refuse to parse any string as HTML, so a claim or a model
// reply stays text even if a view has a bug.
const contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'"

//go:embed static
var embeddedFiles embed.FS

// NewHandler returns the handler of the paths under PathPrefix. It needs no token.
func NewHandler() http.Handler {
	files, err := fs.Sub(embeddedFiles, "static")
	if err != nil {
		panic(err) // The directory name is a valid path.
	}
	fileServer := http.StripPrefix(PathPrefix, http.FileServerFS(files))
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Content-Security-Policy", contentSecurityPolicy)
		writer.Header().Set("X-Content-Type-Options", "nosniff")
		writer.Header().Set("Referrer-Policy", "no-referrer")
		writer.Header().Set("Cache-Control", "no-cache")
		fileServer.ServeHTTP(writer, request)
	})
}
