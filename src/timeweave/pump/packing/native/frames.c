/* Writes and reads the format in packing.h. Every access to a code goes through `take`. */
#include <stdlib.h>

#include "../../native/processor.h"
#include "blocks.h"

enum { ROOM_BYTES = BLOCK_BYTES + MOST_PLANES * GROUP };

struct Packer {
    const Loops *loops;
    uint8_t *others, *spare; /* ROOM_BYTES each */
};

static const Loops *loops_of(int variant) {
#ifdef __x86_64__
    if (variant == PACK_AVX2 && processor_has(X86_AVX2)) return &AVX2_LOOPS;
    if (variant == PACK_AVX512 && processor_has(X86_AVX512VBMI2)) return &AVX512_LOOPS;
#endif
    return variant == PACK_PORTABLE ? &PORTABLE_LOOPS : NULL;
}

bool pack_variant_runs(int variant) { return loops_of(variant); }

Packer *packer_new(int variant) {
    Packer *packer = malloc(sizeof *packer);
    if (!packer) return NULL;
    *packer = (Packer){loops_of(variant), aligned_alloc(GROUP, ROOM_BYTES), aligned_alloc(GROUP, ROOM_BYTES)};
    if (packer->loops && packer->others && packer->spare) return packer;
    packer_free(packer);
    return NULL;
}

void packer_free(Packer *packer) {
    if (packer) free(packer->others), free(packer->spare), free(packer);
}

/* What is left of a code, or of the room for one. */
typedef struct {
    uint8_t *next;
    size_t left;
} Cursor;

static uint8_t *take(Cursor *code, size_t bytes) {
    if (bytes > code->left) return NULL;
    code->next += bytes, code->left -= bytes;
    return code->next - bytes;
}

static bool put(Cursor *code, const void *from, size_t bytes) {
    uint8_t *to = take(code, bytes);
    if (to) memcpy(to, from, bytes);
    return to;
}

static bool get(Cursor *code, void *to, size_t bytes) {
    const uint8_t *from = take(code, bytes);
    if (from) memcpy(to, from, bytes);
    return from;
}

static size_t padded(size_t count) { return (count + GROUP - 1) / GROUP * GROUP; }

static uint8_t *take_words(Cursor *code, Level level, size_t count) {
    return take(code, padded(count) / GROUP * level_bytes(level));
}

static uint8_t *take_records(Cursor *code, const Block *block) {
    size_t bytes = 0;
    for (size_t p = 0; p < LAYOUTS[block->kind].width; p++) bytes += plane_bytes(&block->plans[p]);
    return take(code, block->count / GROUP * bytes);
}

/* Sets up the next block of a payload that has `bytes` left. False if they fill no group. */
static bool open_block(const Packer *packer, int kind, size_t bytes, Block *block) {
    size_t width = LAYOUTS[kind].width;
    *block = (Block){.kind = kind, .count = (bytes < BLOCK_BYTES ? bytes : BLOCK_BYTES) / width / GROUP * GROUP};
    for (size_t p = 0; p < width; p++) block->others[p] = packer->others + p * (block->count + GROUP);
    return block->count;
}

static bool put_plan(Cursor *code, const Plan *plan) {
    if (!put(code, &plan->level_count, 1)) return false;
    return !plan->level_count || (put(code, &plan->noisy, 1) && put(code, plan->levels, plan->level_count * sizeof(Level)));
}

static bool get_plan(Cursor *code, Layout layout, size_t plane, Plan *plan) {
    if (!get(code, &plan->level_count, 1) || plan->level_count > MOST_LEVELS) return false;
    if (!plan->level_count) return true;
    return get(code, &plan->noisy, 1) && get(code, plan->levels, plan->level_count * sizeof(Level)) &&
           may_peel(layout, plane) && may_be_noisy(layout, plane, plan->noisy);
}

static bool put_others(const Packer *packer, Cursor *code, const Plan *plan, uint8_t *others, size_t count) {
    for (size_t i = 1;; i++) {
        if (!put(code, &(uint32_t){(uint32_t)count}, sizeof(uint32_t))) return false;
        if (i == plan->level_count) return put(code, others, count);
        Level level = plan->levels[i];
        uint8_t *words = take_words(code, level, count);
        if (!words) return false;
        memset(others + count, level.symbols[0], padded(count) - count);
        count = packer->loops->peel(level, others, padded(count), words);
    }
}

