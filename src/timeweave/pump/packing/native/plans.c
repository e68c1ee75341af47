/* Chooses a block's levels from a sample. It uses only whole numbers, so all machines agree. */
#include "blocks.h"

enum { DRAWS = PIECES * PIECE_ELEMENTS, TALLIES = 4 };
static_assert(DRAWS / TALLIES < 256, "a tally is a byte");

/* Places go by the golden ratio, which no width of a row falls in step with. */
INLINE void draw(size_t width, const uint8_t *elements, size_t count, uint8_t *sample) {
    for (uint32_t i = 0; i < PIECES; i++) {
        size_t place = (size_t)((uint64_t)(i * 0x9E3779B9u) * (count / PIECE_ELEMENTS) >> 32);
        memcpy(sample + i * PIECE_ELEMENTS * width, elements + place * PIECE_ELEMENTS * width, PIECE_ELEMENTS * width);
    }
}

/* Counts a plane's symbols, and returns whether any is common. */
INLINE bool tally(Layout layout, size_t plane, uint8_t noisy, const uint8_t *sample, uint16_t *counts) {
    uint8_t tallies[TALLIES][256] = {0}; /* several, so that equal symbols do not wait for each other */
    uint8_t symbols[DRAWS];
    bool swaps = layout.swaps && plane == layout.width - 1;
    for (size_t i = 0; i < DRAWS; i++) {
        const uint8_t *byte = sample + i * layout.width + plane;
        symbols[i] = (uint8_t)(swaps ? (byte[0] & 0x7F) | (byte[-1] & 0x80) : byte[0] & ~noisy);
    }
    for (size_t i = 0; i < DRAWS; i += TALLIES)
        for (size_t k = 0; k < TALLIES; k++) tallies[k][symbols[i + k]]++;
    uint16_t most = 0;
    for (size_t symbol = 0; symbol < 256; symbol++) {
        uint16_t count = 0;
        for (size_t k = 0; k < TALLIES; k++) count = (uint16_t)(count + tallies[k][symbol]);
        counts[symbol] = count, most = count > most ? count : most;
    }
    return most > DRAWS / FLAT_PART;
}

/* The symbols that were drawn twice or more, commonest first, each as its count << 8 | itself. */
static size_t rank(const uint16_t *counts, uint32_t highest, uint32_t ranked[MOST_LEVELS + 1]) {
    size_t found = 0;
    for (uint32_t symbol = 0; symbol <= highest; symbol++) {
        if (counts[symbol] < 2) continue;
        uint32_t entry = (uint32_t)counts[symbol] << 8 | symbol;
        size_t at = found;
        for (; at && ranked[at - 1] < entry; at--) ranked[at] = ranked[at - 1];
        ranked[at] = entry;
        found += found < MOST_LEVELS;
    }
    return found;
}

/* Sets the levels that code the sample in the fewest bits, and returns those bits. */
static size_t cheapest(const uint16_t *counts, uint8_t noisy, size_t count, Plan *plan) {
    uint32_t ranked[MOST_LEVELS + 1];
    size_t found = rank(counts, (uint8_t)~noisy, ranked), level_bits = 8 * LEVEL_BYTES * DRAWS / count + 1;
    /* For what is left once the first i symbols are gone: its bits, and the symbols in its first level. */
    size_t bits[MOST_LEVELS + 1], takes[MOST_LEVELS + 1], left = DRAWS;
    for (size_t i = 0; i < found; i++) left -= ranked[i] >> 8;
    bits[found] = 8 * left, takes[found] = 0;
    for (size_t i = found; i--;) {
        left += ranked[i] >> 8;
        bits[i] = 8 * left, takes[i] = 0;
        for (size_t words = 1, take = 1; words <= 2 && i + take <= found; words++, take += 2) {
            size_t total = level_bits + words * left + bits[i + take];
            if (total < bits[i]) bits[i] = total, takes[i] = take;
        }
    }
    *plan = (Plan){.noisy = noisy};
    for (size_t i = 0; takes[i]; i += takes[i]) {
        Level *level = &plan->levels[plan->level_count++];
        for (size_t k = 0; k < 3; k++) level->symbols[k] = (uint8_t)ranked[i + k % takes[i]];
    }
    return bits[0] + DRAWS * (size_t)__builtin_popcount(noisy);
}

static void plan_exponents(const uint16_t *counts, uint8_t noisy, size_t count, Plan *plan) {
    if (cheapest(counts, noisy, count, plan) >= 8 * DRAWS) plan->level_count = 0;
}

/* A sum's mantissa is noise down to some bit and zeros below it. This finds where to draw the line. */
static void plan_sparse(uint16_t *counts, size_t count, Plan *plan) {
    size_t least_bits = 8 * DRAWS, last_bits = SIZE_MAX;
    for (size_t symbols = 256; symbols >= 256 >> MOST_TRIED_BITS; symbols /= 2) {
        Plan tried;
        size_t bits = cheapest(counts, (uint8_t)-symbols, count, &tried);
        if (bits < least_bits) least_bits = bits, *plan = tried;
        if (bits > last_bits && plan->level_count) return;
        last_bits = bits;
        for (size_t i = 0; i < symbols / 2; i++) counts[i] = (uint16_t)(counts[i] + counts[i + symbols / 2]);
    }
}

INLINE bool plan_planes(Layout layout, Block *block, const uint8_t *elements) {
    uint8_t sample[DRAWS * MOST_PLANES];
    uint16_t counts[256];
    size_t top = layout.width - 1;
    memset(block->plans, 0, sizeof block->plans);
    draw(layout.width, elements, block->count, sample);
    if (tally(layout, top, layout.noisy, sample, counts)) plan_exponents(counts, layout.noisy, block->count, &block->plans[top]);
    if (!block->plans[top].level_count) return false;
    for (size_t plane = 0; plane < layout.sparse; plane++)
        if (tally(layout, plane, 0, sample, counts)) plan_sparse(counts, block->count, &block->plans[plane]);
    return true;
}

bool plan_block(Block *block, const uint8_t *elements) {
    bool pays = false;
    FOR_KIND(block->kind, pays = plan_planes(layout, block, elements));
    return pays;
}
