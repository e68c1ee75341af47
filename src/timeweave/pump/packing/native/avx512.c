/* What loops.h needs, with AVX-512's VBMI2: Ice Lake, Zen 4 and later. */
#include "blocks.h"

#ifdef __x86_64__
#include <immintrin.h>

#define LOOPS AVX512_LOOPS
#define TARGET __attribute__((target("avx512f,avx512bw,avx512vbmi,avx512vbmi2,popcnt")))

typedef uint8_t Vector __attribute__((vector_size(64)));
typedef uint64_t Mask;

#define EIGHT(f, i) f(i), f(i + 1), f(i + 2), f(i + 3), f(i + 4), f(i + 5), f(i + 6), f(i + 7)
#define ORDER(f) {EIGHT(f, 0), EIGHT(f, 8), EIGHT(f, 16), EIGHT(f, 24), EIGHT(f, 32), EIGHT(f, 40), EIGHT(f, 48), EIGHT(f, 56)}
#define EVEN(i) 2 * (i)
#define ZIPPED(i) (i) / 2 + (i) % 2 * 64

TARGET INLINE size_t marked(Mask mask) { return (size_t)__builtin_popcountll(mask); }
TARGET INLINE Mask equal(Vector x, Vector y) { return _mm512_cmpeq_epi8_mask((__m512i)x, (__m512i)y); }
TARGET INLINE Mask has(Vector x, uint8_t bit) { return _mm512_test_epi8_mask((__m512i)x, _mm512_set1_epi8((char)bit)); }
TARGET INLINE Vector filled(Mask mask) { return (Vector)_mm512_movm_epi8(mask); }

/* In a register, since some processors are very slow to compress straight into memory. */
TARGET INLINE void close_up(Vector x, Mask mask, uint8_t *to) {
    _mm512_storeu_si512(to, _mm512_mask_compress_epi8((__m512i)x, mask, (__m512i)x));
}

TARGET INLINE Vector open_out(Vector x, Mask mask, const uint8_t *from) {
    return (Vector)_mm512_mask_expand_epi8((__m512i)x, mask, _mm512_loadu_si512(from));
}

TARGET INLINE void reorder(Vector *pair, Vector first, Vector second) {
    __m512i a = (__m512i)pair[0], b = (__m512i)pair[1];
    pair[0] = (Vector)_mm512_permutex2var_epi8(a, (__m512i)first, b);
    pair[1] = (Vector)_mm512_permutex2var_epi8(a, (__m512i)second, b);
}

TARGET INLINE void unzip(Vector *pair) { reorder(pair, (Vector)ORDER(EVEN), (Vector)ORDER(EVEN) + 1); }
TARGET INLINE void zip(Vector *pair) { reorder(pair, (Vector)ORDER(ZIPPED), (Vector)ORDER(ZIPPED) + 32); }

#include "loops.h"
#endif
