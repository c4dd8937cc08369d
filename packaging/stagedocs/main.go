// Command stagedocs copies the manual, and every file that it links to, into the directory that becomes
// /usr/share/doc/quorate. The pages of docs/ go to its top level, and the links change to match.
//
//	go run ./packaging/stagedocs OUTPUT_DIRECTORY
package main

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"strings"

	"github.com/hillcrest-clearing/quorate/internal/textfile"
)

// linkPattern matches a fenced block, a code span, or the target of an inline link without its fragment.
var linkPattern = regexp.MustCompile("(?s)```.*?```|`[^`\n]*`|\\]\\([^)#\\s]+")

func main() {
	err := errors.New("usage: stagedocs OUTPUT_DIRECTORY")
	if len(os.Args) == 2 {
		err = stageDocuments(os.DirFS("."), os.Args[1])
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

// stageDocuments fails if a link leads to no file of repository.
func stageDocuments(repository fs.FS, outputDirectory string) error {
	s := &stager{repository: repository, outputDirectory: outputDirectory, isStaged: map[string]bool{}}
	return errors.Join(s.stagePath("README.md"), s.stagePath("CHANGELOG.md"), s.stagePath("docs"))
}

type stager struct {
	repository      fs.FS
	outputDirectory string
	isStaged        map[string]bool
}

func getStagedPath(source string) string {
	return path.Clean(strings.TrimPrefix(source+"/", "docs/"))
}

// stagePath copies a file, or all files of a directory.
func (s *stager) stagePath(root string) error {
	return fs.WalkDir(s.repository, root, func(source string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || s.isStaged[source] {
			return err
		}
		s.isStaged[source] = true
		content, err := fs.ReadFile(s.repository, source)
		if err == nil && path.Ext(source) == ".md" {
			content, err = s.stageLinks(source, content)
		}
		output := filepath.Join(s.outputDirectory, getStagedPath(source))
		return errors.Join(err,
			os.MkdirAll(filepath.Dir(output), textfile.PublicDirectoryMode), os.WriteFile(output, content, textfile.PublicMode))
	})
}

// stageLinks stages the targets of the links in content, and returns content with their new paths.
func (s *stager) stageLinks(source string, content []byte) ([]byte, error) {
	var errs []error
	rewritten := linkPattern.ReplaceAllStringFunc(string(content), func(match string) string {
		link, isLink := strings.CutPrefix(match, "](")
		if !isLink || strings.Contains(link, ":") {
			return match
		}
		target := path.Join(path.Dir(source), link)
		stagedLink, err := filepath.Rel(path.Dir(getStagedPath(source)), getStagedPath(target))
		if err = errors.Join(err, s.stagePath(target)); err != nil {
			errs = append(errs, fmt.Errorf("%s links to %s: %w", source, link, err))
		}
		return "](" + stagedLink
	})
	return []byte(rewritten), errors.Join(errs...)
}
