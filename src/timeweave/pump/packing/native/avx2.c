/* What loops.h needs, with AVX2. It closes up and opens out eight bytes at a time, by table. */
#include "blocks.h"

#ifdef __x86_64__
#include <immintrin.h>

#define LOOPS AVX2_LOOPS
#define TARGET __attribute__((target("avx2,popcnt")))

typedef uint8_t Vector __attribute__((vector_size(32)));
typedef uint32_t Mask;

enum { HALVES_APART = 0xD8 }; /* swaps the middle quarters: shuffles of bytes stay within a half */

static uint8_t closing[256][8], opening[256][8]; /* a shuffle for each mask */

__attribute__((constructor)) static void fill_shuffles(void) {
    for (int mask = 0; mask < 256; mask++) {
        for (uint8_t i = 0, count = 0; i < 8; i++) {
            opening[mask][i] = mask >> i & 1 ? count : 0x80;
            if (mask >> i & 1) closing[mask][count++] = i;
        }
    }
}

TARGET INLINE size_t marked(Mask mask) { return (size_t)__builtin_popcount(mask); }
TARGET INLINE Mask equal(Vector x, Vector y) { return (Mask)_mm256_movemask_epi8((__m256i)(x == y)); }

TARGET INLINE Mask has(Vector x, uint8_t bit) {
    return (Mask)_mm256_movemask_epi8(_mm256_slli_epi16((__m256i)x, 7 - __builtin_ctz(bit)));
}

TARGET INLINE Vector filled(Mask mask) {
    const int64_t ones = 0x0101010101010101;
    __m256i own = _mm256_set1_epi64x((int64_t)0x8040201008040201u);
    __m256i bytes = _mm256_shuffle_epi8(_mm256_set1_epi32((int)mask), _mm256_set_epi64x(3 * ones, 2 * ones, ones, 0));
    return (Vector)_mm256_cmpeq_epi8(bytes & own, own);
}

TARGET INLINE __m128i eight(const uint8_t *from) { return _mm_loadl_epi64((const void *)from); }

TARGET INLINE void close_up(Vector x, Mask mask, uint8_t *to) {
    __m128i low = _mm256_castsi256_si128((__m256i)x), high = _mm256_extracti128_si256((__m256i)x, 1);
    __m128i parts[] = {low, _mm_unpackhi_epi64(low, low), high, _mm_unpackhi_epi64(high, high)};
#pragma GCC unroll 4
    for (int i = 0; i < 4; i++, mask >>= 8) {
        _mm_storel_epi64((void *)to, _mm_shuffle_epi8(parts[i], eight(closing[mask & 0xFF])));
        to += __builtin_popcount(mask & 0xFF);
    }
}

TARGET INLINE Vector open_out(Vector x, Mask mask, const uint8_t *from) {
    __m128i parts[4];
#pragma GCC unroll 4
    for (int i = 0; i < 4; i++, mask >>= 8) {
        parts[i] = _mm_shuffle_epi8(eight(from), eight(opening[mask & 0xFF]));
        from += __builtin_popcount(mask & 0xFF);
    }
    return x | (Vector)_mm256_set_m128i(_mm_unpacklo_epi64(parts[2], parts[3]), _mm_unpacklo_epi64(parts[0], parts[1]));
}

TARGET INLINE void unzip(Vector *pair) {
    __m256i a = (__m256i)pair[0], b = (__m256i)pair[1], low = _mm256_set1_epi16(0xFF);
    __m256i even = _mm256_packus_epi16(a & low, b & low);
    __m256i odd = _mm256_packus_epi16(_mm256_srli_epi16(a, 8), _mm256_srli_epi16(b, 8));
    pair[0] = (Vector)_mm256_permute4x64_epi64(even, HALVES_APART);
    pair[1] = (Vector)_mm256_permute4x64_epi64(odd, HALVES_APART);
}

TARGET INLINE void zip(Vector *pair) {
    __m256i even = _mm256_permute4x64_epi64((__m256i)pair[0], HALVES_APART);
    __m256i odd = _mm256_permute4x64_epi64((__m256i)pair[1], HALVES_APART);
    pair[0] = (Vector)_mm256_unpacklo_epi8(even, odd);
    pair[1] = (Vector)_mm256_unpackhi_epi8(even, odd);
}

#include "loops.h"
#endif
