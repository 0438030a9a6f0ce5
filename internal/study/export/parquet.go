package export

import (
	"io"
	"runtime"
	"slices"

	"github.com/parquet-go/parquet-go"

	"halvard.example/rollcall/internal/base/parallel"
)

// A parquetWriter gathers batches into row groups, and compresses several of those at once.
type parquetWriter[T Row] struct {
	file *parquet.GenericWriter[T]
	// gathered holds the batches of the next row group, which have this many rows.
	gathered [][]T
	rows     int
	// started counts the row groups so far, and queue holds those that are not written yet, in order.
	started int
	queue   []chan parallel.Commit
}

// groupRows is the least number of rows in the n-th row group. A file has room for only
// 32,767 groups, so they grow, while small ones at first keep all cores busy with little memory.
func groupRows(n int) int { return 16_000 * (1 + n/1000) }

func newParquetWriter[T Row](w io.Writer) *parquetWriter[T] {
	return &parquetWriter[T]{file: parquet.NewGenericWriter[T](w, parquet.Compression(&parquet.Zstd))}
}

func (p *parquetWriter[T]) Prepare(rows []T) (parallel.Commit, error) {
	rows = slices.Clone(rows)
	return func() error {
		p.gathered, p.rows = append(p.gathered, rows), p.rows+len(rows)
		if p.rows < groupRows(p.started) {
			return nil
		}
		p.startGroup()
		const groupBytes = 16 << 20
		atOnce := parallel.Affordable(groupBytes, runtime.GOMAXPROCS(0))
		return p.writeGroups(max(atOnce*groupRows(0)/groupRows(p.started), 1))
	}, nil
}

func (p *parquetWriter[T]) startGroup() {
	group := p.file.BeginRowGroup()
	batches := p.gathered
	done := make(chan parallel.Commit, 1)
	p.gathered = nil
	p.rows = 0
	p.started++
	p.queue = append(p.queue, done)
	go func() {
		err := parallel.Catch(func() error { return fillGroup(group, batches) })
		done <- func() error {
			if err == nil {
				_, err = group.Commit()
			}
			return err
		}
	}()
}

func fillGroup[T Row](group *parquet.ConcurrentRowGroupWriter, batches [][]T) error {
	columns := parquet.NewGenericBuffer[T]()
	for _, rows := range batches {
		if _, err := columns.Write(rows); err != nil {
			return err
		}
	}
	reader := columns.Rows()
	defer reader.Close()
	if _, err := parquet.CopyRows(group, reader); err != nil {
		return err
	}
	return group.Flush()
}

// writeGroups writes the oldest row groups, until no more than the given number are left.
func (p *parquetWriter[T]) writeGroups(left int) error {
	for len(p.queue) > left {
		commit := <-p.queue[0]
		p.queue = p.queue[1:]
		if err := commit(); err != nil {
			return err
		}
	}
	return nil
}

func (p *parquetWriter[T]) Close() error {
	if p.rows > 0 {
		p.startGroup()
	}
	if err := p.writeGroups(0); err != nil {
		return err
	}
	return p.file.Close()
}
