// Package must shortens the calls that only a bug could fail, and the steps of a test's set-up.
package must

// Have returns the result of a call, and panics if the call failed.
func Have[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
