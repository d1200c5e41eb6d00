package gateway

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"mime"
	"net/http"
	"reflect"
	"slices"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/document"
	"tidewater.example/tidewater/internal/canonical"
)

const (
	// freeBody is the size up to which a body counts against no limit but that of the requests.
	freeBody = 4 << 10
	// bodyPiece is the most by which a body of unknown length grows at a time.
	bodyPiece = 1 << 20
)

// readBody reads a JSON body, and counts what it holds against the memory for bodies.
func (c *call) readBody() ([]byte, error) {
	if err := checkBodyType(c.r.Header); err != nil {
		return nil, err
	}
	limit, size := c.route.maxBody, c.r.ContentLength
	switch {
	case size > limit:
		return nil, tooLarge(limit)
	case size >= 0:
		if err := c.makeRoom(size); err != nil {
			return nil, err
		}
		body := make([]byte, size)
		_, err := io.ReadFull(c.r.Body, body)
		return body, cutShort(err)
	}
	// With no length given, room is taken as the body comes, so a small one is never taken for the largest.
	var pieces [][]byte
	for size = 0; size <= limit; {
		step := min(max(size, freeBody), bodyPiece, limit+1-size)
		if err := c.makeRoom(size + step); err != nil {
			return nil, err
		}
		piece := bytes.NewBuffer(make([]byte, 0, step+bytes.MinRead))
		n, err := piece.ReadFrom(io.LimitReader(c.r.Body, step))
		if pieces, size = append(pieces, piece.Bytes()), size+n; n < step || err != nil {
			return slices.Concat(pieces...), cutShort(err)
		}
	}
	return nil, tooLarge(limit)
}

func checkBodyType(header http.Header) error {
	if kind := header.Get("Content-Type"); kind != "application/json" {
		if parsed, _, _ := mime.ParseMediaType(kind); parsed != "application/json" {
			return refuse(http.StatusUnsupportedMediaType, "content-type", "send the body with 'Content-Type: application/json', not %.60q", kind)
		}
	}
	if coding := header.Get("Content-Encoding"); coding != "" && !strings.EqualFold(coding, "identity") {
		return refuse(http.StatusUnsupportedMediaType, "content-type", "send the body as it is, not with 'Content-Encoding: %.60s'", coding)
	}
	return nil
}

func tooLarge(limit int64) error {
	return refuse(http.StatusRequestEntityTooLarge, "too-large", "the body of this request may have %d bytes at most", limit)
}

// cutShort is no refusal: a slow link or a proxy is at fault, and the same request may well work.
func cutShort(err error) error {
	if err == nil {
		return nil
	}
	return newProblem(http.StatusRequestTimeout, client.NotNow, "cut-short", "the body did not arrive whole: "+err.Error())
}

// makeRoom raises what the request holds to the size of its body. Large documents have memory of their
// own, so that they cannot crowd out ordinary writes.
func (c *call) makeRoom(size int64) error {
	switch {
	case size <= freeBody:
		return nil
	case size <= maxBody+1: // the one more shows that a body of unknown length is too long
		return c.take(c.bodies, size-c.holding(c.bodies), "bytes of requests")
	}
	return c.take(c.fileBodies, size-c.holding(c.fileBodies), "large documents")
}

// decodeLarge decodes a body that holds a document. The decoder's check for repeated keys takes many times
// a text's size, so the document and any receipt are cut out first, and left to their own parsers. What
// remains is held to the limit of any other body.
func decodeLarge(body []byte, in any) error {
	if hasTooManyValues(body) {
		return errTooManyValues
	}
	syntax := jsontext.NewDecoder(bytes.NewBuffer(body), jsontext.AllowDuplicateNames(true))
	if _, err := syntax.ReadValue(); err != nil && !errors.Is(err, io.EOF) {
		return bodyProblem(err)
	}
	var receipt canonical.Span
	files := make([]canonical.Span, 1) // in the order of filesOf
	for name, value := range (canonical.Span{Value: body}).Members() {
		switch name {
		case "file":
			files[0] = value
		case "files":
			for item := range value.Items() {
				if files = append(files, item); len(files) > 1+document.MaxFiles {
					return errTooManyFiles
				}
			}
		case "receipt":
			receipt = value
		}
	}
	cuts, left := []canonical.Span{receipt}, len(body)-len(receipt.Value)
	for _, file := range files {
		inPlace, inBase64 := contentOf(file)
		cuts, left = append(cuts, inPlace, inBase64), left-len(inPlace.Value)-len(inBase64.Value)
	}
	if left > maxBody {
		return refuse(http.StatusRequestEntityTooLarge, "too-large", "besides its file, the body of this request may have %d bytes at most", maxBody)
	}
	slices.SortFunc(cuts, func(a, b canonical.Span) int { return cmp.Compare(a.Offset, b.Offset) })
	var rest []byte
	from := 0
	for _, cut := range cuts {
		if cut.Value != nil {
			rest, from = append(append(rest, body[from:cut.Offset]...), "null"...), cut.Offset+len(cut.Value)
		}
	}
	if err := decodeBody(append(rest, body[from:]...), in); err != nil {
		return err
	}
	if check, ok := in.(interface{ setReceipt(jsontext.Value) }); ok {
		check.setReceipt(receipt.Value)
	}
	for i, f := range filesOf(in) {
		if f == nil {
			continue
		}
		inPlace, inBase64 := contentOf(files[i])
		if f.JSON = inPlace.Value; inBase64.Value == nil {
			continue
		}
		if err := decodeBody(inBase64.Value, &f.Base64); err != nil {
			return err
		}
	}
	return nil
}

func contentOf(file canonical.Span) (inPlace, inBase64 canonical.Span) {
	if inBase64 = file.Member("base64"); inBase64.Value.Kind() != '"' {
		inBase64 = canonical.Span{}
	}
	return file.Member("json"), inBase64
}

// filesOf returns a body's "file", which may be nil, and then the items of its "files".
func filesOf(in any) []*File {
	fields := reflect.ValueOf(in).Elem()
	var one *File
	if file := fields.FieldByName("File"); file.IsValid() {
		one, _ = file.Interface().(*File)
	}
	var several []*File
	if list := fields.FieldByName("Files"); list.IsValid() {
		several, _ = list.Interface().([]*File)
	}
	return append([]*File{one}, several...)
}
