#include "go_asm.h"
#include "textflag.h"

// An iteration encodes up to 16 tokens from a window of 64 bytes that starts with a token. Each token
// occupies one 64-bit lane. No branch depends on the text.

#define TEXT_CURSOR    SI
#define LAST_WINDOW    DI
#define SLOTS          R8
#define SYMBOL_CURSOR  R9
#define OFFSET_CURSOR  R10
#define LITERAL_CURSOR R11
#define STREAMS        R12

#define WINDOW Z0
#define STARTS Z1 // Byte i is the index in WINDOW of the first byte of token i.
#define ENDS   Z2 // Byte i is the index after token i, or 0 if the window has no such token.

#define BYTE_INDEXES    Z16 // Byte i is i.
#define LANE_OFFSETS    Z17 // Byte i is i%8.
#define LOW_TOKENS      Z18 // Byte i is i/8.
#define HIGH_TOKENS     Z19 // Byte i is 8 + i/8.
#define LANE_STARTS     Z20 // Byte i is 8*i for i < 16, and byte 16+i is 8*i + 1.
#define ZERO_DIGITS     Z21
#define HASH_MULTIPLIER Z22
#define CODE_LIMIT      Z23
#define LITERAL_BASE    X24

// ENCODE_LANES sets codes to the results of findCode for 8 tokens, and isLiteral to the lanes whose
// token has no code. It appends the bytes of those tokens to the literals.
#define ENCODE_LANES(tokenIndexes, codes, isLiteral) \
	VPERMB        STARTS, tokenIndexes, Z3         \
	VPERMB        ENDS, tokenIndexes, Z4           \
	VPADDB        LANE_OFFSETS, Z3, Z3             \
	VPCMPUB       $1, Z4, Z3, K1                   \
	VPERMB.Z      WINDOW, Z3, K1, Z5               \ // The zero-padded tokens.
	VPMULLQ       HASH_MULTIPLIER, Z5, Z6          \
	VPSRLQ        $(64-const_slotBits), Z6, Z7     \
	KXNORB        K0, K0, K1                       \
	VPXORQ        codes, codes, codes              \
	VPGATHERQQ    (SLOTS)(Z7*8), K1, codes         \
	VPSLLQ        $const_slotBits, Z6, Z6          \
	VPXORQ        Z6, codes, codes                 \
	VPXORQ        CODE_LIMIT, codes, codes         \
	VPCMPUQ       $5, CODE_LIMIT, codes, isLiteral \
	VMOVDQA64.Z   Z4, isLiteral, Z4                \
	VPCMPUB       $1, Z4, Z3, K1                   \
	VPCOMPRESSB.Z Z5, K1, Z5                       \
	VMOVDQU8      Z5, (LITERAL_CURSOR)             \
	KMOVQ         K1, AX                           \
	POPCNTQ       AX, AX                           \
	ADDQ          AX, LITERAL_CURSOR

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

	// No stream advances faster than the text, and an iteration writes at most 128 bytes beyond a cursor.
	LEAQ -128(TEXT_CURSOR)(AX*1), LAST_WINDOW

	MOVQ         $0x0706050403020100, AX
	VPBROADCASTQ AX, LANE_OFFSETS
	VMOVQ        AX, X0
	VPMOVZXBQ    X0, Z0
	MOVQ         $0x0101010101010101, AX
	VPBROADCASTQ AX, Z1
	VPMULLQ      Z1, Z0, LOW_TOKENS
	VPSLLQ       $3, Z1, Z2
	VPADDB       Z2, LOW_TOKENS, HIGH_TOKENS
	VPSLLQ       $3, LOW_TOKENS, Z0
	VPADDB       LANE_OFFSETS, Z0, BYTE_INDEXES
	VPSLLQ       $3, BYTE_INDEXES, Z0
	VPADDB       X1, X0, X1
	VINSERTI32X4 $1, X1, Z0, LANE_STARTS
	MOVL         $0x30, AX
	VPBROADCASTB AX, ZERO_DIGITS
	MOVQ         $const_hashMultiplier, AX
	VPBROADCASTQ AX, HASH_MULTIPLIER
	MOVQ         $const_codeLimit, AX
	VPBROADCASTQ AX, CODE_LIMIT
	MOVL         $(const_firstLiteralSymbol-1), AX
	VPBROADCASTB AX, LITERAL_BASE
	JMP          condition

loop:
	// BX gets a bit for each token start: byte 0, each delimiter, and the byte after each token of 8 bytes.
	VMOVDQU8 (TEXT_CURSOR), WINDOW
	VPCMPUB  $5, ZERO_DIGITS, WINDOW, K1
	KMOVQ    K1, CX
	MOVQ     CX, BX
	NOTQ     BX
	ORQ      $1, BX
	DOUBLE_RUN(1)
	DOUBLE_RUN(2)
	DOUBLE_RUN(4)
	SPLIT_RUNS(8)
	DOUBLE_RUN(8)
	SPLIT_RUNS(16)
	DOUBLE_RUN(16)
	SPLIT_RUNS(32)

	// The first 17 starts delimit 16 tokens. The last start that remains begins the next window.
	MOVL          $0x1ffff, AX
	PDEPQ         BX, AX, BX
	LZCNTQ        BX, AX
	ADDQ          $63, TEXT_CURSOR
	SUBQ          AX, TEXT_CURSOR
	KMOVQ         BX, K1
	VPCOMPRESSB.Z BYTE_INDEXES, K1, STARTS
	DECQ          BX
	KMOVQ         BX, K1
	VPCOMPRESSB.Z BYTE_INDEXES, K1, ENDS
	POPCNTQ       BX, BX

	ENCODE_LANES(LOW_TOKENS, Z8, K2)
	ENCODE_LANES(HIGH_TOKENS, Z9, K3)
	KUNPCKBW     K2, K3, K2
	VPERMT2B     Z9, LANE_STARTS, Z8 // X8 holds the symbols.
	VEXTRACTI128 $1, Y8, X9          // X9 holds the offsets.

	// A token has an offset if its symbol is a page, it is no literal, and it exists.
	VPMOVB2M      X8, K3
	KANDNW        K3, K2, K3
	VPTESTMB      X2, X2, K3, K3
	VPCOMPRESSB.Z X9, K3, X9
	VMOVDQU       X9, (OFFSET_CURSOR)
	KMOVW         K3, AX
	POPCNTL       AX, AX
	ADDQ          AX, OFFSET_CURSOR

	VPSUBB  X1, X2, X2
	VPADDB  LITERAL_BASE, X2, K2, X8
	VMOVDQU X8, (SYMBOL_CURSOR)
	ADDQ    BX, SYMBOL_CURSOR

condition:
	CMPQ TEXT_CURSOR, LAST_WINDOW
	JLE  loop

	STORE_LENGTH(tokenStreams_symbols, SYMBOL_CURSOR)
	STORE_LENGTH(tokenStreams_offsets, OFFSET_CURSOR)
	STORE_LENGTH(tokenStreams_literals, LITERAL_CURSOR)
	SUBQ text_base+16(FP), TEXT_CURSOR
	MOVQ TEXT_CURSOR, consumedBytes+40(FP)
	VZEROUPPER
	RET
