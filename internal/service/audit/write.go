package audit

import (
	"bytes"
	"cmp"
	"context"
	"encoding/hex"
	"io"
	"slices"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	jsonv1 "github.com/go-json-experiment/json/v1"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/journal/jobs"
	"halvard.example/rollcall/internal/service"
)

// Sign has the cluster sign a run's history, which must be one that this release can verify.
func Sign(ctx context.Context, svc service.Service, run string) (service.SignedHistory, error) {
	signed, err := svc.Sign(ctx, run)
	if err != nil {
		return signed, err
	}
	if err := signed.Verify(); err != nil {
		return signed, fault.From(err).WithFix("if the cluster runs a newer release, export it with that one")
	}
	return signed, nil
}

// Write writes the record of a signed history as indented JSON. It fetches each blob as it comes to it.
func Write(ctx context.Context, w io.Writer, signed service.SignedHistory, blobs jobs.Blobs) error {
	// To look for repeated names, the encoder would have to hold them all.
	encoder := jsontext.NewEncoder(w, jsontext.WithIndent("  "), jsontext.AllowDuplicateNames(true))
	if err := writeMembers(encoder, signed); err != nil {
		return err
	}
	named := contents{}
	named.addEntries(signed.History)
	for s := range section(len(sectionNames)) {
		if err := s.write(ctx, encoder, named, blobs); err != nil {
			return err
		}
	}
	return encoder.WriteToken(jsontext.EndObject)
}

// writeMembers writes an object, and leaves it open.
func writeMembers(encoder *jsontext.Encoder, object any) error {
	encoded, err := jsonv1.Marshal(object)
	decoder := jsontext.NewDecoder(bytes.NewReader(encoded))
	for err == nil && (decoder.StackDepth() != 1 || decoder.PeekKind() != '}') {
		var token jsontext.Token
		token, err = decoder.ReadToken()
		if err == nil {
			err = encoder.WriteToken(token)
		}
	}
	return err
}

func (s section) write(ctx context.Context, encoder *jsontext.Encoder, named contents, blobs jobs.Blobs) error {
	var sums []hashSum
	for sum := range named {
		if named.has(s, sum) {
			sums = append(sums, sum)
		}
	}
	if len(sums) == 0 {
		return nil
	}
	slices.SortFunc(sums, func(a, b hashSum) int { return bytes.Compare(a[:], b[:]) })
	err := cmp.Or(encoder.WriteToken(jsontext.String(sectionNames[s])), encoder.WriteToken(jsontext.BeginObject))
	if err != nil {
		return err
	}
	const blobBytes, mostInFlight = 4 << 20, 32
	for some := range slices.Chunk(sums, parallel.Affordable(blobBytes, mostInFlight)) {
		fetched, err := fetch(ctx, blobs, some)
		for i := 0; err == nil && i < len(some); i++ {
			err = s.writeBlob(encoder, some[i], fetched[i])
			if err == nil && s == populations {
				err = named.addChunks(fetched[i])
			}
		}
		if err != nil {
			return err
		}
	}
	return encoder.WriteToken(jsontext.EndObject)
}

func (s section) writeBlob(encoder *jsontext.Encoder, sum hashSum, blob []byte) error {
	if err := encoder.WriteToken(jsontext.String(hex.EncodeToString(sum[:]))); err != nil {
		return err
	}
	if s.isText() {
		return encoder.WriteToken(jsontext.String(string(blob)))
	}
	return json.MarshalEncode(encoder, blob)
}

// fetch reads some blobs all at once, and checks them against their hashes.
func fetch(ctx context.Context, blobs jobs.Blobs, sums []hashSum) ([][]byte, error) {
	fetched := make([][]byte, len(sums))
	return fetched, parallel.Limited(ctx, len(sums), len(sums), func(ctx context.Context, i int) (err error) {
		hash := hex.EncodeToString(sums[i][:])
		fetched[i], err = blobs.Blob(ctx, hash)
		return cmp.Or(err, checkHash(hash, fetched[i]))
	})
}
