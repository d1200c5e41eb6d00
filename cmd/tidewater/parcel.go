package main

import (
	"cmp"
	"context"
	"path/filepath"

	"github.com/spf13/cobra"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/document"
	"tidewater.example/tidewater/dossier"
	"tidewater.example/tidewater/internal/files"
	"tidewater.example/tidewater/internal/member/evidence"
	"tidewater.example/tidewater/sealing"
)

func (a *app) parcelCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "parcel", Short: "Encrypt a document or a dossier to one member, or open one that was sent to you"}
	cmd.AddCommand(a.parcelMakeCommand(), a.parcelOpenCommand())
	return cmd
}

func (a *app) parcelMakeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "make --to MEMBER (--dossier FILE | --file FILE --proof RECEIPT) --out FILE",
		Short: "Encrypt a dossier, or a document with its receipt, to one member",
		Args:  cobra.NoArgs,
	}
	flags := cmd.Flags()
	to, out := flags.String("to", "", "the `member` that can open it"), flags.String("out", "", "the `file` to write")
	whole := flags.String("dossier", "", "the `file` of a dossier")
	file, proof := flags.String("file", "", "the document's `file`"), flags.String("proof", "", "the `file` of its receipt, which has the salt")
	require(cmd, "to", "out")
	cmd.MarkFlagsRequiredTogether("file", "proof")
	cmd.MarkFlagsOneRequired("file", "dossier")
	cmd.MarkFlagsMutuallyExclusive("file", "dossier")
	cmd.RunE = a.connected(func(ctx context.Context, c *client.Client, _ []string) (err error) {
		var p sealing.Parcel
		if p.Evidence, err = files.ReadAtMost(cmp.Or(*whole, *proof), dossier.MaxFileSize); err == nil && *file != "" {
			p.Document, err = files.ReadAtMost(*file, document.MaxSize)
		}
		if err != nil {
			return unreadableIsWrongCall(err)
		} else if dossier.Is(p.Evidence) != (*whole != "") {
			return wrongCall("give a dossier with --dossier, and a receipt with --proof")
		}
		if old, err := files.ReadAtMost(*out, sealing.MaxParcelSize); err == nil && len(old) > 0 && !sealing.IsParcel(old) {
			return wrongCall("this would replace %s, which is not a parcel and would be lost: name another file", *out)
		}
		packed, err := c.MakeParcel(ctx, *to, p)
		if err == nil {
			err = evidence.Write(*out, packed)
		}
		if err != nil {
			return err
		}
		return a.printf(map[string]string{"file": *out, "to": *to}, "Wrote %s, which only %s can open.", *out, *to)
	})
	return cmd
}

func (a *app) parcelOpenCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "open PARCEL --out FOLDER",
		Short: "Decrypt a parcel, and check that its evidence proves its document",
		Long:  "Decrypt a parcel, and check that its evidence proves its document. It asks no node.\nThe folder gets the files document, and dossier.json or receipt.json.",
		Args:  cobra.ExactArgs(1),
	}
	out := cmd.Flags().String("out", "", "the `folder` for what is inside")
	require(cmd, "out")
	cmd.RunE = a.connected(func(_ context.Context, c *client.Client, args []string) error {
		packed, err := files.ReadAtMost(args[0], sealing.MaxParcelSize)
		if err != nil {
			return unreadableIsWrongCall(err)
		}
		p, err := c.OpenParcel(packed)
		if err != nil {
			return err
		}
		file, proof := filepath.Join(*out, "document"), filepath.Join(*out, "receipt.json")
		if p.IsDossier {
			proof = filepath.Join(*out, "dossier.json")
		}
		if err := files.MakeDir(*out); err != nil {
			return err
		}
		for path, content := range map[string][]byte{file: p.Document, proof: p.Evidence} {
			if err := writePrivate(path, content); err != nil {
				return err
			}
		}
		return a.printf(map[string]string{"document": file, "evidence": proof}, "Wrote %s, which %s proves. For who holds a bill now, see 'tidewater verify' and 'tidewater bill show'.", file, proof)
	})
	return cmd
}
