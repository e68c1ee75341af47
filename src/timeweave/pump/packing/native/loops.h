/* The codec's loops, written once. Each variant includes this after it has defined:
 *
 *     LOOPS, TARGET             the name of its table, and its functions' attribute
 *     Vector, Mask              some bytes that divide GROUP, and a bit for each
 *     equal(x, y), has(x, bit)  the bytes that are equal; that have this bit
 *     marked(mask)              how many bytes the mask marks
 *     filled(mask)              0xFF in those bytes, and 0 in the rest
 *     close_up(x, mask, to)     writes those bytes side by side, and then up to a Vector of rubbish
 *     open_out(x, mask, from)   the reverse, into bytes of x that are 0
 *     unzip(pair), zip(pair)    two vectors to their even and their odd bytes, and back
 */

enum { LANES = sizeof(Vector) };
typedef uint16_t Pairs __attribute__((vector_size(sizeof(Vector)))); /* x86 cannot shift single bytes */

#define STEP TARGET INLINE
#ifdef __SANITIZE_ADDRESS__
#define UNROLLED /* with a check for every access, it would take half a minute to compile */
#else
#define UNROLLED _Pragma("GCC unroll 8")
#endif
#define EACH_PLANE(p) UNROLLED for (size_t p = 0; p < layout.width; p++)
#define EACH_LANE(lane) UNROLLED for (size_t lane = 0; lane < GROUP; lane += LANES)
#define EACH_BIT(bit, bits) UNROLLED for (unsigned bit = 1; bit < 256; bit *= 2) if (bits & bit)

STEP Vector all(uint8_t byte) { return (Vector){0} + byte; }
STEP Vector load(const uint8_t *from) { Vector x; memcpy(&x, from, sizeof x); return x; }
STEP void store(uint8_t *to, Vector x) { memcpy(to, &x, sizeof x); }
STEP Mask load_mask(const uint8_t *from) { Mask mask; memcpy(&mask, from, sizeof mask); return mask; }
STEP void store_mask(uint8_t *to, Mask mask) { memcpy(to, &mask, sizeof mask); }

/* A level at work. It is a local, so that no store of bytes makes the compiler read it again. */
typedef struct {
    Vector symbols[3];
    size_t bytes;
    uint8_t *others;
} Peeler;

STEP Peeler peeler_of(Level level, const uint8_t *others) {
    const uint8_t *symbols = level.symbols;
    return (Peeler){{all(symbols[0]), all(symbols[1]), all(symbols[2])}, level_bytes(level), (uint8_t *)others};
}

STEP void peel_vector(Peeler *peeler, Vector x, uint8_t *words) {
    Mask third = equal(x, peeler->symbols[2]);
    Mask first = equal(x, peeler->symbols[0]) | third, second = equal(x, peeler->symbols[1]) | third;
    Mask others = (Mask)~(first | second);
    store_mask(words, first);
    store_mask(words + peeler->bytes - WORD_BYTES, second);
    close_up(x, others, peeler->others);
    peeler->others += marked(others);
}

STEP Vector unpeel_vector(Peeler *peeler, const uint8_t *words) {
    Mask first = load_mask(words), second = load_mask(words + peeler->bytes - WORD_BYTES);
    Mask others = (Mask)~(first | second);
    Vector a = filled(first), b = filled(second), *symbols = peeler->symbols;
    Vector x = (a & symbols[0]) ^ (b & symbols[1]) ^ (a & b & (symbols[0] ^ symbols[1] ^ symbols[2]));
    x = open_out(x, others, peeler->others);
    peeler->others += marked(others);
    return x;
}

TARGET static size_t peel(Level level, uint8_t *symbols, size_t count, uint8_t *words) {
    Peeler peeler = peeler_of(level, symbols);
    for (size_t i = 0; i < count; i += GROUP, words += peeler.bytes)
        EACH_LANE(lane) peel_vector(&peeler, load(symbols + i + lane), words + lane / 8);
    return (size_t)(peeler.others - symbols);
}

TARGET static size_t unpeel(Level level, const uint8_t *words, const uint8_t *others, size_t count, uint8_t *symbols) {
    Peeler peeler = peeler_of(level, others);
    for (size_t i = 0; i < count; i += GROUP, words += peeler.bytes)
        EACH_LANE(lane) store(symbols + i + lane, unpeel_vector(&peeler, words + lane / 8));
    return (size_t)(peeler.others - others);
}

STEP void swap_middle(Vector *x) {
    Vector second = x[1];
    x[1] = x[2], x[2] = second;
}

/* Consecutive vectors of elements become their planes. */
STEP void split(Layout layout, uint8_t scale, Vector *x) {
    if (layout.width == 2) unzip(x);
    if (layout.width == 4) unzip(x), unzip(x + 2), swap_middle(x), unzip(x), unzip(x + 2), swap_middle(x);
    if (!layout.shifts) return;
    Vector *top = x + layout.width - 2, low = top[0], high = top[1];
    top[0] = (low & 0x7F) | (high & 0x80), top[1] = ((high + high) | ((Vector)((Pairs)low >> 7) & 1)) - scale;
}

