package evidence

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"strings"

	"tidewater.example/tidewater/dossier"
	"tidewater.example/tidewater/internal/files"
	"tidewater.example/tidewater/internal/member/audit"
	"tidewater.example/tidewater/receipt"
)

// This file writes receipts for every command. No node can give back a receipt's salt, an entry that the ledger has lost,
// or a certificate from the other side of a fork. So a receipt is replaced only by one that is proved to say as much.

// CheckReceiptPath finds, before anything is saved, the usual reasons why a receipt cannot be written.
func CheckReceiptPath(path string, inputs ...string) error {
	if path == "" {
		return nil
	}
	existing, err := os.Stat(path)
	for _, input := range inputs {
		if in, inErr := os.Stat(input); err == nil && inErr == nil && os.SameFile(existing, in) {
			return misplaced("the receipt would replace %s, which is the document", path)
		}
	}
	if _, err = ReadReplaced(path, "a receipt", receipt.Parse); err != nil {
		return err
	}
	return Try(path)
}

// MakeReceiptFolder makes a folder for receipts, and finds out before anything is saved whether it takes them.
func MakeReceiptFolder(dir string) error {
	if err := files.MakeDir(dir); err != nil {
		return err
	}
	return Try(filepath.Join(dir, ReceiptName("NUMBER")))
}

// ReceiptName is the file for a bill's receipt. It has no character that Windows or its shares refuse.
func ReceiptName(number string) string {
	return strings.ReplaceAll(url.PathEscape(number), ":", "%3A") + ".json"
}

// A Keeper stores receipts and dossiers.
type Keeper struct {
	// Tell hears of each file that is put aside.
	Tell func(format string, args ...any)
}

// ErrOtherSalt refuses to put a receipt that was only fetched in the place of another document's salt.
var ErrOtherSalt = errors.New("holds the salt of another document")

// Keep stores the receipt of a write that has just been saved. It puts another entry's receipt aside.
func (k Keeper) Keep(path string, r *receipt.Receipt) error {
	return receiptFile{Keeper: k, path: path, displaceSalt: true}.store(r)
}

// Store is for a receipt that was only fetched. With a Prover, the same entry's receipt gets the new certificate.
func (k Keeper) Store(path string, r *receipt.Receipt, proveExtension Prover) error {
	return receiptFile{Keeper: k, path: path, proveExtension: proveExtension}.store(r)
}

// A Prover proves that the newer of two certified checkpoints extends the older.
type Prover func(older, newer *receipt.Anchor) error

// receiptFile is a path for a receipt, and what may become of the receipt that is there.
type receiptFile struct {
	Keeper
	path           string
	displaceSalt   bool   // another entry's receipt goes aside even if it has a salt
	proveExtension Prover // without it, the same entry's receipt keeps its certificate
}

func (f receiptFile) store(r *receipt.Receipt) error {
	name, err := Lock(f.path, 0o600)
	if err != nil {
		return err
	}
	defer name.Unlock()
	old, err := ReadReplaced(f.path, "a receipt", receipt.Parse)
	if old != nil && old.Position == r.Position && bytes.Equal(old.Entry, r.Entry) {
		r, err = f.merge(old, r)
	} else if old != nil {
		err = f.displace(old, r)
	}
	if err != nil {
		return err
	}
	return name.Replace(r.Marshal())
}

