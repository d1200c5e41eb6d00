package main

import (
	"bytes"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"tidewater.example/tidewater/internal/node/store"
	"tidewater.example/tidewater/journal/store-prototype/direct"
	"tidewater.example/tidewater/journal/store-prototype/kv"
	"tidewater.example/tidewater/journal/store-prototype/traffic"
)

// nodeStore puts the node's own store under the driver.
type nodeStore struct {
	config store.Config
	store  *store.Store // nil until it is loaded
	opened uint64
	batch  store.Batch
	lanes  [8]struct {
		keys   [][]byte
		values []byte
	}
}

func openNode(dir string, fresh bool) (n *nodeStore, err error) {
	n = &nodeStore{config: store.Config{Dir: dir, IndexPrefix: kv.IndexPrefix, FilterBytes: *filterMB << 20, IsFinal: func(key, value []byte) bool {
		return !kv.MayBeLive(key) || kv.Class(value[0]) == kv.Final
	}}}
	if !fresh {
		if n.store, err = store.Open(n.config); err == nil {
			n.opened = n.store.Progress().Size
		}
	}
	return n, err
}

func (n *nodeStore) Load(source kv.Source) error {
	b, err := store.OpenBuilder(n.config)
	if err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(6)
	for i, part := range source.(*traffic.Model).Parts(kv.Of(kv.Live, kv.Final, kv.Index), 0, 1) {
		group.Go(func() error {
			p, err := b.NewPart(i)
			if err != nil {
				return err
			}
			for row := range part.Rows {
				_ = p.Add(row.Key, row.Value) // Commit returns it
			}
			return p.Commit(nil)
		})
	}
	if err := errors.Join(group.Wait(), b.Finish(store.Progress{}), b.Close()); err != nil {
		return err
	}
	n.store, err = store.Open(n.config)
	return err
}

func (n *nodeStore) Position() uint64 { return n.opened }

func (n *nodeStore) Fetch(reads []kv.Read) error {
	defer func() { direct.PointReads.Store(int64(n.store.Stats().Reads)) }()
	return kv.InLanes(*lanes, reads, func(lane int, reads []kv.Read) error {
		l := &n.lanes[lane]
		l.keys, l.values = l.keys[:0], l.values[:0]
		for _, r := range reads {
			l.keys = append(l.keys, r.Key)
		}
		return n.store.Load(l.keys, func(i int, value []byte) {
			if reads[i].Value = nil; value != nil {
				l.values = append(l.values, value...)
				reads[i].Value = l.values[len(l.values)-len(value):]
			}
		})
	})
}

func (n *nodeStore) Apply(changes []kv.Row, position uint64) error {
	n.batch.Reset()
	for _, c := range changes {
		if c.Class == kv.Deleted {
			n.batch.Delete(c.Key)
		} else {
			n.batch.Set(c.Key, c.Value)
		}
	}
	return n.store.Write(&n.batch, store.Progress{Size: position})
}

func (n *nodeStore) Flush() error { return n.store.Flush() }

func (n *nodeStore) Scan(prefix []byte, visit func(key, value []byte) bool) error {
	v, err := n.store.View()
	if err != nil {
		return err
	}
	defer v.Close()
	return v.Scan(prefix, nil, func(key, value []byte) bool { return bytes.HasPrefix(key, prefix) && visit(key, value) })
}

func (n *nodeStore) Describe() string { return fmt.Sprintf("%+v", n.store.Stats()) }
