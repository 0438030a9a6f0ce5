package disk

import (
	"io"
	"log"
	"os"
	"sync/atomic"

	"go.etcd.io/bbolt"
)

// A tripwire is bbolt's logger. When a commit fails, bbolt logs that and then checks the tree, in a goroutine
// beyond the guard's reach. So the log is the only place in which damage can be found before it ends the process.
type tripwire struct {
	bbolt.DefaultLogger
	onError atomic.Pointer[func()]
}

func newTripwire() *tripwire {
	return &tripwire{DefaultLogger: bbolt.DefaultLogger{Logger: log.New(io.Discard, "", 0)}}
}

// Errorf implements bbolt.Logger.
func (w *tripwire) Errorf(string, ...any) {
	if act := w.onError.Swap(nil); act != nil {
		(*act)()
	}
}

// commit is tx.Commit under a guard, for which it panics if the commit fails and the tree is damaged.
func (f *File) commit(tx *bbolt.Tx) error {
	root, size := uint64(tx.Cursor().Bucket().Root()), tx.Size()
	check := func() {
		file, err := os.Open(f.path)
		if err != nil {
			return // That is no sign of damage.
		}
		defer func() { _ = file.Close() }()
		if err := verifyTree(file, root, size); err != nil {
			panic(err)
		}
	}
	w := f.db.Logger().(*tripwire)
	w.onError.Store(&check)
	defer w.onError.Store(nil)
	return tx.Commit()
}
