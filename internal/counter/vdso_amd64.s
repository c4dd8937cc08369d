#include "funcdata.h"

// func callClockGettime(address, clockID uintptr) (value time.Duration, status int32)
//
// The frame is the C function's stack. It has two pages, because a hardened kernel's vDSO probes one page below its own frame.
TEXT ·callClockGettime(SB), 0, $8192-28
	NO_LOCAL_POINTERS
	MOVQ address+0(FP), AX
	MOVQ clockID+8(FP), DI
	MOVQ SP, R12          // The C function preserves R12 and R13.
	LEAQ 8160(SP), R13
	ANDQ $~15, R13        // R13 is the aligned stack pointer, and the address of the timespec.
	MOVQ R13, SI
	MOVQ R13, SP
	CALL AX
	MOVQ R12, SP
	MOVL AX, status+24(FP)
	IMUL3Q $1000000000, 0(R13), AX
	ADDQ 8(R13), AX
	MOVQ AX, value+16(FP)
	RET
