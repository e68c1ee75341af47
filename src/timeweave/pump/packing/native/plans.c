/* Chooses a block's levels from a sample. It uses only whole numbers, so all machines agree. */
#include "blocks.h"

enum { DRAWS = PIECES * PIECE_ELEMENTS, TALLIES = 4 };
static_assert(DRAWS / TALLIES < 256, "a tally is a byte");

/* A piece's first element. It goes by the golden ratio, which no width of a row falls in step with. */
INLINE size_t place_of(uint32_t piece, size_t count) {
    return (size_t)((uint64_t)(piece * 0x9E3779B9u) * (count / PIECE_ELEMENTS) >> 32) * PIECE_ELEMENTS;
}

INLINE void draw(size_t width, const uint8_t *elements, size_t count, uint8_t *sample) {
    for (uint32_t i = 0; i < PIECES; i++)
        memcpy(sample + i * PIECE_ELEMENTS * width, elements + place_of(i, count) * width, PIECE_ELEMENTS * width);
}

INLINE void find_symbols(Layout layout, size_t plane, const uint8_t *sample, uint8_t *symbols) {
    bool is_top = plane == layout.width - 1;
    for (size_t i = 0; i < DRAWS; i++, sample += layout.width)
        symbols[i] = (uint8_t)(!is_top ? sample[plane] : layout.shifts ? exponent_of(layout, sample) : sample[plane] & ~layout.noisy);
}

/* Counts the symbols, and returns whether any is common. */
static bool tally(const uint8_t *symbols, uint16_t *counts) {
    uint8_t tallies[TALLIES][256] = {0}; /* several, so that equal symbols do not wait for each other */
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

/* This tells floats from noise at any scale, and for less than a tally costs. */
static bool neighbours_are_alike(const uint8_t *exponents) {
    uint16_t alike = 0;
    for (size_t i = 1; i < DRAWS; i++) alike = (uint16_t)(alike + ((uint8_t)(exponents[i] - exponents[i - 1] + 1) <= 2));
    return alike > DRAWS / ALIKE_PART;
}

static bool scales_differ(const uint8_t *exponents) {
    uint64_t total = 0, squares = 0;
    for (size_t i = 0; i < DRAWS; i += PIECE_ELEMENTS) {
        uint32_t sum = 0;
        for (size_t k = 0; k < PIECE_ELEMENTS; k++) sum += exponents[i + k];
        total += sum, squares += sum * sum;
    }
    return PIECES * squares - total * total > LEAST_SPREAD * PIECES * PIECES;
}

/* Keeps scales only if the sample then takes fewer than `bits`. Scattered zeros, for one, make it take more. */
static void try_scales(const Loops *loops, Block *block, const uint8_t *elements, uint8_t *exponents, size_t bits, Plan *plan) {
    loops->find_scales(block, elements);
    for (uint32_t i = 0; i < PIECES; i++) {
        uint8_t scale = block->scales[place_of(i, block->count) / SPAN];
        for (size_t k = 0; k < PIECE_ELEMENTS; k++, exponents++) *exponents = (uint8_t)(*exponents - scale);
    }
    uint16_t counts[256];
    Plan tried;
    block->scaled = tally(exponents - DRAWS, counts) && cheapest(counts, 0, block->count, &tried) + 8 * DRAWS / SPAN < bits;
    if (block->scaled) *plan = tried;
    else memset(block->scales, 0, sizeof block->scales);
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

INLINE bool plan_planes(Layout layout, const Loops *loops, Block *block, const uint8_t *elements) {
    uint8_t sample[DRAWS * MOST_PLANES], symbols[DRAWS];
    uint16_t counts[256];
    Plan plan = {0};
    draw(layout.width, elements, block->count, sample);
    find_symbols(layout, layout.width - 1, sample, symbols);
    if (layout.shifts && !neighbours_are_alike(symbols)) return false;
    size_t bits = tally(symbols, counts) ? cheapest(counts, layout.noisy, block->count, &plan) : 8 * DRAWS;
    if (layout.shifts && scales_differ(symbols)) try_scales(loops, block, elements, symbols, bits, &plan);
    if (bits >= 8 * DRAWS && !block->scaled) return false;
    block->plans[layout.width - 1] = plan;
    for (size_t plane = 0; plane < layout.sparse; plane++) {
        find_symbols(layout, plane, sample, symbols);
        if (tally(symbols, counts)) plan_sparse(counts, block->count, &block->plans[plane]);
    }
    return true;
}

bool plan_block(const Loops *loops, Block *block, const uint8_t *elements) {
    bool pays = false;
    FOR_KIND(block->kind, pays = plan_planes(layout, loops, block, elements));
    return pays;
}