/* Words may call for more others than there are. That reads only stale bytes of the room, since no
 * count exceeds the one before it, and the code is then refused.
 */
static bool get_others(const Packer *packer, Cursor *code, Block *block, size_t plane) {
    const Plan *plan = &block->plans[plane];
    const uint8_t *words[MOST_LEVELS];
    uint32_t counts[MOST_LEVELS + 1] = {(uint32_t)block->count}; /* of the symbols that enter each level */
    size_t last = plan->level_count;
    for (size_t i = 1; i <= last; i++) {
        if (!get(code, &counts[i], sizeof *counts) || counts[i] > counts[i - 1]) return false;
        if (i < last && !(words[i] = take_words(code, plan->levels[i], counts[i]))) return false;
    }
    uint8_t *rooms[] = {packer->spare, block->others[plane]}; /* in turns, ending with the second */
    if (!get(code, rooms[last % 2], counts[last])) return false;
    for (size_t i = last - 1; i; i--) {
        size_t used = packer->loops->unpeel(plan->levels[i], words[i], rooms[(i + 1) % 2], padded(counts[i]), rooms[i % 2]);
        if (used != counts[i + 1]) return false;
    }
    block->other_counts[plane] = counts[1];
    return true;
}

static bool put_block(const Packer *packer, Cursor *code, Block *block, const uint8_t *elements) {
    size_t width = LAYOUTS[block->kind].width;
    if (!put(code, &block->scaled, 1) || !put(code, block->scales, block->scaled * span_count(block))) return false;
    for (size_t p = 0; p < width; p++)
        if (!put_plan(code, &block->plans[p])) return false;
    uint8_t *records = take_records(code, block);
    if (!records) return false;
    packer->loops->write_records(block, elements, records);
    for (size_t p = 0; p < width; p++) {
        const Plan *plan = &block->plans[p];
        if (plan->level_count && !put_others(packer, code, plan, block->others[p], block->other_counts[p])) return false;
    }
    return true;
}

static bool get_block(const Packer *packer, Cursor *code, Block *block, uint8_t *elements) {
    Layout layout = LAYOUTS[block->kind];
    if (!get(code, &block->scaled, 1) || block->scaled > layout.shifts) return false;
    if (!get(code, block->scales, block->scaled * span_count(block))) return false;
    for (size_t p = 0; p < layout.width; p++)
        if (!get_plan(code, layout, p, &block->plans[p])) return false;
    const uint8_t *records = take_records(code, block);
    if (!records) return false;
    for (size_t p = 0; p < layout.width; p++)
        if (block->plans[p].level_count && !get_others(packer, code, block, p)) return false;
    size_t given[MOST_PLANES];
    memcpy(given, block->other_counts, sizeof given);
    packer->loops->read_records(block, records, elements);
    return !memcmp(given, block->other_counts, sizeof given);
}

size_t pack_encode(Packer *packer, int kind, size_t offset, const uint8_t *payload, size_t length, uint8_t *start) {
    if (kind < 0 || kind >= PACK_KINDS || length < LEAST_BYTES) return 0;
    size_t width = LAYOUTS[kind].width, skip = -offset % width, done = skip;
    Cursor code = {start, length - length / LEAST_SAVED_PART};
    put(&code, &(uint8_t){(uint8_t)((size_t)kind + 16 * skip)}, 1);
    put(&code, payload, skip);
    for (Block block; open_block(packer, kind, length - done, &block); done += block.count * width) {
        if (!plan_block(packer->loops, &block, payload + done) && done == skip) return 0; /* it begins as noise */
        if (!put_block(packer, &code, &block, payload + done)) return 0;
    }
    return put(&code, payload + done, length - done) ? (size_t)(code.next - start) : 0;
}

bool pack_decode(Packer *packer, const uint8_t *start, size_t size, uint8_t *payload, size_t length) {
    Cursor code = {(uint8_t *)start, size};
    uint8_t first;
    if (!get(&code, &first, 1) || first % 16 >= PACK_KINDS) return false;
    int kind = first % 16;
    size_t width = LAYOUTS[kind].width, done = first / 16;
    if (done >= width || done > length || !get(&code, payload, done)) return false;
    for (Block block; open_block(packer, kind, length - done, &block); done += block.count * width)
        if (!get_block(packer, &code, &block, payload + done)) return false;
    return get(&code, payload + done, length - done) && !code.left;
}
