// Package must shortens the steps of a test's set-up that are not what it tests.
package must

// Have returns the result of a call, and panics if the call failed.
func Have[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
