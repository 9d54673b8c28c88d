#include "go_asm.h"
#include "textflag.h"

// A branch on the class of a symbol would be mispredicted, so conditional moves select the source of each token.

#define SYMBOL_CURSOR  SI
#define SYMBOL_END     DI
#define OFFSET_CURSOR  R8
#define OFFSET_END     R9
#define LITERAL_CURSOR R10
#define LITERAL_END    R11
#define STORED         R12
#define STORED_END     R13
#define TEXT_CURSOR    R14
#define ZERO           R15

#define PAGE_COUNT (const_firstLiteralSymbol-const_firstPageSymbol)

#define LOAD_RANGE(stream, cursor, end) \
	MOVQ stream(AX), cursor \
	MOVQ (stream+8)(AX), end \
	ADDQ cursor, end

// func decodeSymbols(streams *tokenStreams, stored, text []byte) (symbolCount, offsetCount, literalBytes, textBytes int)
TEXT ·decodeSymbols(SB), NOSPLIT, $0-88
	MOVQ streams+0(FP), AX
	LOAD_RANGE(tokenStreams_symbols, SYMBOL_CURSOR, SYMBOL_END)
	LOAD_RANGE(tokenStreams_offsets, OFFSET_CURSOR, OFFSET_END)
	LOAD_RANGE(tokenStreams_literals, LITERAL_CURSOR, LITERAL_END)
	MOVQ stored_base+8(FP), STORED
	MOVQ stored_len+16(FP), STORED_END
	ADDQ STORED, STORED_END
	MOVQ text_base+32(FP), TEXT_CURSOR
	XORL ZERO, ZERO

	// A token is read with one load, which must start before these addresses.
	SUBQ $(const_tokenBytes-1), LITERAL_END
	SUBQ $(const_tokenBytes-1), STORED_END
	JMP  condition

symbol:
	CMPQ OFFSET_CURSOR, OFFSET_END
	JGE  done

	// CX gets the page, and DX the address of the dictionary entry.
	MOVBLZX (SYMBOL_CURSOR), AX
	MOVBLZX (OFFSET_CURSOR), BX
	LEAL    -const_firstPageSymbol(AX), CX
	RORXL   $24, CX, DX
	LEAL    const_firstPageSymbol(DX)(BX*1), DX
	CMPL    CX, $PAGE_COUNT
	CMOVLCC AX, DX
	LEAQ    (STORED)(DX*const_tokenBytes), DX

	// AX gets the length of a literal or 0, DX the address of the token, and BX the limit of that address.
	MOVQ    STORED_END, BX
	SUBL    $(const_firstLiteralSymbol-1), AX
	CMOVLLE ZERO, AX
	CMOVQGT LITERAL_CURSOR, DX
	CMOVQGT LITERAL_END, BX
	CMPQ    DX, BX
	JGE     done

	// Only the first byte of an entry can be zero. DX gets the length of the token, less 1.
	MOVQ    (DX), DX
	MOVQ    DX, (TEXT_CURSOR)
	ADDQ    AX, LITERAL_CURSOR
	ORQ     $1, DX
	LZCNTQ  DX, DX
	SHRL    $3, DX
	XORL    $7, DX
	SUBL    $1, AX
	CMOVLCC AX, DX
	LEAQ    1(TEXT_CURSOR)(DX*1), TEXT_CURSOR
	CMPL    CX, $PAGE_COUNT
	ADCQ    ZERO, OFFSET_CURSOR
	INCQ    SYMBOL_CURSOR

condition:
	CMPQ SYMBOL_CURSOR, SYMBOL_END
	JLT  symbol

done:
	MOVQ streams+0(FP), AX
	SUBQ tokenStreams_symbols(AX), SYMBOL_CURSOR
	SUBQ tokenStreams_offsets(AX), OFFSET_CURSOR
	SUBQ tokenStreams_literals(AX), LITERAL_CURSOR
	SUBQ text_base+32(FP), TEXT_CURSOR
	MOVQ SYMBOL_CURSOR, symbolCount+56(FP)
	MOVQ OFFSET_CURSOR, offsetCount+64(FP)
	MOVQ LITERAL_CURSOR, literalBytes+72(FP)
	MOVQ TEXT_CURSOR, textBytes+80(FP)
	RET
