package evidence

import (
	"bytes"
	"slices"

	"tidewater.example/tidewater/dossier"
	"tidewater.example/tidewater/entry"
)

// This file writes dossiers. No node can give back an entry or a certificate that a recovery has given up, or one from the
// other side of a fork. So whatever a new dossier is not proved to say too is kept beside it.

// ReadReplacedDossier lets a dossier replace only one of the same document, and so of the same salt. Any other may be its
// holder's only copy of a document and its salt.
func ReadReplacedDossier(path string, salt []byte) (*dossier.Dossier, error) {
	old, err := ReadReplaced(path, "a dossier", dossier.Parse)
	if old != nil && !bytes.Equal(old.Salt, salt) {
		return nil, misplaced("%s is the dossier of another document, and would be lost: name another file", path)
	}
	return old, err
}

// StoreDossier replaces a dossier of the same document.
func (k Keeper) StoreDossier(path string, d *dossier.Dossier, proveExtension Prover) error {
	content, err := d.Marshal()
	if err != nil {
		return err
	}
	name, err := Lock(path, 0o600)
	if err != nil {
		return err
	}
	defer name.Unlock()
	old, err := ReadReplacedDossier(path, d.Salt)
	if err == nil && old != nil {
		err = k.keepWhatIsLacking(path, old, d, proveExtension)
	}
	if err != nil {
		return err
	}
	return name.Replace(content)
}

func (k Keeper) keepWhatIsLacking(path string, old, d *dossier.Dossier, proveExtension Prover) error {
	if !continues(d, old, proveExtension) {
		content, err := old.Marshal()
		if err != nil {
			return err
		}
		kept, err := storeAside(path, old.History[len(old.History)-1].Position, content)
		if err == nil {
			k.Tell("%s held receipts that the new dossier is not proved to continue, as when a recovery has made them void. That dossier is kept as %s.", path, kept)
		}
		return err
	}
	if c := old.Certification; c != nil && (d.Certification == nil || !sameEntry(*c, *d.Certification) || checkpointOf(*c) != checkpointOf(*d.Certification)) {
		return receiptFile{Keeper: k, path: path}.putAside(old.Receipt(*c), "an earlier certification")
	}
	return nil
}

// continues tells whether a dossier has each event of an older one, under a checkpoint that is proved to be of the same history.
func continues(d, old *dossier.Dossier, proveExtension Prover) bool {
	if len(old.History) > len(d.History) || !slices.EqualFunc(old.History, d.History[:len(old.History)], sameEntry) {
		return false
	}
	joined := map[entry.Checkpoint]bool{}
	for i, proof := range old.History {
		checkpoint := checkpointOf(proof)
		if joined[checkpoint] || checkpoint == checkpointOf(d.History[i]) {
			continue
		}
		older, newer := old.Receipt(proof).Anchor(), d.Receipt(d.History[i]).Anchor()
		older.Lineage = older.Lineage.CompletedBy(newer.Lineage)
		if proof.Certificate == nil || checkpoint.Size > newer.Certificate.Size || proveExtension(older, newer) != nil {
			return false
		}
		joined[checkpoint] = true
	}
	return true
}

func sameEntry(a, b dossier.Proof) bool {
	return a.Position == b.Position && bytes.Equal(a.Entry, b.Entry)
}

func checkpointOf(p dossier.Proof) entry.Checkpoint {
	if p.Certificate == nil {
		return entry.Checkpoint{}
	}
	return p.Certificate.Checkpoint
}
