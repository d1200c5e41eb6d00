package gateway

import (
	"fmt"

	"tidewater.example/tidewater/document"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/trade"
)

var errTooManyFiles = malformed(`"files" has at most %d items`, document.MaxFiles)

// together returns the file that stands for a request's "file" or "files", or nil if it has neither.
func together(one *File, several []*File) (*File, error) {
	switch {
	case len(several) == 0:
		return one, nil
	case one != nil:
		return nil, malformed(`give either "file" or "files"`)
	case len(several) > document.MaxFiles:
		return nil, errTooManyFiles
	}
	return &File{parts: several}, nil
}

// parseParts holds the files together to the limit on one's values, since that bounds the work of a request.
func (f *File) parseParts(op entry.Op) (*document.Document, error) {
	var files []*document.Document
	values := 0
	for i, part := range f.parts {
		if part == nil {
			return nil, malformed(`"files/%d" is null`, i)
		}
		file, err := part.parseFor(op)
		if err != nil {
			return nil, inFile(i, err)
		}
		if files = append(files, file); file.JSON {
			values += countValues(part.JSON) + countValues(entry.FileText(part.Base64))
		}
		if values > maxValues {
			return nil, errTooManyValues
		}
	}
	all, err := document.Together(files...)
	if err != nil {
		return nil, malformed(`"files": %v`, err)
	}
	return all, nil
}

func inFile(index int, err error) error {
	p, ok := err.(*Problem) //nolint:errorlint // parseFor wraps none
	if !ok {
		return err
	}
	named := *p
	named.Detail = fmt.Sprintf(`"files/%d": %s`, index, p.Detail)
	return &named
}

// toCompare reads files that are only compared with a write.
func toCompare(one *File, several []*File) (*document.Document, error) {
	file, err := together(one, several)
	if err != nil {
		return nil, err
	}
	return file.parseFor(trade.OpApprove)
}
