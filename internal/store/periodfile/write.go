package periodfile

import (
	"context"
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/disk"
)

// temporaryName is reused, so a crash leaves at most one such file.
const temporaryName = ".incomplete"

// Plan describes a file before its links are written.
type Plan struct {
	Span
	// IsLoss is true if all links of the span are declared lost. The file then has none.
	IsLoss bool
	// StartTime is the stamp of the first link.
	StartTime evidence.Time
	// Ranges has, by sender, the sequences of the span.
	Ranges []evidence.SequenceRange
	// Retained has the files that stay although they overlap the span, unless it has all their ordinals.
	Retained []File
	// RetainsAll adds each existing file to Retained.
	RetainsAll bool
	// MinRevision is a lower bound for the revision in its name. It exceeds that of an intact file which readers must then ignore.
	MinRevision uint64
}

// generateWriteID returns 64 random bits for a name, so that a backup which skips known names misses no file. Neither the
// directory nor the manifest shows which names a backup has, since both can be restored. A digest of the content would
// give a repair the name of a damaged copy.
func generateWriteID() string {
	var id [8]byte
	_, _ = rand.Read(id[:]) // It never fails.
	return hex.EncodeToString(id[:])
}

// formatName returns a new name for the file. A repair keeps the revision of the one that it replaces among existing.
func (p *Plan) formatName(existing []File) string {
	if p.IsLoss {
		return generateWriteID() + "_" + p.formatNumbers() + lossExtension
	}
	prefix, revision := p.StartTime.ToTime().Format("2006-01-02T150405Z")+"-"+generateWriteID(), uint64(0)
	if index := slices.IndexFunc(existing, func(other File) bool { return other.First == p.First }); index >= 0 {
		revision = existing[index].GetRevision()
	}
	if revision = max(revision, p.MinRevision); revision > 0 {
		prefix += fmt.Sprint(revisionSeparator, revision)
	}
	return prefix + "_" + p.formatNumbers() + exportExtension
}

// WriteFile writes the links that writeLinks passes to write. The file gets its name only once it is synced, and has
// been read back and verified as an auditor would. Other files that overlap it are moved aside, and never deleted.
func (d *Directory) WriteFile(ctx context.Context, plan *Plan, writeLinks func(write func(evidence.Delivery) error) error) error {
	existing, err := d.listFiles(plan.First)
	if err != nil {
		return err
	} else if err := CheckRoot(d.fs, filepath.Dir(d.path), d.rosters); err != nil {
		return err
	}
	existing = slices.DeleteFunc(existing, func(other File) bool {
		return (plan.RetainsAll || slices.Contains(plan.Retained, other)) && !plan.ContainsSpan(other.Span)
	})
	file := File{Span: plan.Span, Name: plan.formatName(existing)}
	path := filepath.Join(d.path, temporaryName)
	if err = d.writeExport(path, plan, writeLinks); err == nil && !plan.IsLoss {
		err = d.verifyExport(ctx, path)
	}
	if err == nil {
		err = d.installFile(path, file, existing)
	}
	if err != nil {
		_ = d.fs.Remove(path) // It frees the space of a full disk.
		return fmt.Errorf("write %s: %w", d.DescribeFile(file), err)
	}
	return nil
}

func (d *Directory) writeExport(path string, plan *Plan, writeLinks func(write func(evidence.Delivery) error) error) error {
	output, err := d.fs.Create(path)
	if err != nil {
		return err
	} else if plan.IsLoss {
		return output.Close()
	}
	writer, err := d.rosters.NewArchiveWriter(output, plan.Ranges)
	if err == nil {
		writer.EnableCompression()
		err = writeLinks(writer.Write)
	}
	if err == nil {
		err = errors.Join(writer.Close(), output.Sync())
	}
	return errors.Join(err, output.Close())
}

func (d *Directory) verifyExport(ctx context.Context, path string) error {
	return d.readFromDisk(ctx, path, func(input io.Reader) error { return d.roster.VerifyArchive(input, nil) })
}

// VerifyFile verifies the evidence in file as an auditor would.
func (d *Directory) VerifyFile(ctx context.Context, file File) error {
	if file.IsLoss() {
		return nil
	}
	return d.verifyExport(ctx, d.getFilePath(file))
}

// VerifyPacedFile is VerifyFile that calls beforeRead before each read of file.
func (d *Directory) VerifyPacedFile(ctx context.Context, file File, beforeRead func()) error {
	if file.IsLoss() {
		return nil
	}
	return d.readFromDisk(ctx, d.getFilePath(file), func(input io.Reader) error {
		return d.roster.VerifyArchive(pacedReader{input, beforeRead}, nil)
	})
}

type pacedReader struct {
	input      io.Reader
	beforeRead func()
}

func (r pacedReader) Read(data []byte) (int, error) {
	r.beforeRead()
	return r.input.Read(data)
}

func (d *Directory) installFile(path string, file File, existing []File) error {
	defer func() {
		d.replaceMutex.Lock() // A read with an earlier listing would otherwise cache an index that hides file.
		defer d.replaceMutex.Unlock()
		d.clearCache()
	}()
	if err := disk.CreateDirectory(d.fs, d.getGroupPath(file.First)); err != nil {
		return err
	}
	if err := d.fs.Rename(path, d.getGroupPath(file.First, file.Name)); err != nil {
		return err
	}
	if err := disk.SyncDirectory(d.fs, d.getGroupPath(file.First)); err != nil {
		return err
	}
	if !file.IsLoss() {
		if _, err := d.rebuildIndex(file); err != nil {
			return err
		}
		_ = disk.SyncDirectory(d.fs, d.getGroupPath(file.First, indexDirectoryName)) // The index is optional, as in rebuildIndex.
	}
	// Even a damaged or stale file can have the only copy of a link, so each stays until file is durable and has been read back.
	for _, other := range existing {
		if !file.OverlapsSpan(other.Span) {
			continue
		} else if _, err := d.supersedeFile(other); err != nil {
			return err
		}
	}
	return nil
}

// SupersedeFile moves file aside without a replacement, unless MustKeep holds for it.
func (d *Directory) SupersedeFile(file File) (isMoved bool, _ error) {
	// A killed process may not have synced the name of the file that has its links now.
	if err := disk.SyncDirectory(d.fs, d.getGroupPath(file.First)); err != nil {
		return false, err
	}
	return d.supersedeFile(file)
}

func (d *Directory) supersedeFile(file File) (isMoved bool, _ error) {
	if d.MustKeep != nil && d.MustKeep(file) {
		return false, nil
	}
	return true, d.moveFileAside(file)
}

func (d *Directory) moveFileAside(file File) error {
	d.replaceMutex.Lock()
	defer d.replaceMutex.Unlock()
	defer d.clearCache()
	if writeOnce, isWriteOnce := d.fs.(disk.WriteOnceFS); isWriteOnce {
		return writeOnce.SupersedeFile(d.getGroupPath(file.First, file.Name))
	}
	directory := filepath.Join(d.path, supersededDirectoryName)
	if err := disk.CreateDirectory(d.fs, directory); err != nil {
		return err
	}
	_ = d.fs.Remove(d.getIndexPath(file)) // An Inventory would miss the file.
	target := filepath.Join(directory, file.Name+"."+generateWriteID())
	if err := d.fs.Rename(d.getGroupPath(file.First, file.Name), target); err != nil {
		return err
	}
	return disk.SyncDirectory(d.fs, directory)
}
