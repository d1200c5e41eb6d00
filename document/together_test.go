package document

import (
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/trade"
)

const presented = "bank1/LC-1"

func filesOf(texts ...string) (files []*Document) {
	for _, text := range texts {
		files = append(files, must(Parse([]byte(text))))
	}
	return files
}

func presentationOf(files ...*Document) (entry.Write, []byte) {
	e := trade.Event{Op: trade.OpPresent, Document: presented, Ref: "r", Drawing: "1", Share: 1}
	var salt []byte
	e.Commitment, salt = must(Together(files...)).Commit(make([]byte, 32), presented)
	return e.Write(), salt
}

// The vectors were computed from docs/formats.md, without this package.
func TestSeveralFilesMeetTheirVectors(t *testing.T) {
	var v struct {
		Files      []string
		Commitment string
		Salt       []byte
		SaltOfFile [][]byte `json:"salt_of_file"`
	}
	if err := json.Unmarshal(must(os.ReadFile("testdata/files.json")), &v); err != nil {
		t.Fatal(err)
	}
	files := filesOf(v.Files...)
	commitment, salt := must(Together(files...)).Commit(make([]byte, 32), presented)
	if hex.EncodeToString(commitment[:]) != v.Commitment || !slices.Equal(salt, v.Salt) {
		t.Errorf("the commitment is %x, and the salt %x", commitment[:], salt)
	}
	for i, file := range files {
		if own := file.OwnSalt(salt); !slices.Equal(own, v.SaltOfFile[i]) {
			t.Errorf("the salt of file %d is %x", i, own)
		}
	}
}

func TestEachFileOfAPresentationIsVerifiedAlone(t *testing.T) {
	files := filesOf("invoice", `{"packing": 1}`, "cover")
	write, salt := presentationOf(files...)
	if other, _ := presentationOf(files[2], files[0], files[1]); !slices.Equal(other.Body(), write.Body()) {
		t.Error("the order of the files changes the write")
	}
	stranger := filesOf("invoice ")[0]
	for i, c := range []struct {
		file *Document
		salt []byte
		want error
	}{
		{files[0], salt, nil},
		{filesOf(`{ "packing": 1.0 }`)[0], salt, nil},
		{must(Together(files[2], files[0])), salt, nil},
		{files[2], files[2].OwnSalt(salt), nil},
		{files[0], files[2].OwnSalt(salt), ErrNotCompared},
		{stranger, salt, ErrMismatch},
		{must(Together(files[0], stranger)), salt, ErrMismatch},
		{files[0], salt[:2*pairSize], ErrMismatch},
		{files[0], salt[:len(salt)-1], ErrNotCompared},
		{files[0], salt[:32], ErrMismatch},
	} {
		if err := c.file.Verify(write, c.salt); !errors.Is(err, c.want) {
			t.Errorf("case %d gives %v", i, err)
		}
	}
	all := must(Together(files...))
	for i := range salt {
		spoilt := slices.Clone(salt)
		if spoilt[i] ^= 1; all.Verify(write, spoilt) == nil {
			t.Errorf("byte %d of the salt does not count", i)
		}
	}
}

func TestAPresentationOfOneFileCommitsToThatFile(t *testing.T) {
	files := filesOf("invoice", "cover")
	write, salt := presentationOf(files[0])
	commitment, want := files[0].Commit(make([]byte, 32), presented)
	if must(trade.ParseEvent(write)).Commitment != commitment || !slices.Equal(salt, want) || !errors.Is(must(Together(files...)).Verify(write, salt), ErrNotCompared) {
		t.Error("one file is treated as a list")
	}
}

// A carrier could otherwise give each of two buyers another document for one bill.
func TestNoOtherEventCommitsToSeveralFiles(t *testing.T) {
	files := filesOf("coffee", "cocoa")
	commitment, salt := must(Together(files...)).Commit(nil, "shipper1/A")
	issue := trade.Event{Op: trade.OpIssueBill, Document: "shipper1/A", Holder: trade.Party{Member: "bank1"}, Commitment: commitment}
	must(trade.ParseEvent(issue.Write()))
	if files[0].Verify(issue.Write(), salt) == nil {
		t.Error("a bill has two documents")
	}
}

func TestFilesThatCannotGoTogether(t *testing.T) {
	var many []*Document
	for i := range MaxFiles + 1 {
		many = append(many, filesOf(fmt.Sprint(i))...)
	}
	if write, salt := presentationOf(many[1:]...); many[7].Verify(write, salt) != nil {
		t.Error("the most files do not verify")
	}
	for _, files := range [][]*Document{many, filesOf(`{"a": 1}`, "b", `{"a":1}`), {many[0], nil}, {many[0], must(Together(many[1:3]...))}} {
		if _, err := Together(files...); err == nil {
			t.Errorf("%d files go together", len(files))
		}
	}
}
