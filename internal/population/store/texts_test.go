package store

import (
	"math/rand/v2"
	"slices"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/population/value"
)

func TestTextsComeBackWhateverTheirEndsShare(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	word := func(longest int) string {
		letters := make([]byte, random.IntN(longest+1))
		for i := range letters {
			letters[i] = "ab"[random.IntN(2)]
		}
		return string(letters)
	}
	for range 500 {
		head, tail := word(3), word(3)
		texts := make([]string, 1+random.IntN(1<<random.IntN(10)))
		for i := range texts {
			texts[i] = head + word(1<<random.IntN(8)) + tail
		}
		p := &packer{stored: []byte{Format}}
		p.addTexts(texts)
		raw := must.Have(decompress(Compressor().EncodeAll(p.raw, p.stored)))
		in, read := value.CursorAt(raw), make([]string, len(texts))
		readTexts(&in, read, Format)
		if !in.Done() || !slices.Equal(read, texts) {
			t.Fatalf("%q came back as %q", texts, read)
		}
		short := value.CursorAt(raw[:random.IntN(len(raw))])
		readTexts(&short, read, Format)
		if !short.Damaged {
			t.Fatalf("a part of %q passed for the whole", texts)
		}
	}
}
