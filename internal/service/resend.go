package service

import (
	"context"
	"errors"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/population"
)

// MissingChunks is the code of a write that named an inventory chunk which the journal lacks.
const MissingChunks fault.Code = "missing-chunks"

// askForChunks words the failure of a write that needs a blob which the journal lacks.
func askForChunks(err error) error {
	if errors.Is(err, journal.ErrNoBlob) {
		return fault.BadInputf("%s", fault.From(err).Message).WithCode(MissingChunks).
			WithFix("upload the missing chunks, and ask again with a new request id")
	}
	return err
}

// Resending makes a write that names an uploaded population, and must not fix its own request id.
//
// Upload skips the chunks that other runs have, and deleting those runs takes the chunks away.
// Only the client still has them then, so it sends them and asks again.
func Resending[T any](ctx context.Context, s Service, p *population.Population, write func() (T, error)) (T, error) {
	if p == nil {
		return write()
	}
	return resending(write, func() error {
		_, err := Upload(ctx, s, p)
		return err
	})
}

// SendingFirst is Resending for a write that names some blobs, which it uploads.
func SendingFirst[T any](ctx context.Context, s Service, blobs [][]byte, write func() (T, error)) (none T, _ error) {
	send := func() (err error) {
		for i := 0; err == nil && i < len(blobs); i++ {
			err = s.PutBlobs(ctx, blobs[i:i+1])
		}
		return err
	}
	if err := send(); err != nil {
		return none, err
	}
	return resending(write, send)
}

func resending[T any](write func() (T, error), send func() error) (T, error) {
	const mostTries = 20 // Each one that fails has lost a race against another deletion.
	for tries := 1; ; tries++ {
		result, err := write()
		if fault.CodeOf(err) != MissingChunks || tries == mostTries {
			return result, err
		}
		if err := send(); err != nil {
			return result, err
		}
	}
}
