package wire

import (
	"context"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
)

// A read of the journal normally waits for a quorum. The calls of one session need that only once: every answer says
// how far its replica had got, and each later call asks for no less. So a session sees all that was saved before it
// began, and all that it has saved or seen since.
const (
	// seenHeader has an index in the log. It is followed by confirmedMark if a quorum has vouched for that.
	seenHeader    = "Rollcall-Seen"
	confirmedMark = " confirmed"
)

type session struct {
	mu        sync.Mutex
	seen      uint64
	confirmed bool
	// lost is set once it has had an answer that does not say, as from an earlier release.
	lost bool
}

type sessionKey struct{}

// WithSession begins a session. It must not outlast one operation, such as a command.
func WithSession(ctx context.Context) context.Context {
	return context.WithValue(ctx, sessionKey{}, &session{})
}

// WithoutSession returns a context for a call that asks how a node is now.
func WithoutSession(ctx context.Context) context.Context {
	return context.WithValue(ctx, sessionKey{}, nil)
}

// inSession marks a request, and returns what to tell of its answer.
func inSession(request *http.Request) (answered func(*http.Response)) {
	s, ok := request.Context().Value(sessionKey{}).(*session)
	if !ok {
		return func(*http.Response) {}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	request.Header.Set(seenHeader, formatSeen(s.seen, s.confirmed && !s.lost))
	return func(response *http.Response) {
		seen, confirmed, err := parseSeen(response.Header)
		s.mu.Lock()
		defer s.mu.Unlock()
		s.seen, s.confirmed = max(s.seen, seen), s.confirmed || confirmed
		s.lost = s.lost || err != nil && response.StatusCode != http.StatusServiceUnavailable
	}
}

func formatSeen(index uint64, confirmed bool) string {
	if confirmed {
		return strconv.FormatUint(index, 10) + confirmedMark
	}
	return strconv.FormatUint(index, 10)
}

func parseSeen(header http.Header) (index uint64, confirmed bool, err error) {
	number, confirmed := strings.CutSuffix(header.Get(seenHeader), confirmedMark)
	index, err = strconv.ParseUint(number, 10, 64)
	return index, confirmed && err == nil, err
}

// A Visit is one call of a session, as its server sees it.
type Visit struct {
	// Seen is the entry that a read must reflect. Unless Confirmed is set, it needs a quorum as well.
	Seen      uint64
	Confirmed bool
	// Quorate is to be set once a quorum has confirmed a read.
	Quorate atomic.Bool
}

type visitKey struct{}

// VisitOf returns nil unless ctx is that of a session's call.
func VisitOf(ctx context.Context) *Visit {
	visit, _ := ctx.Value(visitKey{}).(*Visit)
	return visit
}

// Sessions serves the calls of sessions, and others as they are.
// No answer may reflect a later entry than reached gives.
func Sessions(reached func() uint64, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		seen, confirmed, err := parseSeen(r.Header)
		if err != nil {
			next.ServeHTTP(w, r)
			return
		}
		visit := &Visit{Seen: seen, Confirmed: confirmed}
		stamped := &stampedWriter{ResponseWriter: w, stamp: sync.OnceFunc(func() {
			quorate := visit.Quorate.Load()
			w.Header().Set(seenHeader, formatSeen(reached(), quorate))
		})}
		next.ServeHTTP(stamped, r.WithContext(context.WithValue(r.Context(), visitKey{}, visit)))
		stamped.stamp()
	})
}

// A stampedWriter calls stamp just before its answer begins.
type stampedWriter struct {
	http.ResponseWriter
	stamp func()
}

func (s *stampedWriter) WriteHeader(status int) {
	if status >= http.StatusOK {
		s.stamp()
	}
	s.ResponseWriter.WriteHeader(status)
}

func (s *stampedWriter) Write(data []byte) (int, error) {
	s.stamp()
	return s.ResponseWriter.Write(data)
}

// FlushError serves [http.ResponseController.Flush].
func (s *stampedWriter) FlushError() error {
	s.stamp()
	return http.NewResponseController(s.ResponseWriter).Flush()
}

// Unwrap serves the rest of [http.ResponseController].
func (s *stampedWriter) Unwrap() http.ResponseWriter { return s.ResponseWriter }