// merge returns the one receipt that stands for two of the same entry.
func (f receiptFile) merge(old, r *receipt.Receipt) (*receipt.Receipt, error) {
	old.Lineage = old.Lineage.CompletedBy(r.Lineage)
	merged, salt := *r, r.Salt
	if len(salt) == 0 {
		salt = old.Salt
	}
	var err error
	switch {
	case isUnlistedBeside(old, r):
		err = f.putAside(old, "a certificate that the recovery order had no room to judge")
	case isVoidBeside(old, r):
		err = f.putAside(old, "a certificate that a recovery has given up, or had no room to list")
	case !isValidOn(old, r) || old.Certificate.Checkpoint == r.Certificate.Checkpoint:
	case f.proveExtension == nil:
		merged = *old
	case old.Certificate.Size > r.Certificate.Size: // The source of the new receipt cannot speak for the old certificate.
		if err = audit.Compatible(r.Lineage.ID(), old.Anchor(), r.Anchor()); err == nil {
			err = f.putAside(old, "a later certificate")
		}
	default:
		if err = f.proveExtension(old.Anchor(), r.Anchor()); err != nil {
			err = fmt.Errorf("%s stays as it is, since the new certificate is not proved to extend its own: %w", f.path, err)
		}
	}
	merged.Salt = salt
	return &merged, err
}

// displace makes room for the receipt of another entry, or says why it cannot.
func (f receiptFile) displace(old, r *receipt.Receipt) error {
	switch {
	case old.Position == r.Position && isValidOn(old, r) && !isVoidBeside(old, r):
		kept, err := storeAside(f.path, r.Position, r.Marshal())
		return errors.Join(fmt.Errorf("%w: %s proves another entry at position %d, and stays as it is; the new receipt goes to %s",
			receipt.ErrFork, f.path, r.Position, kept), err)
	case len(old.Salt) == 0:
		return f.putAside(old, "the proof of another entry")
	case f.displaceSalt:
		return f.putAside(old, "the salt of another document")
	}
	return misplaced("%s %w, at position %d: name another file", f.path, ErrOtherSalt, old.Position)
}

// isValidOn tells whether a receipt is valid on the ledger of another.
func isValidOn(r, sound *receipt.Receipt) bool {
	whole := *r
	whole.Lineage = r.Lineage.CompletedBy(sound.Lineage)
	_, err := receipt.Verify(&whole, sound.Lineage.ID())
	return err == nil || errors.Is(err, receipt.ErrNeedsAnchor) || errors.Is(err, receipt.ErrNeedsOrder) || errors.Is(err, receipt.ErrNeedsReceipt) // what cannot be judged is kept
}

// isUnlistedBeside tells whether the recovery order on which another receipt rests gives no verdict on a receipt.
func isUnlistedBeside(r, sound *receipt.Receipt) bool {
	trust, err := receipt.NewTrust(sound.Lineage.ID(), sound.Lineage)
	if err == nil {
		_, err = trust.Verify(r)
	}
	return errors.Is(err, receipt.ErrNeedsReceipt)
}

// isVoidBeside tells whether the recovery order on which another receipt rests has given up a receipt's certificate, or may have.
func isVoidBeside(r, sound *receipt.Receipt) bool {
	err := audit.Compatible(sound.Lineage.ID(), r.Anchor(), sound.Anchor())
	return errors.Is(err, receipt.ErrVoid) || errors.Is(err, receipt.ErrNeedsReceipt)
}

func (f receiptFile) putAside(old *receipt.Receipt, what string) error {
	kept, err := storeAside(f.path, old.Position, old.Marshal())
	if err == nil {
		f.Tell("%s held %s. That receipt is kept as %s.", f.path, what, kept)
	}
	return err
}

// Aside is where a receipt goes if its path is wanted for another.
func Aside(path string, position uint64) string {
	return fmt.Sprintf("%s.at-%d.json", strings.TrimSuffix(path, ".json"), position)
}

// storeAside stores a receipt or a dossier beside a path whose lock is held, and replaces no other file.
func storeAside(path string, position uint64, content []byte) (string, error) {
	name := Aside(path, position)
	for number := 2; ; number++ {
		held, err := files.ReadAtMost(name, dossier.MaxFileSize)
		if errors.Is(err, fs.ErrNotExist) || err == nil && bytes.Equal(held, content) {
			return name, files.Replace(name, content, 0o600)
		} else if err != nil {
			return name, err
		}
		name = fmt.Sprintf("%s-%d.json", strings.TrimSuffix(Aside(path, position), ".json"), number)
	}
}
