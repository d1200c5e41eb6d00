package gateway

import (
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"sync"

	"tidewater.example/tidewater/web/console"
	"tidewater.example/tidewater/web/verifier"
)

// openPages returns all that needs no token. None of it shows anything of the ledger.
func (g *Gateway) openPages() map[string]http.Handler {
	pages := map[string]http.Handler{
		"/healthz":          http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") }),
		"/readyz":           http.HandlerFunc(g.ready),
		"/openapi.json":     jsonPage(OpenAPI),
		"/openapi-3.0.json": jsonPage(openAPI30),
		"/verifier":         http.HandlerFunc(serveVerifier),
	}
	files := console.Files()
	server := http.FileServerFS(files)
	page := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Security-Policy", consolePolicy)
		w.Header().Set("Cross-Origin-Opener-Policy", "same-origin")
		w.Header().Set("Referrer-Policy", "same-origin")
		server.ServeHTTP(w, r)
	})
	pages["/"] = page
	names, _ := fs.Glob(files, "*") // the pattern is valid
	for _, name := range names {
		pages["/"+name] = page
	}
	return pages
}

// serveVerifier leaves the page its own policy, which it carries so that a saved copy has it too.
func serveVerifier(w http.ResponseWriter, _ *http.Request) {
	w.Header().Set("Content-Security-Policy", "frame-ancestors 'none'")
	w.Header().Set("Content-Type", "text/html; charset=utf-8")
	_, _ = io.WriteString(w, verifier.Page) // the reader's loss
}

func jsonPage(build func() []byte) http.Handler {
	text := sync.OnceValue(build)
	return http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header()["Content-Type"] = jsonType
		_, _ = w.Write(text()) // the reader's loss
	})
}
