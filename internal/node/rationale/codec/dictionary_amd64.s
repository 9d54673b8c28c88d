#include "go_asm.h"
#include "textflag.h"

// The outer loop finds all token starts in a window of 64 bytes, so no token waits for the length of
// its predecessor. No branch depends on a slot, so the cache misses of many tokens overlap.

#define TEXT_CURSOR     SI
#define LAST_WINDOW     DI
#define SLOTS           R8
#define SYMBOL_CURSOR   R9
#define OFFSET_CURSOR   R10
#define LITERAL_CURSOR  R11
#define STREAMS         R12
#define TOKEN_START     R13 // An index in the window.
#define HASH_MULTIPLIER R14
#define ZERO            R15
#define ZERO_DIGITS     Y2

// FIND_WORD_BYTES sets mask to the bytes that are no delimiters among 32 bytes of the window.
#define FIND_WORD_BYTES(offset, mask) \
	VPMINUB   offset(TEXT_CURSOR), ZERO_DIGITS, Y0 \
	VPCMPEQB  Y0, ZERO_DIGITS, Y0                  \
	VPMOVMSKB Y0, mask

// DOUBLE_RUN takes the bytes that end a run of `length` bytes without a delimiter in CX, and doubles that length.
#define DOUBLE_RUN(length) \
	MOVQ CX, AX      \
	SHLQ $length, AX \
	ANDQ AX, CX

// SPLIT_RUNS adds to the token starts in BX each byte of CX that is `distance` bytes after a start.
#define SPLIT_RUNS(distance) \
	MOVQ BX, AX        \
	SHLQ $distance, AX \
	ANDQ CX, AX        \
	ORQ  AX, BX

#define LOAD_CURSOR(stream, cursor) \
	MOVQ stream(STREAMS), cursor \
	ADDQ (stream+8)(STREAMS), cursor

#define STORE_LENGTH(stream, cursor) \
	SUBQ stream(STREAMS), cursor \
	MOVQ cursor, (stream+8)(STREAMS)

// func encodeWindows(slots *[1 << slotBits]uint64, streams *tokenStreams, text []byte) (consumedBytes int)
TEXT ·encodeWindows(SB), NOSPLIT, $0-48
	MOVQ slots+0(FP), SLOTS
	MOVQ streams+8(FP), STREAMS
	MOVQ text_base+16(FP), TEXT_CURSOR
	MOVQ text_len+24(FP), AX
	LOAD_CURSOR(tokenStreams_symbols, SYMBOL_CURSOR)
	LOAD_CURSOR(tokenStreams_offsets, OFFSET_CURSOR)
	LOAD_CURSOR(tokenStreams_literals, LITERAL_CURSOR)

	// No stream advances faster than the text, and an iteration reads and writes at most 128 bytes beyond a cursor.
	LEAQ -128(TEXT_CURSOR)(AX*1), LAST_WINDOW

	MOVL         $0x30, AX
	VMOVD        AX, X0
	VPBROADCASTB X0, ZERO_DIGITS
	MOVQ         $const_hashMultiplier, HASH_MULTIPLIER
	XORL         ZERO, ZERO
	JMP          condition

window:
	// BX gets a bit for each token start: byte 0, each delimiter, and the byte after each token of 8 bytes.
	PREFETCHT0 512(TEXT_CURSOR)
	FIND_WORD_BYTES(0, CX)
	FIND_WORD_BYTES(32, BX)
	SHLQ $32, BX
	ORQ  BX, CX
	MOVQ CX, BX
	NOTQ BX
	ORQ  $1, BX
	DOUBLE_RUN(1)
	DOUBLE_RUN(2)
	DOUBLE_RUN(4)
	SPLIT_RUNS(8)
	DOUBLE_RUN(8)
	SPLIT_RUNS(16)
	DOUBLE_RUN(16)
	SPLIT_RUNS(32)

	// Each start after the first ends a token, and the last one begins the next window.
	DECQ BX
	XORL TOKEN_START, TOKEN_START

token:
	// CX gets the length and DX the zero-padded token. Every stream is written, but not every cursor advances.
	MOVQ   (TEXT_CURSOR)(TOKEN_START*1), DX
	MOVQ   DX, (LITERAL_CURSOR)
	TZCNTQ BX, AX
	MOVL   AX, CX
	SUBL   TOKEN_START, CX
	MOVL   AX, TOKEN_START
	LEAL   (ZERO)(CX*8), AX
	BZHIQ  AX, DX, DX

	// AX gets the result of findCode, or else the symbol of a literal.
	IMULQ   HASH_MULTIPLIER, DX
	MOVQ    DX, AX
	SHRQ    $(64-const_slotBits), DX
	SHLQ    $const_slotBits, AX
	XORQ    $const_codeLimit, AX
	XORQ    (SLOTS)(DX*8), AX
	LEAL    (const_firstLiteralSymbol-1)(CX), DX
	CMPQ    AX, $const_codeLimit
	CMOVLCC DX, AX
	CMOVLCS ZERO, CX
	ADDQ    CX, LITERAL_CURSOR

	MOVB  AX, (SYMBOL_CURSOR)
	INCQ  SYMBOL_CURSOR
	RORXL $8, AX, DX
	MOVB  DX, (OFFSET_CURSOR)
	SUBB  $const_firstPageSymbol, AX
	CMPB  AX, $(const_firstLiteralSymbol-const_firstPageSymbol)
	ADCQ  $0, OFFSET_CURSOR

	BLSRQ BX, BX
	JNZ   token
	ADDQ  TOKEN_START, TEXT_CURSOR

condition:
	CMPQ TEXT_CURSOR, LAST_WINDOW
	JLE  window

	STORE_LENGTH(tokenStreams_symbols, SYMBOL_CURSOR)
	STORE_LENGTH(tokenStreams_offsets, OFFSET_CURSOR)
	STORE_LENGTH(tokenStreams_literals, LITERAL_CURSOR)
	SUBQ text_base+16(FP), TEXT_CURSOR
	MOVQ TEXT_CURSOR, consumedBytes+40(FP)
	VZEROUPPER
	RET
