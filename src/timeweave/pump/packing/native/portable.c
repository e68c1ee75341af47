/* What loops.h needs, on any little-endian processor. */
#include "blocks.h"

#define LOOPS PORTABLE_LOOPS
#define TARGET

typedef uint8_t Vector __attribute__((vector_size(16)));
typedef uint64_t Halves __attribute__((vector_size(16)));
typedef uint16_t Mask;

static const uint64_t ONES = 0x0101010101010101u, OWN_BITS = 0x8040201008040201u;

static uint8_t marked_before[256][9]; /* for each mask of eight bytes, and each place */

__attribute__((constructor)) static void count_marks(void) {
    for (unsigned mask = 0; mask < 256; mask++)
        for (int i = 0; i <= 8; i++) marked_before[mask][i] = (uint8_t)__builtin_popcount(mask & ((1u << i) - 1));
}

INLINE size_t marked(Mask mask) { return (size_t)marked_before[mask & 0xFF][8] + marked_before[mask >> 8][8]; }

/* Each byte keeps its own bit of the mask, and a product adds eight of them up. */
INLINE Mask equal(Vector x, Vector y) {
    Halves bits = (Halves)(x == y) & OWN_BITS;
    return (Mask)(bits[0] * ONES >> 56 | bits[1] * ONES >> 56 << 8);
}

INLINE Mask has(Vector x, uint8_t bit) { return equal(x | bit, x); }

INLINE Vector filled(Mask mask) {
    Halves copies = {(uint64_t)(mask & 0xFF) * ONES, (uint64_t)(mask >> 8) * ONES};
    return (Vector)((Vector)(copies & OWN_BITS) != 0);
}

/* Neither has a branch, since the mask is as good as random. */
INLINE void close_up(Vector x, Mask mask, uint8_t *to) {
    uint8_t bytes[16];
    memcpy(bytes, &x, sizeof bytes);
    for (int half = 0; half < 16; half += 8, mask >>= 8) {
        const uint8_t *places = marked_before[mask & 0xFF];
#pragma GCC unroll 8
        for (int i = 0; i < 8; i++) to[places[i]] = bytes[half + i];
        to += places[8];
    }
}

INLINE Vector open_out(Vector x, Mask mask, const uint8_t *from) {
    uint64_t halves[2] = {0};
    for (int half = 0; half < 2; half++) {
        const uint8_t *places = marked_before[mask >> 8 * half & 0xFF];
#pragma GCC unroll 8
        for (int i = 0; i < 8; i++) halves[half] |= (uint64_t)from[places[i]] << 8 * i;
        from += places[8];
    }
    return x | ((Vector)(Halves){halves[0], halves[1]} & filled(mask));
}

#ifdef __clang__
#define SHUFFLE(pair, ...) __builtin_shufflevector(pair[0], pair[1], __VA_ARGS__)
#else
#define SHUFFLE(pair, ...) __builtin_shuffle(pair[0], pair[1], (Vector){__VA_ARGS__})
#endif

INLINE void unzip(Vector *pair) {
    Vector even = SHUFFLE(pair, 0, 2, 4, 6, 8, 10, 12, 14, 16, 18, 20, 22, 24, 26, 28, 30);
    pair[1] = SHUFFLE(pair, 1, 3, 5, 7, 9, 11, 13, 15, 17, 19, 21, 23, 25, 27, 29, 31);
    pair[0] = even;
}

INLINE void zip(Vector *pair) {
    Vector first = SHUFFLE(pair, 0, 16, 1, 17, 2, 18, 3, 19, 4, 20, 5, 21, 6, 22, 7, 23);
    pair[1] = SHUFFLE(pair, 8, 24, 9, 25, 10, 26, 11, 27, 12, 28, 13, 29, 14, 30, 15, 31);
    pair[0] = first;
}

#include "loops.h"
