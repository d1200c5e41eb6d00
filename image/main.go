// Image packs the Linux builds of a release as an OCI image layout, with no container runtime. scripts/release runs it:
//
//	go run . VERSION SECONDS LAYOUT ARCH=FOLDER...
//
// Each folder has the program and its licences, and SECONDS is the Unix time of the commit. The same input gives the same bytes.
// It is a module of its own, so that the product does not depend on its libraries.
package main

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"strconv"
	"strings"
	"time"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/empty"
	"github.com/google/go-containerregistry/pkg/v1/layout"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/tarball"
	"github.com/google/go-containerregistry/pkg/v1/types"
)

const (
	program  = "usr/local/bin/tidewater"
	licences = "usr/share/doc/tidewater"
	// authorities is where Go looks first. Nodes need them for a bucket, and gateways for an identity provider.
	authorities = "etc/ssl/certs/ca-certificates.crt"
	user        = "65532:65532"
)

func main() {
	if err := run(os.Args[1:]); err != nil {
		fmt.Fprintln(os.Stderr, "image:", err)
		os.Exit(1)
	}
}

// run tags the image for all the architectures as VERSION, and each by itself as VERSION-ARCH.
func run(args []string) error {
	if len(args) < 4 {
		return errors.New("give VERSION SECONDS LAYOUT ARCH=FOLDER")
	}
	seconds, err := strconv.ParseInt(args[1], 10, 64)
	if err != nil {
		return err
	}
	out, err := layout.Write(args[2], empty.Index)
	if err != nil {
		return err
	}
	version, all := args[0], v1.ImageIndex(empty.Index)
	for _, build := range args[3:] {
		arch, folder, _ := strings.Cut(build, "=")
		platform := v1.Platform{OS: "linux", Architecture: arch}
		image, err := imageOf(os.DirFS(folder), platform, version, time.Unix(seconds, 0).UTC())
		if err == nil {
			err = out.AppendImage(image, tagged(version+"-"+arch), layout.WithPlatform(platform))
		}
		if err != nil {
			return fmt.Errorf("%s: %w", build, err)
		}
		all = mutate.AppendManifests(all, mutate.IndexAddendum{Add: image, Descriptor: v1.Descriptor{Platform: &platform}})
	}
	return out.AppendIndex(all, tagged(version))
}

func tagged(tag string) layout.Option {
	return layout.WithAnnotations(map[string]string{"org.opencontainers.image.ref.name": tag})
}

func imageOf(build fs.FS, platform v1.Platform, version string, made time.Time) (v1.Image, error) {
	files, err := pack(build, made)
	if err != nil {
		return nil, err
	}
	layer, err := tarball.LayerFromOpener(func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(files)), nil }, tarball.WithMediaType(types.OCILayer))
	if err != nil {
		return nil, err
	}
	image, err := mutate.ConfigFile(mutate.ConfigMediaType(mutate.MediaType(empty.Image, types.OCIManifestSchema1), types.OCIConfigJSON), &v1.ConfigFile{
		OS: platform.OS, Architecture: platform.Architecture, Created: v1.Time{Time: made}, RootFS: v1.RootFS{Type: "layers"},
		Config: v1.Config{
			Entrypoint: []string{"/" + program}, User: user, Env: []string{"PATH=/" + path.Dir(program)},
			Labels: map[string]string{"org.opencontainers.image.title": "tidewater", "org.opencontainers.image.version": version},
		},
	})
	if err != nil {
		return nil, err
	}
	return mutate.AppendLayers(image, layer)
}
