package console

import (
	"context"
	"crypto/rand"
	"crypto/subtle"
	"errors"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/study/observe"
)

// Config says how to serve the console.
type Config struct {
	// Port is on loopback. Zero takes a free one.
	Port uint16
	// Patience is how long a page waits for a quorum.
	Patience time.Duration
	// ReadOnly is set for a viewer, who is offered nothing that writes.
	ReadOnly bool
	// Release is this program's version.
	Release string
	// Signals, if it has a log, are set beside each run.
	Signals observe.Signals
	// Ready is given the console's address once it listens. The address holds the secret.
	Ready func(address string) error
}

// Serve shows what svc can read, and makes rehearsals with it, until ctx ends.
//
// It acts with the certificate of whoever started it, so it listens on loopback only
// and answers only below a secret path. A cookie would not do: a browser sends
// that to every port of the host, and so to other users' programs.
func Serve(ctx context.Context, svc service.Service, cfg Config) error {
	listener, err := net.Listen("tcp", net.JoinHostPort("127.0.0.1", strconv.Itoa(int(cfg.Port))))
	if err != nil {
		return fault.BadInputf("cannot serve the console: %w", err).WithFix("choose another port, or none")
	}
	defer listener.Close()
	secret, pages := rand.Text(), newPages(ctx, svc, cfg)
	defer pages.searches.close()
	go liveTemplates() // The first page need not wait for them.
	server := &http.Server{
		Handler:           guard(secret, pages.routes()),
		BaseContext:       func(net.Listener) context.Context { return ctx },
		ReadHeaderTimeout: 10 * time.Second,
		IdleTimeout:       time.Minute,
	}
	if err := cfg.Ready("http://" + listener.Addr().String() + "/" + secret + "/"); err != nil {
		return err
	}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })() // Serve reports what matters.
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// guard passes on the requests that know the secret, without it. Only the console's own pages may write.
func guard(secret string, next http.Handler) http.Handler {
	next = http.StripPrefix("/"+secret, http.NewCrossOriginProtection().Handler(next))
	policy := contentPolicy() + "; frame-ancestors 'none'"
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		header := w.Header()
		header.Set("Content-Security-Policy", policy)
		header.Set("Cross-Origin-Resource-Policy", "same-origin")
		header.Set("X-Content-Type-Options", "nosniff")
		header.Set("Referrer-Policy", "no-referrer")
		header.Set("Cache-Control", "no-store")

		// Another site can point its own name at loopback. Any port will do, for the sake of SSH tunnels.
		local := slices.Contains([]string{"127.0.0.1", "localhost", "::1"}, (&url.URL{Host: r.Host}).Hostname())
		given, _, below := strings.Cut(strings.TrimPrefix(r.URL.Path, "/"), "/")
		switch {
		case !local || subtle.ConstantTimeCompare([]byte(given), []byte(secret)) != 1:
			http.Error(w, "Open the whole address that `rollcall console` printed.", http.StatusForbidden)
		case !below:
			http.Redirect(w, r, "/"+secret+"/", http.StatusSeeOther)
		default:
			next.ServeHTTP(w, r)
		}
	})
}
