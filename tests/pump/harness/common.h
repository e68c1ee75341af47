/* What the harnesses need: seeded choices, a checksum, and a way to fail. */
#pragma once

#include "internal.h"
#include "packing.h"

#include <stdio.h>

#define CHECK(condition)                                                        \
    do {                                                                        \
        if (!(condition)) {                                                     \
            fprintf(stderr, "%s:%d: %s\n", __FILE__, __LINE__, #condition);     \
            abort();                                                            \
        }                                                                       \
    } while (0)
#define COUNT(array) (sizeof(array) / sizeof *(array))

static uint64_t state;

static inline uint64_t mixed(uint64_t value) {
    value = (value ^ value >> 31) * UINT64_C(0x9E3779B97F4A7C15);
    return value ^ value >> 29;
}

static inline uint64_t any(void) { return mixed(state += UINT64_C(0xD1B54A32D192ED03)); }
static inline int below(int limit) { return (int)(any() % (uint64_t)limit); }
static inline bool one_in(int count) { return !below(count); }

static inline void scramble(uint8_t *bytes, size_t length) {
    for (size_t done = 0; done < length; done += 8) {
        uint64_t word = any();
        memcpy(bytes + done, &word, LESSER(length - done, sizeof word));
    }
}

static inline uint64_t hash(const void *bytes, size_t length, uint64_t seed) {
    uint64_t total = mixed(seed + length), word;
    size_t done = 0;
    for (; done + sizeof word <= length; done += sizeof word) {
        memcpy(&word, (const uint8_t *)bytes + done, sizeof word);
        total = mixed(total + word + 1);
    }
    for (; done < length; done++) total = mixed(total + ((const uint8_t *)bytes)[done] + 1);
    return total;
}

static inline Limits limits_with(int64_t early_room_bytes) {
    return (Limits){early_room_bytes, 1 << 20, 24 << 10, 256 << 10, 300 << 10, 24 << 10, 256 << 10, 16 << 10, 4 << 10,
                    50e-6, 0.004, 0.05, 300e-6, 20e-6, 40e-6, 3, 100e-6, 0.5};
}

static inline void give_codec(Pump *pump) {
    Codec codec = {(void *)packer_new, (void *)packer_free, (void *)pack_encode, (void *)pack_decode,
                   PACK_VARIANTS - 1, PACK_KINDS, PACK_FLOAT32, 5, 2, 3, 1.03};
    while (!pack_variant_runs((int)codec.variant)) codec.variant--;
    pump_codec(pump, &codec);
}

/* Its queues are short, so that windows, turns and stalls all occur. */
static const Policy policy = {8 << 10, 64 << 10, 1.1, 4, 4 << 10, 1e-3, 0.25, 3e-3, 1.3, 0.1, 0.1, 0.4,
                              0.2, 0.5, 0.4, 0.6, 64, 100e-6, 1.5, 2, 0.3, 10, 0.05};

static inline Row blank_row(int kind, int length) {
    return (Row){.kind = kind, .length = length, .target = -1, .count = 1, .partial = -1, .addend = -1};
}
