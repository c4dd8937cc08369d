package counter

import (
	"debug/elf"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// auxiliaryVDSOTag is AT_SYSINFO_EHDR, whose value is the address of the vDSO's ELF image.
const auxiliaryVDSOTag = 33

// callClockGettime calls the vDSO's clock_gettime at address, and returns the result in nanoseconds.
func callClockGettime(address, clockID uintptr) (value time.Duration, status int32)

// newFastClockReader returns readClock without the system call, if the kernel has a vDSO. Go uses that only for its own two clocks.
func newFastClockReader() func(clockID uintptr) time.Duration {
	address := findClockGettime()
	if address == 0 {
		return readClock
	}
	return func(clockID uintptr) time.Duration {
		value, status := callClockGettime(address, clockID)
		if status != 0 {
			panic("clock_gettime: " + unix.Errno(-status).Error())
		}
		return value
	}
}

// findClockGettime returns the address of the vDSO's clock_gettime, or 0.
var findClockGettime = sync.OnceValue(func() uintptr {
	entries, _ := unix.Auxv()
	for _, entry := range entries {
		if entry[0] == auxiliaryVDSOTag && entry[1] != 0 {
			return memoryImage(entry[1]).findSymbol("__vdso_clock_gettime")
		}
	}
	return 0
})

// memoryImage is the address of an ELF file that is mapped whole.
type memoryImage uintptr

func (m memoryImage) ReadAt(buffer []byte, offset int64) (int, error) {
	return copy(buffer, unsafe.Slice((*byte)(unsafe.Add(nil, int64(m)+offset)), len(buffer))), nil
}

// findSymbol returns the address of the dynamic symbol name, or 0.
func (m memoryImage) findSymbol(name string) uintptr {
	file, err := elf.NewFile(m)
	if err != nil {
		return 0
	}
	symbols, _ := file.DynamicSymbols()
	for _, symbol := range symbols {
		for _, segment := range file.Progs {
			if symbol.Name == name && segment.Type == elf.PT_LOAD {
				return uintptr(m) + uintptr(segment.Off+symbol.Value-segment.Vaddr)
			}
		}
	}
	return 0
}
