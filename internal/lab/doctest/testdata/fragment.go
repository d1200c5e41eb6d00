// The first example of docs/sdk.md is put in place of the marked line.
package main

import (
	"context"
	"fmt"
	"log"
	"os"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/document"
	"tidewater.example/tidewater/trade"
)

func main() {
	if err := run(context.Background()); err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context) error {
	// FRAGMENT
	return os.WriteFile("r.json", proof.Marshal(), 0o600)
}
