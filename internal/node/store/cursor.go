package store

// cursor walks one run, or one sorted list of changes.
type cursor struct {
	row    row
	shared int // bytes that its key has in common with the one before
	err    error

	log     changeLog
	offsets []uint32
	offset  uint32 // of the row
	name    string // of the list whose index rows it gives in place of the changes, or empty
	number  int    // of that list

	tables []*table
	page   int    // of the first table: the next that is not in list
	list   []byte // what is left of a block
	window []byte // pages from page on, read ahead
	ahead  int    // doubles with each read, so that a short scan reads little
	direct bool   // for long reads
	chunk  *[chunkBytes]byte
}

// directBytes is the least that a cursor reads past the page cache. The first pages of a list are often read again.
const directBytes = 64 << 10

func (c *cursor) next() bool {
	if len(c.offsets) > 0 {
		c.nextChange()
		return true
	}
	beginsBlock := len(c.list) == 0
	for len(c.list) == 0 {
		if len(c.tables) > 0 && c.page == c.tables[0].pages {
			c.tables, c.page = c.tables[1:], 0
		}
		if len(c.tables) == 0 {
			return false
		}
		if c.err = c.nextBlock(); c.err != nil {
			return false
		}
	}
	i := itemAt(c.list, 0)
	if i.end() > len(c.list) || i.shared > len(c.row.key) || i.rest == i.value || beginsBlock && i.shared > 0 {
		c.err = c.tables[0].damage(c.page - 1)
		return false
	}
	if c.shared = i.shared; beginsBlock {
		c.shared = commonPrefix(c.list[i.rest:i.value], c.row.key)
	}
	c.row.key = c.row.key[:i.shared]
	c.row.key = append(c.row.key, c.list[i.rest:i.value]...)
	c.row.value, c.row.deleted = c.list[i.value:i.end()], i.deleted()
	c.list = c.list[i.end():]
	return true
}

func (c *cursor) nextChange() {
	if len(c.offsets)%touchedChanges == 0 {
		c.log.touch(c.offsets[:touchedChanges])
	}
	c.offset, c.offsets = c.offsets[0], c.offsets[1:]
	keyEnd, value, end, deleted := c.log.parts(c.offset)
	key := c.log[c.offset+changeHead : keyEnd]
	if c.name == "" {
		c.shared = commonPrefix(key, c.row.key)
		c.row.key, c.row.value, c.row.deleted = key, c.log[value:end], deleted
		return
	}
	if c.row.key == nil {
		c.row = row{key: []byte(c.name), value: []byte{}}
	}
	c.shared = len(c.name) + commonPrefix(key, c.row.key[len(c.name):])
	c.row.key = append(c.row.key[:len(c.name)], key...)
	postings := c.log.postings(c.offset)
	for firstPosting(postings).list() != c.number {
		postings = postings[postingBytes:]
	}
	c.row.deleted = firstPosting(postings).leaves()
}

func (c *cursor) nextBlock() error {
	t := c.tables[0]
	if len(c.window) == 0 {
		if err := c.read(pageBytes); err != nil {
			return err
		}
	}
	size := blockBytes(c.window)
	if size > (t.pages-c.page)*pageBytes {
		return t.damage(c.page)
	}
	if size > len(c.window) {
		if err := c.read(size); err != nil {
			return err
		}
	}
	list, intact := unsealBlock(c.window[:size], t.place(c.page))
	if !intact {
		return t.damage(c.page)
	}
	c.list, c.window, c.page = list, c.window[size:], c.page+size/pageBytes
	return nil
}

// read fills the window with at least so many bytes.
func (c *cursor) read(least int) error {
	t := c.tables[0]
	size := min(max(least, c.ahead), (t.pages-c.page)*pageBytes)
	if c.chunk == nil {
		c.chunk = chunks.Get().(*[chunkBytes]byte)
	}
	if size > chunkBytes {
		c.window = aligned(size)
	} else {
		c.window = c.chunk[:size]
	}
	direct := c.direct && c.ahead >= directBytes
	c.ahead = min(2*size, chunkBytes)
	return t.readPages(c.window, c.page, direct)
}

func (c *cursor) close() {
	if c.chunk != nil {
		chunks.Put(c.chunk)
	}
}
