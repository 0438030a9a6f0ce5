package service

import "context"

// Blobs implements Service.
func (l *Local) Blobs(ctx context.Context, hashes []string) ([][]byte, error) {
	if err := l.Ready(ctx); err != nil {
		return nil, err
	}
	return l.store.Blobs(ctx, hashes)
}
