// Package hsmwire carries calls from package hsm to the program tidewater-pkcs11, which it runs as a child. They travel by
// net/rpc over two pipes of their own, since a vendor's module may print to standard output.
package hsmwire

import (
	"errors"
	"fmt"
	"io"
	"net/rpc"
	"os"
	"os/exec"
	"os/signal"
	"syscall"
	"time"
)

// Op is what a call asks for.
type Op string

// The ops. Login comes first, and once.
const (
	Login    Op = "login"    // with Module, Token and PIN
	Generate Op = "generate" // a key with the label Key, and give its public half
	Find     Op = "find"     // the public half of Key
	Sign     Op = "sign"     // Message with Key
)

// Call is a question for the program.
type Call struct {
	Op                 Op
	Module, Token, PIN string
	Key                string
	Message            []byte
}

// Reply is its answer.
type Reply struct {
	Bytes    []byte
	Failure  string // for people; empty if the call succeeded
	WrongPIN bool
}

// ErrSilent means that a call's time ran out.
var ErrSilent = errors.New("it has not answered")

// Program is a running child. It is safe for concurrent use, and ends when this process does.
type Program struct {
	calls   *rpc.Client
	process *os.Process
}

type pipes struct {
	io.ReadCloser
	io.WriteCloser
}

func (p pipes) Close() error { return errors.Join(p.ReadCloser.Close(), p.WriteCloser.Close()) }

// Start runs a program that calls Serve.
func Start(name string, environment []string) (*Program, error) {
	theirCalls, calls, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	defer theirCalls.Close()
	replies, theirReplies, err := os.Pipe()
	if err != nil {
		return nil, errors.Join(err, calls.Close())
	}
	defer theirReplies.Close()
	ours, cmd := pipes{replies, calls}, exec.Command(name)
	cmd.Env, cmd.Stderr, cmd.ExtraFiles = environment, os.Stderr, []*os.File{theirCalls, theirReplies}
	if err := cmd.Start(); err != nil {
		return nil, errors.Join(err, ours.Close())
	}
	go func() { _ = cmd.Wait() }() // its calls tell that it has ended
	return &Program{rpc.NewClient(ours), cmd.Process}, nil
}

// Call returns an error if the reply has a failure, or does not come in time.
func (p *Program) Call(call Call, patience time.Duration) (Reply, error) {
	reply, done := new(Reply), make(chan error, 1)
	go func() { done <- p.calls.Call("HSM.Answer", call, reply) }() // even sending blocks once the pipe is full
	select {
	case <-time.After(patience):
		return Reply{}, fmt.Errorf("%w within %v: check the device, and the network to it", ErrSilent, patience)
	case err := <-done:
		if err != nil {
			return Reply{}, fmt.Errorf("the program that has loaded its module has ended (%w)", err)
		} else if reply.Failure != "" {
			err = errors.New(reply.Failure)
		}
		return *reply, err
	}
}

// Stop ends the program. It has a second in which to log out.
func (p *Program) Stop() {
	_ = p.calls.Close()
	time.AfterFunc(time.Second, func() { _ = p.process.Kill() })
}

// Answerer answers calls, many at once.
type Answerer func(Call) Reply

// Answer is the method that net/rpc calls.
func (a Answerer) Answer(call Call, reply *Reply) error {
	*reply = a(call)
	return nil
}

// Serve answers the parent's calls, and returns as soon as that hangs up, even if a call is stuck.
func Serve(answer Answerer) error {
	calls, replies := os.NewFile(3, "calls"), os.NewFile(4, "replies")
	if info, err := calls.Stat(); err != nil || info.Mode()&os.ModeNamedPipe == 0 {
		return errors.New("tidewater starts this program by itself, for a key that is in an HSM: put it on the PATH")
	}
	// A signal to the whole group must leave the parent its key, to finish the writes that it has taken.
	signal.Ignore(os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
	server := rpc.NewServer()
	if err := server.RegisterName("HSM", answer); err != nil {
		return err
	}
	forwarded, forward := io.Pipe()
	go server.ServeConn(pipes{forwarded, replies})
	_, err := io.Copy(forward, calls)
	return err
}
