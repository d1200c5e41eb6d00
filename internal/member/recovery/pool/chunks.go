package pool

import (
	"io"
	"slices"

	"tidewater.example/tidewater/internal/node/pack"
)

// A bundle has a few kilobytes, which are not worth a request to a bucket. So packs are read in chunks, and the last few
// of those are kept: a reader goes back and forth between a pack's records and its index.
const (
	chunkBytes = 2 << 20
	keptChunks = 4
)

type chunks struct {
	read func(name pack.Name, data []byte, offset int64) error
	kept []chunk // the newest last
}

type chunk struct {
	of     pack.Name
	offset int64
	data   []byte
}

func (c *chunks) at(file pack.Object, offset int64) ([]byte, error) {
	if i := slices.IndexFunc(c.kept, func(k chunk) bool { return k.of == file.Name && k.offset == offset }); i >= 0 {
		return c.kept[i].data, nil
	}
	data := make([]byte, min(chunkBytes, file.Size-offset))
	if err := c.read(file.Name, data, offset); err != nil {
		return nil, err
	}
	c.kept = append(c.kept[max(0, len(c.kept)+1-keptChunks):], chunk{file.Name, offset, data})
	return data, nil
}

// chunkedFile is one pack as an io.ReaderAt.
type chunkedFile struct {
	*chunks
	file pack.Object
}

func (f chunkedFile) ReadAt(b []byte, offset int64) (n int, err error) {
	for n < len(b) {
		at := offset + int64(n)
		if at < 0 || at >= f.file.Size {
			return n, io.EOF
		}
		data, err := f.at(f.file, at/chunkBytes*chunkBytes)
		if err != nil {
			return n, err
		}
		n += copy(b[n:], data[at%chunkBytes:])
	}
	return n, nil
}
