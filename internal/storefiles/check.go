package storefiles

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"

	"slipstream/internal/change"
	"slipstream/internal/changelog"
	"slipstream/internal/storefiles/image"
)

// checkDiskFiles starts the replacement of an image or a log that has lost a file. prepareLog replaces a log that has ended.
func (m *Medium) checkDiskFiles() {
	if m.log.CheckFiles(); m.IsImageRequired() {
		return
	}
	if err := image.CheckFiles(m.getImagePath()); errors.Is(err, image.ErrCorrupt) {
		m.logger.Warn("the base image is replaced from the store's files", "reason", err)
		m.runLocked(func() { m.imageErr = err })
		m.RequireImage()
	}
}

// preserveOnlyCopy closes the log, and moves the files of the stopped store to disk if the image and its log cannot restore them.
func (m *Medium) preserveOnlyCopy(ctx context.Context) error {
	log := m.log
	if m.closeLog(); m.files == nil || log == nil || m.areFilesLost() {
		return nil
	}
	err := m.verifyDiskFiles(min(m.flushed, log.GetStatus().Durable.Position))
	if err == nil {
		return nil
	}
	m.logger.Warn("the store moves to disk until the next start, because its base image cannot restore it", "reason", err)
	return m.moveToDisk(ctx)
}

// verifyDiskFiles reads the image and its log, which has to reach durable unless an image is required.
func (m *Medium) verifyDiskFiles(durable change.Position) error {
	if m.manifest == nil {
		return errors.New("there is no base image")
	}
	log, err := changelog.OpenCopy(filepath.Join(m.directory, m.manifest.LogName))
	if err != nil {
		return err
	}
	defer log.Close()
	if end := log.GetStatus().Durable.Position; end < durable && !m.IsImageRequired() {
		return fmt.Errorf("the change log ends at %s, but %s was on disk", end, durable)
	}
	return image.VerifyChecksums(m.getImagePath())
}
