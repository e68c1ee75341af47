/* What the codec's files share. */
#pragma once

#include <assert.h>
#include <string.h>

#include "packing.h"

static_assert(__BYTE_ORDER__ == __ORDER_LITTLE_ENDIAN__, "words and counts are copied as they lie");

#define INLINE static inline __attribute__((always_inline))

/* The format. */
enum { GROUP = 64, WORD_BYTES = GROUP / 8, BLOCK_BYTES = 64 << 10, MOST_PLANES = 4, MOST_LEVELS = 15 };
enum { SPAN = 256, MOST_SPANS = BLOCK_BYTES / SPAN };

/* The encoder's tuning, which a decoder need not share. */
enum {
    LEAST_BYTES = 1024,     /* a shorter frame would save less than its packets' headers take */
    LEAST_SAVED_PART = 16,  /* a code that saves under a sixteenth is not worth its decoding */
    PIECES = 32,            /* a sample's places: enough to meet rows of every scale */
    PIECE_ELEMENTS = 16,    /* from each, which cost one miss of the cache together */
    FLAT_PART = 24,         /* if no symbol has this part of a sample, no level can pay */
    ALIKE_PART = 16,        /* of neighbours' exponents, within 1 of each other: noise has 1 in 85, and tensors half */
    LEAST_SPREAD = 128,     /* the variance of pieces' sums of exponents that scales are tried at. Chance gives 45 */
    LEVEL_BYTES = 16,       /* a level's plan, count and padding */
    MOST_TRIED_BITS = 4,    /* of a sum's byte, as noise. With more, a level could save next to nothing */
    PREFETCH_BYTES = 2048,  /* memory's latency, at the speed of the fastest variant */
};

typedef struct {
    size_t width;    /* bytes in an element; the last has the exponent */
    bool shifts;     /* the exponent has eight bits, of which the last is in the byte below */
    uint8_t noisy;   /* the last byte's bits that are sign or mantissa */
    size_t sparse;   /* so many low bytes end in zeros, if the element is a sum of narrower ones */
} Layout;

static const Layout LAYOUTS[PACK_KINDS] = {
    [PACK_BFLOAT16] = {2, true, 0, 0},
    [PACK_FLOAT16] = {2, false, 0x83, 0},
    [PACK_FLOAT32] = {4, true, 0, 2},
    [PACK_E4M3] = {1, false, 0x87, 0},
    [PACK_E5M2] = {1, false, 0x83, 0},
};

/* Runs a statement with the kind's `layout` as a constant, so that each kind gets its own loops. */
#define AS_KIND(kind, statement) case kind: { const Layout layout = LAYOUTS[kind]; statement; } break
#define FOR_KIND(kind, statement)          \
    switch (kind) {                        \
        AS_KIND(PACK_BFLOAT16, statement); \
        AS_KIND(PACK_FLOAT16, statement);  \
        AS_KIND(PACK_FLOAT32, statement);  \
        AS_KIND(PACK_E4M3, statement);     \
        AS_KIND(PACK_E5M2, statement);     \
    }

/* The first word marks symbols 0 and 2, and the second 1 and 2. A level of one symbol names it
 * three times, and has one word.
 */
typedef struct { uint8_t symbols[3]; } Level;

typedef struct {
    uint8_t level_count, noisy;
    Level levels[MOST_LEVELS];
} Plan;

typedef struct {
    int kind;
    size_t count; /* elements: a multiple of GROUP */
    uint8_t scaled, scales[MOST_SPANS]; /* all 0 unless it is scaled */
    Plan plans[MOST_PLANES];
    uint8_t *others[MOST_PLANES]; /* of each plane's first level, in room for `count + GROUP` */
    size_t other_counts[MOST_PLANES];
} Block;

/* Counts are multiples of GROUP. Others may be read and written up to a GROUP past their end. */
typedef struct {
    void (*find_scales)(Block *block, const uint8_t *elements); /* each span's mean exponent */
    /* Both set `other_counts` to what the records call for. */
    void (*write_records)(Block *block, const uint8_t *elements, uint8_t *records);
    void (*read_records)(Block *block, const uint8_t *records, uint8_t *elements);
    /* Both return how many others there are. `peel` leaves them at the start of `symbols`. */
    size_t (*peel)(Level level, uint8_t *symbols, size_t count, uint8_t *words);
    size_t (*unpeel)(Level level, const uint8_t *words, const uint8_t *others, size_t count, uint8_t *symbols);
} Loops;

extern const Loops PORTABLE_LOOPS, AVX2_LOOPS, AVX512_LOOPS;

/* Sets a new block's plans and scales from a sample. False if the exponents look like noise: then no plane has levels. */
bool plan_block(const Loops *loops, Block *block, const uint8_t *elements);

INLINE size_t span_count(const Block *block) { return (block->count + SPAN - 1) / SPAN; }

/* Of an element whose layout `shifts`. */
INLINE uint16_t exponent_of(Layout layout, const uint8_t *element) {
    uint16_t narrow;
    uint32_t wide;
    if (layout.width == 2) return memcpy(&narrow, element, 2), narrow >> 7 & 0xFF;
    return memcpy(&wide, element, 4), (uint16_t)(wide >> 23 & 0xFF);
}

INLINE size_t level_bytes(Level level) { /* for each group */
    return level.symbols[0] == level.symbols[1] ? WORD_BYTES : 2 * WORD_BYTES;
}

INLINE size_t plane_bytes(const Plan *plan) { /* in each record */
    if (!plan->level_count) return GROUP;
    return (size_t)__builtin_popcount(plan->noisy) * WORD_BYTES + level_bytes(plan->levels[0]);
}

/* Whether a plane may have levels, and whether with these noisy bits. The loops rely on both. */
INLINE bool may_peel(Layout layout, size_t plane) { return plane == layout.width - 1 || plane < layout.sparse; }
INLINE bool may_be_noisy(Layout layout, size_t plane, uint8_t noisy) { return plane < layout.sparse || noisy == layout.noisy; }
