/* out = round(w[0] * terms[0] + w[1] * terms[1] + ...), from left to right, for rows of tokens.
 *
 * 16-bit floats are weighted and summed as float. Integers wrap, and take no weights.
 * `contribute` in client/experts/reference.py is the reference.
 */
#include "internal.h"
#include "numbers.h"
#include "processor.h"

enum { BLOCK = 64 }; /* elements whose sums stay in registers, while every term is read side by side */

#define SAME(value) (value)
#define SUM_BLOCK(length, In, Sum, Out, widen, narrow)                                \
    {                                                                                 \
        Sum sum[BLOCK], weight = weights ? (Sum)weights[0] : 1;                       \
        const In *in = (const In *)terms[0] + first;                                  \
        for (size_t i = 0; i < (length); i++) sum[i] = widen(in[i]) * weight;         \
        for (int term = 1; term < count; term++) {                                    \
            __asm__ volatile(""); /* or GCC interleaves the loops, and then uses no wide register */ \
            in = (const In *)terms[term] + first, weight = weights ? (Sum)weights[term] : 1; \
            for (size_t i = 0; i < (length); i++) sum[i] += widen(in[i]) * weight;    \
        }                                                                             \
        for (size_t i = 0; i < (length); i++) ((Out *)out)[first + i] = (Out)narrow(sum[i]); \
    }
#define SUM_AS(...)                                                                   \
    for (; first + BLOCK <= width; first += BLOCK) SUM_BLOCK(BLOCK, __VA_ARGS__)      \
    SUM_BLOCK(width % BLOCK, __VA_ARGS__)                                             \
    return

#define PARAMETERS                                                                    \
    int type, bool wide, size_t width, const uint8_t *const *terms, const double *weights, \
        int count, uint8_t *out

static inline __attribute__((always_inline)) void sum_any(PARAMETERS) {
    size_t first = 0;
    switch (type) {
    case I8: case U8: SUM_AS(u8, uint32_t, u8, SAME, SAME);
    case I16: case U16: SUM_AS(u16, uint32_t, u16, SAME, SAME);
    case I32: case U32: SUM_AS(u32, uint32_t, u32, SAME, SAME);
    case I64: case U64: SUM_AS(u64, uint64_t, u64, SAME, SAME);
    case F32: SUM_AS(f32, float, f32, SAME, SAME);
    case F64: SUM_AS(f64, double, f64, SAME, SAME);
    case F16:
        if (wide) { SUM_AS(u16, float, f32, from_half, SAME); }
        SUM_AS(u16, float, u16, from_half, to_half);
    case BF16:
        if (wide) { SUM_AS(u16, float, f32, from_bfloat, SAME); }
        SUM_AS(u16, float, u16, from_bfloat, to_bfloat);
    }
}

#ifdef __x86_64__
__attribute__((target("avx2"))) static void sum_256(PARAMETERS) {
    sum_any(type, wide, width, terms, weights, count, out);
}

__attribute__((target("avx512bw"))) static void sum_512(PARAMETERS) {
    sum_any(type, wide, width, terms, weights, count, out);
}
#endif

/* `count` is at least 1. Wider registers give the same bits. */
void sum_rows(PARAMETERS) {
#ifdef __x86_64__
    if (processor_has(X86_AVX512BW)) sum_512(type, wide, width, terms, weights, count, out);
    else if (processor_has(X86_AVX2)) sum_256(type, wide, width, terms, weights, count, out);
    else
#endif
        sum_any(type, wide, width, terms, weights, count, out);
}

void pump_weigh(int type, int wide, int64_t width, const Place *places, int64_t place_count,
                const uint8_t *rows, int64_t stride, const void *weights, uint8_t *out) {
    size_t size = wide ? sizeof(float) : element_bytes((Arithmetic){.type = type});
    const uint8_t *terms[MAX_TERMS];
    double factors[MAX_TERMS];
    for (int64_t i = 0, count = 0; i < place_count; i++) {
        int64_t row = places[i] / 2;
        if (weights) factors[count] = type == F64 ? ((const f64 *)weights)[row] : ((const f32 *)weights)[row];
        terms[count++] = rows + row * stride;
        if (places[i] & MORE) continue;
        sum_rows(type, wide, (size_t)width, terms, weights ? factors : NULL, (int)count, out);
        out += (size_t)width * size, count = 0;
    }
}
