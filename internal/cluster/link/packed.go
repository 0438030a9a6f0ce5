package link

import (
	"encoding"
	"errors"
	"slices"

	"github.com/klauspost/compress/zstd"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/sim/engine"
)

// Cues and tasks are mostly shares, and each goes to every worker. So the leader compresses them, once.

var unpacker = must.Have(zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(1<<31)))

var packer = newPacker()

func newPacker() *zstd.Encoder {
	const atOnce = 4
	p := must.Have(zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithWindowSize(1<<16),
		zstd.WithAllLitEntropyCompression(true), zstd.WithEncoderConcurrency(atOnce), zstd.WithLowerEncoderMem(true)))
	p.EncodeAll([]byte{0}, nil) // Its first use makes a channel, which must not belong to the bubble of one test.
	return p
}

// The first byte says whether the rest is compressed.
const plain, compressed = 0, 1

// Pack returns the form in which a cue or a task travels.
func Pack(value encoding.BinaryMarshaler) ([]byte, error) {
	const worthCompressing = 1 << 11
	data, err := value.MarshalBinary()
	if len(data) < worthCompressing {
		return append([]byte{plain}, data...), err
	}
	return packer.EncodeAll(data, append(make([]byte, 0, len(data)/2), compressed)), err
}

// Unpack reads what Pack wrote.
func Unpack(packed []byte, value encoding.BinaryUnmarshaler) (err error) {
	if len(packed) == 0 {
		return errors.New("the order is empty")
	}
	data := packed[1:]
	if packed[0] == compressed {
		data, err = unpacker.DecodeAll(data, nil)
	}
	if err != nil {
		return err
	}
	return value.UnmarshalBinary(data)
}

// Bytes are packed as they are.
type Bytes []byte

// MarshalBinary returns them.
func (b Bytes) MarshalBinary() ([]byte, error) { return b, nil }

// UnmarshalBinary keeps them.
func (b *Bytes) UnmarshalBinary(data []byte) error {
	*b = data
	return nil
}

// A Task keeps the form in which it travels.
type Task struct {
	*engine.Task
	Packed []byte
}

// NewTask packs one, which nobody may change from then on.
func NewTask(task *engine.Task) (*Task, error) {
	packed, err := Pack(task)
	return &Task{task, packed}, err
}

// MarshalBinary is called for each link.
func (t *Task) MarshalBinary() ([]byte, error) { return t.Packed, nil }

// UnmarshalBinary reads what MarshalBinary wrote.
func (t *Task) UnmarshalBinary(packed []byte) error {
	*t = Task{new(engine.Task), slices.Clone(packed)}
	return Unpack(packed, t.Task)
}
