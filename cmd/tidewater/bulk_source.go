package main

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/document"
	"tidewater.example/tidewater/trade"
)

// bulkSource yields where each document is, and a function that reads it.
type bulkSource = iter.Seq2[string, func() (client.NewBill, error)]

func (b *bulkIssue) documents() (bulkSource, error) {
	info, err := os.Stat(b.source)
	if err != nil || !info.IsDir() {
		return b.lines, err
	}
	if b.defaults.Holder.IsZero() {
		return nil, wrongCall("name the bills' first holder with --holder")
	}
	names, err := os.ReadDir(b.source)
	return func(yield func(string, func() (client.NewBill, error)) bool) {
		for _, name := range names {
			path := filepath.Join(b.source, name.Name())
			if name.IsDir() || strings.HasPrefix(name.Name(), ".") {
				continue
			}
			if !yield(name.Name(), func() (client.NewBill, error) { return b.readFile(path, b.defaults) }) {
				return
			}
		}
	}, err
}

func (b *bulkIssue) readFile(path string, terms billTerms) (client.NewBill, error) {
	file, err := document.Read(path)
	if err != nil {
		return client.NewBill{}, err
	}
	if b.numberFromName && file.Number == "" && terms.Number == "" {
		terms.Number = strings.TrimSuffix(filepath.Base(path), filepath.Ext(path))
	}
	return terms.newBill(file)
}

func (b *bulkIssue) lines(yield func(string, func() (client.NewBill, error)) bool) {
	number := 0
	file, err := os.Open(b.source)
	if err == nil {
		defer file.Close()
		lines := bufio.NewScanner(transform.NewReader(file, unicode.BOMOverride(transform.Nop)))
		lines.Buffer(nil, document.MaxSize)
		for ; lines.Scan(); number++ {
			line := bytes.Clone(lines.Bytes())
			if len(bytes.TrimSpace(line)) > 0 && !yield(fmt.Sprint("line ", number+1), func() (client.NewBill, error) { return b.readLine(line) }) {
				return
			}
		}
		err = lines.Err()
	}
	if err != nil {
		yield(fmt.Sprint("line ", number+1), func() (client.NewBill, error) {
			return client.NewBill{}, fmt.Errorf("nothing from here on could be read: %w", err)
		})
	}
}

// readLine takes a DCSA transport document, or a line that says where a document is and who gets it.
func (b *bulkIssue) readLine(text []byte) (client.NewBill, error) {
	file, err := document.ParseJSON(text)
	if errors.Is(err, document.ErrNotJSON) { // The whole file may be CSV, or JSON that is laid out over many lines.
		err = fmt.Errorf("%w (--from takes JSON Lines: one whole object on each line)", err)
	}
	if err != nil {
		return client.NewBill{}, errors.New(strings.Replace(err.Error(), "line 1: ", "", 1))
	}
	var fields map[string]json.RawMessage
	_ = json.Unmarshal(text, &fields) // an array has none
	// An issuance request has a "document" too, and is told apart by its "issueTo".
	if fields["file"] == nil && fields["document"] == nil || fields["issueTo"] != nil || fields["transportDocumentReference"] != nil {
		if file.Number == "" {
			return client.NewBill{}, errors.New(`the line has no "transportDocumentReference", "document" or "file"`)
		}
		return b.defaults.newBill(file)
	}
	line := struct {
		billTerms
		File     string          `json:"file"`
		Document json.RawMessage `json:"document"`
	}{billTerms: b.defaults}
	if fields["endorsee"] != nil || fields["consignee"] != nil || fields["straight"] != nil {
		line.Endorsee, line.Consignee, line.Straight = trade.Party{}, trade.Party{}, false
	}
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&line); err != nil {
		return client.NewBill{}, err
	}
	switch {
	case (line.File == "") == (line.Document == nil):
		return client.NewBill{}, errors.New(`a line has either a "file" or a "document"`)
	case filepath.IsAbs(line.File):
		return b.readFile(line.File, line.billTerms)
	case line.File != "":
		return b.readFile(filepath.Join(filepath.Dir(b.source), line.File), line.billTerms)
	}
	if file, err = document.ParseJSON(line.Document); err != nil {
		return client.NewBill{}, fmt.Errorf(`"document": %w`, err)
	}
	return line.newBill(file)
}
