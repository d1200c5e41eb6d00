package datadir_test

import (
	"testing"

	"tidewater.example/tidewater/governance/governancetest"
	"tidewater.example/tidewater/internal/node/datadir"
)

// Without a witness the index would leave out events that a feed has for as long as their segment is not indexed.
func TestTheIndexOfALedgerFromBeforeVersion3HasAWitness(t *testing.T) {
	config, counter := setUp(t)
	config.Genesis = governancetest.NewWith(1, 12, 4, governancetest.AtVersion2).Genesis
	must(t, datadir.Found(config, counter))
	data, err := datadir.Open(config)
	must(t, err)
	defer data.Close()
	genesis, err := data.Ledger.Entry(0)
	must(t, err)
	units, err := data.State.PrepareEntries([][]byte{genesis}, false)
	must(t, err)
	must(t, data.State.Apply(units[0], data.Ledger))
	data.State.Commit(1)

	if witness := data.Feeds().Witness; witness == nil || witness() == nil || witness().End != 1 {
		t.Error("the index has no witness for the entries so far")
	}
}
