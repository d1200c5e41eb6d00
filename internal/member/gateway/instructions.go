package gateway

import (
	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/trade"
)

func instructionRoutes() []*route {
	return []*route{
		get("/v1/instructions/list", "listInstructions", "Read a page of the writes that wait for a second key's approval.", func(c *call, in *memberPageQuery) (*client.ListPage, error) {
			return c.Client.Instructions(c.ctx, in.read(), in.list())
		}).on(pageLane),
		get("/v1/instructions/show", "showInstruction", "Read an instruction, and what its write would do.", func(c *call, in *documentQuery) (*client.Instruction, error) {
			return c.Client.Instruction(c.ctx, in.read(), in.ID)
		}),
		history(trade.KindInstruction, "instructionHistory"),
	}
}

// OfInstruction names an instruction as the caller has seen it.
type OfInstruction struct {
	ID      string  `json:"id" doc:"The instruction's id."`
	Version *uint64 `json:"version" nullable:"false" doc:"The instruction's version, which is 1 until it is cancelled or renewed."`
}

func (o *OfInstruction) fill(a *client.Action) (*File, error) {
	return (&Versioned{ID: o.ID, Version: o.Version}).fill(a)
}

// InstructionApproval approves an instruction.
type InstructionApproval struct {
	OfInstruction
	File  *File   `json:"file,omitempty" doc:"Approve only if the write commits to this document."`
	Files []*File `json:"files,omitempty" nullable:"false" doc:"In place of file: all the files of a presentation."`
}

func (i *InstructionApproval) fill(a *client.Action) (*File, error) {
	if _, err := i.OfInstruction.fill(a); err != nil {
		return nil, err
	}
	return together(i.File, i.Files)
}
