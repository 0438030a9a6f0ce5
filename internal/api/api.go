// Package api carries the journal's and the service's interfaces over HTTP.
//
// Each interface has a function that mounts its routes and a client that implements it:
//
//	service.Service   Mount          Client          operators and viewers to replicas
//	journal.Journal   MountJournal   JournalClient   coordinators to replicas
//	service.Compute   MountCompute   ComputeClient   replicas to coordinators
//
// Only the first is a public interface, documented in docs/reference/api.md. Any node of
// the right role can answer any call, so a client turns to another when one fails.
package api

import (
	"io"
	"net/http"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/transport/wire"
)

// answer makes a handler of a function whose result is sent as JSON.
func answer[T any](ask func(*http.Request) (T, error)) wire.Handler {
	return answerBy(ask, func(w http.ResponseWriter, result T) error { return wire.WriteJSON(w, result) })
}

// answerBytes makes a handler of a function whose result is sent as it is.
func answerBytes(ask func(*http.Request) ([]byte, error)) wire.Handler {
	return answerBy(ask, wire.WriteBytes)
}

func answerBy[T any](ask func(*http.Request) (T, error), send func(http.ResponseWriter, T) error) wire.Handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		result, err := ask(r)
		if err != nil {
			return err
		}
		return send(w, result)
	}
}

// answerBlobs makes a handler of a function whose results are sent as joinBlobs would have them, without the copy.
func answerBlobs(repetitive bool, ask func(*http.Request) ([][]byte, error)) wire.Handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		blobs, err := ask(r)
		if err != nil {
			return err
		}
		return wire.WriteLarge(w, r, joinedBytes(blobs), repetitive, func(w io.Writer) error {
			const atOnce = 32
			for some := range slices.Chunk(blobs, atOnce) {
				if _, err := w.Write(joinBlobs(some)); err != nil {
					return err
				}
			}
			return nil
		})
	}
}

func joinedBytes(blobs [][]byte) (size int) {
	for _, blob := range blobs {
		size += protowire.SizeBytes(len(blob))
	}
	return size
}

// joinBlobs writes each blob after its length as a varint.
func joinBlobs(blobs [][]byte) []byte {
	joined := make([]byte, 0, joinedBytes(blobs))
	for _, blob := range blobs {
		joined = protowire.AppendBytes(joined, blob)
	}
	return joined
}

func splitBlobs(joined []byte) ([][]byte, error) {
	const most = 1 << 16
	var blobs [][]byte
	for len(joined) > 0 {
		if len(blobs) == most {
			return nil, fault.BadInputf("there are over %d blobs", most)
		}
		blob, n := protowire.ConsumeBytes(joined)
		if n <= 1 {
			return nil, fault.BadInputf("blob %d is empty or cut short", len(blobs)+1)
		}
		blobs, joined = append(blobs, slices.Clip(blob)), joined[n:]
	}
	return blobs, nil
}
