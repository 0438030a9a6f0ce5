package parallel

import (
	"fmt"
	"runtime/debug"
)

// A Panic is an error that stands for a panic, so that one run's bug does not end a whole process.
type Panic struct { //nolint:errname // It reads better than PanicError.
	Value any
	Stack []byte
}

func (p *Panic) Error() string { return fmt.Sprint("panic: ", p.Value) }

// Catch calls work, and returns its panic as an error.
func Catch(work func() error) (err error) {
	defer func() {
		switch value := recover().(type) {
		case nil:
		case *Panic:
			err = value
		default:
			err = &Panic{value, debug.Stack()}
		}
	}()
	return work()
}
