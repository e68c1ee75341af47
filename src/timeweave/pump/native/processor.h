/* Which vector instructions this x86 processor has, and the kernel saves the registers of.
 *
 * `__builtin_cpu_supports` would do, but when Zig builds the wheel it finds none on a Zen 5.
 */
#pragma once

#ifdef __x86_64__
#include <cpuid.h>
#include <stdbool.h>

/* Each includes those before it. */
enum { X86_SSE2 = 1, X86_AVX2, X86_AVX512BW, X86_AVX512VBMI2 };

static inline bool all_set(unsigned bits, unsigned wanted) { return (bits & wanted) == wanted; }

static inline int ask_processor(void) {
    enum { YMM_SAVED = 0x06, ZMM_SAVED = 0xE6 };
    unsigned a, b, c, d, saved;
    if (!__get_cpuid(1, &a, &b, &c, &d) || !all_set(c, bit_OSXSAVE | bit_POPCNT)) return X86_SSE2;
    __asm__ volatile("xgetbv" : "=a"(saved), "=d"(d) : "c"(0));
    if (!__get_cpuid_count(7, 0, &a, &b, &c, &d) || !all_set(saved, YMM_SAVED) || !all_set(b, bit_AVX2)) return X86_SSE2;
    if (!all_set(saved, ZMM_SAVED) || !all_set(b, bit_AVX512F | bit_AVX512BW)) return X86_AVX2;
    return all_set(c, bit_AVX512VBMI | bit_AVX512VBMI2) ? X86_AVX512VBMI2 : X86_AVX512BW;
}

/* It asks once, since in a virtual machine each question takes microseconds. */
static inline bool processor_has(int instructions) {
    static int known;
    int best = __atomic_load_n(&known, __ATOMIC_RELAXED);
    if (!best) __atomic_store_n(&known, best = ask_processor(), __ATOMIC_RELAXED);
    return best >= instructions;
}
#endif
