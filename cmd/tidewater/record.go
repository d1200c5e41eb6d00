package main

import (
	"context"
	"fmt"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/internal/files"
	"tidewater.example/tidewater/internal/member/evidence"
	"tidewater.example/tidewater/trade"
)

func (a *app) recordCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "record", Short: "Write and read values that every member can see"}
	cmd.AddCommand(a.recordPutCommand(), a.recordGetCommand(), a.historyCommand(trade.KindRecord))
	return cmd
}

func (a *app) recordPutCommand() *cobra.Command {
	e := a.event(trade.OpPutRecord, "put KEY (VALUE | --value-file FILE)")
	e.Long = "Set a record, of up to 64,000 bytes, which every member and auditor can read for ever.\n" +
		"With --version it is a compare-and-set, and --version 0 means that the record must be new."
	e.Args = cobra.RangeArgs(1, 2)
	path := e.Flags().String("value-file", "", "take the value from this `file`")
	e.Flags().BoolVar(&e.action.Shared, "shared", false, "create it so that any member may write it")
	e.complete = func(args []string) (err error) {
		if (len(args) == 2) == (*path != "") {
			return wrongCall("give either a VALUE or --value-file")
		}
		if len(args) == 2 {
			e.action.Value = []byte(args[1])
			return nil
		}
		if err := evidence.CheckReceiptPath(e.receipt, *path); err != nil {
			return err
		}
		if e.action.Value, err = files.ReadAtMost(*path, trade.MaxValueSize); err != nil {
			return unreadableIsWrongCall(err)
		}
		return a.tieTo(e.action.Value)
	}
	return e.Command
}

func (a *app) recordGetCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "get KEY", Aliases: []string{"show"}, Short: "Show a record's latest value", Args: cobra.ExactArgs(1)}
	out := cmd.Flags().String("out", "", "write the value's exact bytes to this `file`")
	return a.reading(cmd, func(ctx context.Context, c *client.Client, read client.Read, args []string) error {
		record, err := c.Record(ctx, read, args[0])
		if err != nil {
			return err
		}
		result := struct {
			*client.Record
			Value  *string `json:"value,omitempty"`
			Binary []byte  `json:"value_base64,omitempty"` // in its place, if it is not UTF-8
		}{Record: record, Binary: record.Value}
		shown := fmt.Sprintf("(%d bytes that are not text; --out writes them to a file)", len(record.Value))
		if utf8.Valid(record.Value) {
			shown = string(record.Value)
			result.Value, result.Binary = &shown, nil
		}
		if *out != "" {
			if err := evidence.Write(*out, record.Value); err != nil {
				return err
			}
			return a.printf(result, "Wrote %d bytes to %s, as of position %d.", len(record.Value), *out, record.Position)
		}
		if a.json {
			return a.print(result, nil)
		}
		progress("%s, as of position %d", record.Summary(), record.Position)
		return printExact(record.Value, shown)
	})
}
