package export

import (
	"io"

	"github.com/parquet-go/parquet-go"

	"halvard.example/rollcall/internal/base/parallel"
)

// A parquetWriter makes one row group of each batch.
type parquetWriter[T Row] struct {
	file *parquet.GenericWriter[T]
}

func newParquetWriter[T Row](w io.Writer) parquetWriter[T] {
	return parquetWriter[T]{parquet.NewGenericWriter[T](w, parquet.Compression(&parquet.Zstd))}
}

func (p parquetWriter[T]) Prepare(rows []T) (parallel.Commit, error) {
	columns := parquet.NewGenericBuffer[T]()
	if _, err := columns.Write(rows); err != nil {
		return nil, err
	}
	group := p.file.BeginRowGroup()
	reader := columns.Rows()
	defer reader.Close()
	if _, err := parquet.CopyRows(group, reader); err != nil {
		return nil, err
	}
	commit := func() error {
		_, err := group.Commit()
		return err
	}
	return commit, group.Flush()
}

func (p parquetWriter[T]) Close() error { return p.file.Close() }