STEP void join(Layout layout, uint8_t scale, Vector *x) {
    if (layout.shifts) {
        Vector *top = x + layout.width - 2, low = top[0];
        Pairs exponents = (Pairs)(top[1] + scale);
        top[0] = (low & 0x7F) | ((Vector)(exponents << 7) & 0x80), top[1] = (low & 0x80) | ((Vector)(exponents >> 1) & 0x7F);
    }
    if (layout.width == 2) zip(x);
    if (layout.width == 4) swap_middle(x), zip(x), zip(x + 2), swap_middle(x), zip(x), zip(x + 2);
}

typedef struct {
    Peeler peeler;
    size_t start; /* in a record */
    uint8_t noisy;
    bool peels;
} Plane;

/* Returns a record's bytes. What the layout fixes is left for the compiler to see. */
STEP size_t open_planes(Layout layout, const Block *block, Plane *planes) {
    size_t bytes = 0;
    EACH_PLANE(p) {
        const Plan *plan = &block->plans[p];
        uint8_t noisy = p < layout.sparse ? plan->noisy : layout.noisy;
        planes[p] = (Plane){peeler_of(plan->levels[0], block->others[p]), bytes, noisy, may_peel(layout, p) && plan->level_count};
        bytes += plane_bytes(plan);
    }
    return bytes;
}

STEP void write_plane(Plane *plane, Vector x, uint8_t *record, size_t lane) {
    if (!plane->peels) {
        store(record + plane->start + lane, x);
        return;
    }
    uint8_t *words = record + plane->start + lane / 8;
    EACH_BIT(bit, plane->noisy) store_mask(words, has(x, (uint8_t)bit)), words += WORD_BYTES;
    peel_vector(&plane->peeler, x & ~all(plane->noisy), words);
}

STEP Vector read_plane(Plane *plane, const uint8_t *record, size_t lane) {
    if (!plane->peels) return load(record + plane->start + lane);
    const uint8_t *words = record + plane->start + lane / 8;
    Vector noise = {0};
    EACH_BIT(bit, plane->noisy) noise |= filled(load_mask(words)) & all((uint8_t)bit), words += WORD_BYTES;
    return noise | unpeel_vector(&plane->peeler, words);
}

/* One pass over the elements, so that the work hides memory's latency. */
STEP void pass(Layout layout, bool writes, Block *block, uint8_t *elements, uint8_t *record) {
    Plane planes[MOST_PLANES];
    size_t record_bytes = open_planes(layout, block, planes);
    for (size_t i = 0, count = block->count; i < count; i += GROUP, record += record_bytes) {
        uint8_t scale = block->scales[i / SPAN];
        EACH_PLANE(p) __builtin_prefetch((const void *)((uintptr_t)elements + PREFETCH_BYTES + p * GROUP));
        EACH_LANE(lane) {
            Vector x[MOST_PLANES];
            if (writes) {
                EACH_PLANE(p) x[p] = load(elements + p * LANES);
                split(layout, scale, x);
                EACH_PLANE(p) write_plane(&planes[p], x[p], record, lane);
            } else {
                EACH_PLANE(p) x[p] = read_plane(&planes[p], record, lane);
                join(layout, scale, x);
                EACH_PLANE(p) store(elements + p * LANES, x[p]);
            }
            elements += layout.width * LANES;
        }
    }
    EACH_PLANE(p) block->other_counts[p] = (size_t)(planes[p].peeler.others - block->others[p]);
}

STEP uint8_t mean_exponent(Layout layout, const uint8_t *elements, size_t count) {
    uint16_t sum = 0;
    for (size_t i = 0; i < count; i++) sum = (uint16_t)(sum + exponent_of(layout, elements + i * layout.width));
    return (uint8_t)(sum / count);
}

STEP void find_means(Layout layout, Block *block, const uint8_t *elements) {
    size_t spans = block->count / SPAN, rest = block->count % SPAN;
    for (size_t i = 0; i < spans; i++, elements += SPAN * layout.width) block->scales[i] = mean_exponent(layout, elements, SPAN);
    if (rest) block->scales[spans] = mean_exponent(layout, elements, rest);
}

TARGET static void find_scales(Block *block, const uint8_t *elements) {
    FOR_KIND(block->kind, if (layout.shifts) find_means(layout, block, elements));
}

TARGET static void write_records(Block *block, const uint8_t *elements, uint8_t *records) {
    FOR_KIND(block->kind, pass(layout, true, block, (uint8_t *)elements, records));
}

TARGET static void read_records(Block *block, const uint8_t *records, uint8_t *elements) {
    FOR_KIND(block->kind, pass(layout, false, block, elements, (uint8_t *)records));
}

const Loops LOOPS = {find_scales, write_records, read_records, peel, unpeel};
