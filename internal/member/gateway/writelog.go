package gateway

import (
	"cmp"
	"encoding/json"
	"os"
	"sync"
	"sync/atomic"
	"time"
)

// writeLog records who asked for which write, and what came of it. The gateway's other log drops lines under load, and this
// one may not: a write leaves only once its line is in the file.
type writeLog struct {
	requests atomic.Uint64

	mu   sync.Mutex
	file *os.File
}

// logLine is one line of that log. A request has one when it is sent to the ledger, and one when it is answered.
type logLine struct {
	Time        time.Time `json:"time"`
	Request     uint64    `json:"request"` // counted from the gateway's start
	Token       string    `json:"token"`
	Key         uint32    `json:"key"`
	From        string    `json:"from"`
	Operation   string    `json:"operation"`
	ID          string    `json:"id,omitempty"`
	Version     uint64    `json:"version,omitempty"`
	Ref         string    `json:"ref,omitempty"`
	Result      string    `json:"result"`
	Rule        string    `json:"rule,omitempty"`
	Instruction string    `json:"instruction,omitempty"`
	Position    uint64    `json:"position,omitempty"`
	Duplicate   bool      `json:"duplicate,omitempty"`
}

func (l *writeLog) append(path string, line *logLine) (err error) {
	text := append(mustEncode(json.Marshal(line)), '\n')
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.file == nil {
		if l.file, err = os.OpenFile(path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600); err != nil {
			return err
		}
	}
	_, err = l.file.Write(text)
	return err
}

func (l *writeLog) close() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.file == nil {
		return nil
	}
	return l.file.Close()
}

// beginLog starts the call's line, if it is a write at a gateway that tells its callers apart.
func (c *call) beginLog() {
	if c.route.writes() && c.Named.areInUse(c.began) {
		c.line = &logLine{Request: c.writeLog.requests.Add(1), Token: c.caller(), From: c.r.RemoteAddr, Operation: c.route.name}
	}
}

func (c *call) log(result string) error {
	c.line.Time, c.line.Result, c.line.Key = time.Now().UTC(), result, c.Client.Profile().WriterKeyNumber
	if c.route.scope == governScope {
		c.line.Key = c.Client.Profile().GovernanceKeyNumber
	}
	return c.writeLog.append(c.WriteLog, c.line)
}

// logSending must succeed before a write is signed.
func (c *call) logSending() error {
	if c.line == nil {
		return nil
	}
	if err := c.log("sending"); err != nil {
		return notNow("write-log", "nothing was sent, since the gateway cannot record who asks for it: %v", err)
	}
	return nil
}

func (c *call) logAnswer(answer any) {
	result := "saved"
	switch answer := answer.(type) {
	case *Problem:
		result, c.line.Rule, c.line.Instruction = answer.Result, answer.Rule, answer.Instruction
	case *Saved:
		c.line.ID, c.line.Position, c.line.Duplicate = cmp.Or(c.line.ID, answer.ID), answer.Position, answer.Duplicate
	}
	if err := c.log(result); err != nil {
		c.Log.Error("the log of writes lacks a line", "line", c.line, "error", err)
	}
}
