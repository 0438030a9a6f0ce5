package clients

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"

	"halvard.example/rollcall/test/faults/record"
)

// Member is the holder of a cluster file.
type Member struct {
	File      string
	Name      string
	Authority string   // the file of its certificate
	Replicas  []string // addresses
	TLS       *tls.Config
	http      *atomic.Pointer[http.Client]
}

// LoadMember reads a cluster file and the certificates that it names.
func LoadMember(file string) (*Member, error) {
	file, err := filepath.Abs(file)
	if err != nil {
		return nil, err
	}
	text, err := os.ReadFile(file)
	if err != nil {
		return nil, err
	}
	var fields struct {
		CA, Cert, Key string
		Replicas      []struct{ Address string }
	}
	if err := json.Unmarshal(text, &fields); err != nil {
		return nil, fmt.Errorf("%s: %w", file, err)
	}
	beside := func(path string) string {
		if filepath.IsAbs(path) {
			return path
		}
		return filepath.Join(filepath.Dir(file), path)
	}
	certificate, err := tls.LoadX509KeyPair(beside(fields.Cert), beside(fields.Key))
	if err != nil {
		return nil, err
	}
	authority, err := os.ReadFile(beside(fields.CA))
	if err != nil {
		return nil, err
	}
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(authority)

	m := &Member{File: file, Name: certificate.Leaf.Subject.CommonName, Authority: beside(fields.CA)}
	m.TLS = &tls.Config{Certificates: []tls.Certificate{certificate}, RootCAs: roots, MinVersion: tls.VersionTLS13}
	m.http = new(atomic.Pointer[http.Client])
	m.http.Store(&http.Client{Transport: &http.Transport{TLSClientConfig: m.TLS.Clone(), MaxIdleConnsPerHost: readers}})
	for _, replica := range fields.Replicas {
		m.Replicas = append(m.Replicas, replica.Address)
	}
	return m, nil
}

// Renew has later calls use the certificates that the member's folder holds now.
func (m *Member) Renew() error {
	renewed, err := LoadMember(m.File)
	if err == nil {
		m.http.Store(renewed.http.Load())
	}
	return err
}

// Get fetches a path from one node. It returns an error unless the answer arrives whole.
func (m *Member) Get(ctx context.Context, address, path string) (status int, body []byte, err error) {
	return m.send(ctx, http.MethodGet, address, path, nil)
}

// Post is Get for a request with a body.
func (m *Member) Post(ctx context.Context, address, path string, content []byte) (status int, body []byte, err error) {
	return m.send(ctx, http.MethodPost, address, path, content)
}

// Download begins to fetch a path as over a slow link: the node can send little more than has been read.
func (m *Member) Download(ctx context.Context, address, path string) (io.ReadCloser, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+address+path, nil)
	if err != nil {
		return nil, err
	}
	response, err := (&http.Transport{
		TLSClientConfig: m.TLS.Clone(), ForceAttemptHTTP2: true, DisableKeepAlives: true,
		HTTP2: &http.HTTP2Config{MaxReceiveBufferPerStream: 64 << 10},
	}).RoundTrip(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode != http.StatusOK {
		return nil, errors.Join(fmt.Errorf("%s from %s: %s", path, address, response.Status), response.Body.Close())
	}
	return response.Body, nil
}

func (m *Member) send(
	ctx context.Context, method, address, path string, content []byte,
) (status int, body []byte, err error) {
	request, err := http.NewRequestWithContext(ctx, method, "https://"+address+path, bytes.NewReader(content))
	if err != nil {
		return 0, nil, err
	}
	response, err := m.http.Load().Do(request)
	if err != nil {
		return 0, nil, err
	}
	defer response.Body.Close()
	body, err = io.ReadAll(response.Body)
	return response.StatusCode, body, err
}

// route returns the path of a read.
func route(call *record.Call, phase string) string {
	run := "/v1/runs/" + url.PathEscape(call.Run)
	switch call.Kind {
	case record.ReadRuns, record.ReadDeletions, record.ReadRevocations:
		return "/v1/" + string(call.Kind)
	case record.Visit:
		return "/v1/ready"
	case record.ReadRun:
		return run
	case record.ReadVerdicts:
		return run + "/verdicts?format=csv&phase=" + url.QueryEscape(phase)
	default:
		return run + "/" + string(call.Kind)
	}
}

// ask makes a read at one replica, and fills in its answer. Unlike the command it tries no other,
// so a replica that answers when it should not is found out.
func (m *Member) ask(ctx context.Context, replica string, call *record.Call, phase string) {
	if call.Kind == record.ReadStudy {
		m.readStudy(ctx, replica, call)
	} else if body, ok := m.exchange(ctx, call, http.MethodGet, replica, route(call, phase), nil); ok {
		readAnswer(call, body)
	}
}

// exchange sends one request for a call, and fills in its outcome.
func (m *Member) exchange(
	ctx context.Context, call *record.Call, method, replica, path string, content []byte,
) (body []byte, done bool) {
	status, body, err := m.send(ctx, method, replica, path, content)
	switch {
	case err != nil:
		call.Outcome, call.Message = record.Unknown, err.Error()
	case status == http.StatusOK:
		call.Outcome, call.Message = record.Done, "from "+replica
	default:
		call.Outcome, call.Message = outcomeOf(status, string(body)), fmt.Sprintf("from %s: %d %s",
			replica, status, bytes.TrimSpace(body))
	}
	return body, call.Outcome == record.Done
}

// unavailable tells a fault from the ledger's word that it cannot tell. Only a recovery or an upgrade allows that.
func unavailable(message string) record.Outcome {
	if strings.Contains(message, "no longer knows whether") || strings.Contains(message, record.OtherModel) {
		return record.Broken
	}
	return record.Unknown
}

func outcomeOf(status int, message string) record.Outcome {
	switch {
	case status == http.StatusServiceUnavailable:
		return unavailable(message)
	case status/100 == 4:
		return record.Refused
	default:
		return record.Broken
	}
}
