/* Copies whose stores go past the cache, for bytes that are read much later. An ordinary store
 * first fetches its line, and so crosses to memory twice.
 */
#pragma once

#include <stdint.h>
#include <string.h>

#include "processor.h"

enum { LINE_BYTES = 64, LEAST_STREAMED_BYTES = 4096 };

#ifdef __x86_64__
#include <immintrin.h>

__attribute__((target("avx512f"))) static inline void stream_512(uint8_t *to, const uint8_t *from,
                                                                 size_t length) {
    for (size_t done = 0; done < length; done += 64)
        _mm512_stream_si512((void *)(to + done), _mm512_loadu_si512(from + done));
}

static inline void stream_128(uint8_t *to, const uint8_t *from, size_t length) {
    for (size_t done = 0; done < length; done += 16)
        _mm_stream_si128((void *)(to + done), _mm_loadu_si128((const void *)(from + done)));
}

static inline void stream_copy(uint8_t *to, const uint8_t *from, size_t length) {
    size_t done = 0;
    if (length >= LEAST_STREAMED_BYTES) {
        size_t head = -(uintptr_t)to % LINE_BYTES;
        done = length - (length - head) % LINE_BYTES;
        memmove(to, from, head);
        (processor_has(X86_AVX512BW) ? stream_512 : stream_128)(to + head, from + head, done - head);
    }
    memmove(to + done, from + done, length - done);
}

/* Other threads may see those stores late, unless this follows them. */
static inline void stream_settle(void) { _mm_sfence(); }
#else
static inline void stream_copy(uint8_t *to, const uint8_t *from, size_t length) { memmove(to, from, length); }
static inline void stream_settle(void) {}
#endif
