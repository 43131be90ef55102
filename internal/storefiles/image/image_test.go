package image

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"slipstream/internal/testsupport"
)

// fixture is a source tree and the directory of its image.
type fixture struct {
	*testing.T
	source, directory string
}

func newFixture(t *testing.T, sizes ...int) fixture {
	f := fixture{t, t.TempDir(), filepath.Join(t.TempDir(), "image")}
	for index, size := range sizes {
		content := make([]byte, size)
		_, _ = rand.NewChaCha8([32]byte{byte(index)}).Read(content)
		testsupport.RequireNoError(t, os.WriteFile(f.getPath(index), content, 0o600))
	}
	return f
}

func (f fixture) getPath(index int) string { return filepath.Join(f.source, fmt.Sprint(index)) }

// storeFiles calls beforeRead between listing the files and reading them.
func (f fixture) storeFiles(beforeRead func() error) *Writer {
	writer, err := NewWriter(f.source, f.directory)
	testsupport.RequireNoError(f, err)
	entries, err := os.ReadDir(f.source)
	testsupport.RequireNoError(f, err)
	for _, entry := range entries {
		info, err := entry.Info()
		testsupport.RequireNoError(f, err)
		writer.AddFile(entry.Name(), info.Size())
	}
	testsupport.RequireNoError(f, errors.Join(beforeRead(), writer.StoreFiles(f.Context(), 3, func(ctx context.Context, job *Job) error { return job.Run(ctx) })))
	return writer
}

func (f fixture) writeImage(beforeRead func() error) (writtenBytes int64) {
	writer := f.storeFiles(beforeRead)
	_, err := writer.Commit(7, "log")
	testsupport.RequireNoError(f, errors.Join(err, writer.Close()))
	return writer.GetWrittenBytes()
}

func (f fixture) restoreImage() (string, error) {
	manifest, err := ReadManifest(f.directory)
	if err != nil {
		return "", err
	}
	destination := f.TempDir()
	return destination, manifest.Restore(f.Context(), f.directory, destination, 3)
}

func (f fixture) readTree(directory string) (tree []byte) {
	entries, err := os.ReadDir(directory)
	testsupport.RequireNoError(f, err)
	for _, entry := range entries {
		content, err := os.ReadFile(filepath.Join(directory, entry.Name()))
		testsupport.RequireNoError(f, err)
		tree = append(fmt.Appendf(tree, "%s %d\n", entry.Name(), len(content)), content...)
	}
	return tree
}

func (f fixture) requireRestoredTree(expected []byte) {
	f.Helper()
	destination, err := f.restoreImage()
	if testsupport.RequireNoError(f, err); !bytes.Equal(f.readTree(destination), expected) {
		f.Fatal("the restored files differ from the expected ones")
	}
}

func changeNothing() error { return nil }

func TestImageRestoresFilesThatChangeWhileItIsWritten(t *testing.T) {
	sizes := []int{0, 1, maxBlockBytes, 2*maxBlockBytes + 1, minSeparateBytes, 0}
	for range 9 {
		sizes = append(sizes, minSeparateBytes-1)
	}
	f := newFixture(t, sizes...)
	f.writeImage(changeNothing)
	f.requireRestoredTree(f.readTree(f.source))

	writtenBytes := f.writeImage(func() error {
		return errors.Join(os.Truncate(f.getPath(3), maxBlockBytes+100), os.Remove(f.getPath(2)))
	})
	if f.requireRestoredTree(f.readTree(f.source)); writtenBytes > 1000 {
		t.Errorf("the second image wrote %d bytes, but only a block of 100 bytes is new", writtenBytes)
	}
	if imageBytes, sourceBytes := len(f.readTree(f.directory)), len(f.readTree(f.source)); imageBytes > sourceBytes+minSeparateBytes {
		t.Errorf("the image of %d bytes takes %d, so replaced blocks remain", sourceBytes, imageBytes)
	}
}

func TestUncommittedImageLeavesPreviousOne(t *testing.T) {
	f := newFixture(t, 1000)
	f.writeImage(changeNothing)
	expected, stored := f.readTree(f.source), f.readTree(f.directory)
	writer := f.storeFiles(func() error { return os.Truncate(f.getPath(0), 500) })
	f.requireRestoredTree(expected)
	if testsupport.RequireNoError(t, writer.Close()); !bytes.Equal(f.readTree(f.directory), stored) {
		t.Error("Close left blocks of the uncommitted image")
	}
}

func TestDamageIsDetectedAndRepairedByNextImage(t *testing.T) {
	f := newFixture(t, 1000)
	f.writeImage(changeNothing)
	paths, _ := filepath.Glob(filepath.Join(f.directory, "*"))
	if len(paths) != 2 {
		t.Fatalf("expected a block and a manifest, but found %v", paths)
	}
	for _, path := range paths {
		for name, damage := range map[string]func([]byte) []byte{
			"emptied":   func([]byte) []byte { return nil },
			"truncated": func(content []byte) []byte { return content[:len(content)-1] },
			"changed":   func(content []byte) []byte { content[len(content)/2]++; return content },
		} {
			content, err := os.ReadFile(path)
			testsupport.RequireNoError(t, errors.Join(err, os.WriteFile(path, damage(content), 0o600)))
			if _, err := f.restoreImage(); !errors.Is(err, ErrCorrupt) {
				t.Errorf("with %s %s, the restore returned %v, expected ErrCorrupt", path, name, err)
			}
			f.writeImage(changeNothing)
			f.requireRestoredTree(f.readTree(f.source))
		}
	}
}

func FuzzParseManifest(f *testing.F) {
	f.Add([]byte(`{"version":1,"position":"0/7","log":"log","directories":["."],"blocks":[{"name":"a","extents":[{"path":"b","size":1}]}],"contents":{"c":""}}`))
	f.Add([]byte(`{"version":1,"log":"log","blocks":[{"name":"a","extents":[{"path":"../b","size":1}]}]}`))
	f.Add([]byte(`{"version":1,"log":"log","blocks":[{"name":"a","extents":[{"path":"b","size":-1}]},null]}`))
	f.Fuzz(func(t *testing.T, content []byte) {
		manifest, err := parseManifest(content)
		if err != nil {
			return
		}
		for _, listed := range manifest.Blocks {
			for _, part := range listed.Extents {
				if !filepath.IsLocal(part.Path) || part.Size < 0 {
					t.Fatalf("the extent %+v was accepted", part)
				}
			}
		}
	})
}
