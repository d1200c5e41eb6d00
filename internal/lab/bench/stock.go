package bench

import (
	"fmt"
	"sort"
	"strconv"

	"golang.org/x/sync/errgroup"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/trade"
)

const (
	bulkBatch = 500
	// The stock is issued a stretch at a time, so an interrupted run leaves gaps only in its last one.
	stockStretch = 50_000
	stockSenders = 16
)

// stock gives the streams their live bills: a part of the stock that no earlier run has touched. With
// Config.Bills that part was issued long before, and is never read first, so it is as cold as the ledger allows.
func (s *session) stock() error {
	if s.Live == 0 {
		writes := uint64(s.Rate * (s.Warmup + s.Duration).Seconds())
		if s.Rate == 0 {
			writes = 1_000_000
		}
		s.Live = max(min(writes, s.Bills/4), min(writes/4, 200_000), 1000)
	}
	if err := s.openBulk(); err != nil {
		return err
	}
	if err := s.ensureEarlierBills(); err != nil {
		return err
	}
	first, err := s.claim()
	if err != nil {
		return err
	}
	if err := s.issueStock(max(first, s.Bills), first+s.Live); err != nil {
		return err
	}
	for i := range s.Live {
		s.streams[i%uint64(len(s.streams))].Adopt(first + i)
	}
	return nil
}

func (s *session) ensureEarlierBills() (err error) {
	missing := func(i int) bool {
		rows, failure := s.clients[0].Get(s.ctx, client.Read{}, trade.BillKey(s.cast.Stock(uint64(i)).Write.Document))
		if failure != nil {
			err = failure
		}
		return err != nil || rows.Values[0] == nil
	}
	if s.Bills == 0 || !missing(int(s.Bills-1)) || err != nil {
		return err
	}
	have := uint64(sort.Search(int(s.Bills), missing))
	if err != nil {
		return err
	}
	return s.issueStock(have-min(have, stockStretch), s.Bills)
}

// claim reserves Config.Live bills of the stock, by raising a count that is kept in the ledger.
func (s *session) claim() (first uint64, err error) {
	key := "bench/stock-used/" + s.cast.StockName()
	for {
		rows, err := s.clients[0].Get(s.ctx, client.Read{}, trade.RecordKey(key))
		if err != nil {
			return 0, err
		}
		var record trade.Record
		if value := rows.Values[0]; value != nil {
			if record, err = trade.DecodeRecord(key, value); err != nil {
				return 0, err
			}
			if _, err := fmt.Sscan(string(record.Value), &first); err != nil {
				return 0, fmt.Errorf("record %s: %w", key, err)
			}
		}
		// The salt keeps two runs that claim at once from making the same write.
		value := strconv.FormatUint(first+s.Live, 10) + " " + strconv.FormatUint(s.streams[0].Salt, 16)
		_, err = s.clients[0].Write(s.ctx, trade.PutRecord(key, record.Version, []byte(value), false))
		if !isConflict(err) {
			return first, err
		}
	}
}

func (s *session) issueStock(from, end uint64) error {
	if from < end {
		s.Progress("issuing %d bills to work on", end-from)
	}
	for ; from < end; from += stockStretch {
		var senders errgroup.Group
		senders.SetLimit(stockSenders)
		stop := min(from+stockStretch, end)
		for first := from; first < stop; first += 2 * bulkBatch {
			senders.Go(func() error { return s.issueAll(first, min(first+2*bulkBatch, stop)) })
		}
		if err := senders.Wait(); err != nil {
			return err
		}
	}
	return nil
}

func (s *session) issueAll(from, end uint64) (err error) {
	writes, results := make([][]entry.Write, len(s.bulk)), make(chan error, end-from)
	for i := from; i < end; i++ {
		step := s.cast.Stock(i)
		writes[step.Member] = append(writes[step.Member], step.Write)
	}
	for member := range writes {
		if len(writes[member]) > 0 {
			s.bulk[member].Submit(s.ctx, writes[member], func(_ int, _ *client.Saved, err error) { results <- err })
		}
	}
	for range end - from {
		if failure := <-results; failure != nil {
			err = failure
		}
	}
	return err
}
