/* Stands in for the pump's space.c, sums.c and tokens.c: no payload is read, summed or written. */
#define sum_terms real_sum_terms
#define sum_add real_sum_add
#define sum_tokens real_sum_tokens
#define tokens_place real_tokens_place
#define tokens_work real_tokens_work
#define sum_finish real_sum_finish
#include "sums.c"
#include "tokens.c"
#undef sum_terms
#undef sum_add
#undef sum_tokens
#undef tokens_place
#undef tokens_work
#undef sum_finish

#pragma GCC diagnostic ignored "-Wunused-parameter"

void space_read(const Run *run, int64_t at, uint8_t *into, size_t length) {}
const uint8_t *space_view(const Run *run, int64_t at, uint8_t *spare, size_t length) {
    return spare ? memcpy(spare, PAYLOAD_MARK, LESSER(sizeof PAYLOAD_MARK, length)) : NULL;
}
void space_scatter(const Run *run, int64_t at, const uint8_t *from, size_t length) {}
void space_settle(const Run *run) {}
void space_write(const Run *run, int64_t at, const uint8_t *from, size_t length) {}
void space_spread(const Run *run, const Row *row, size_t skipped, const uint8_t *from, size_t length) {}
void space_copy(const Run *run, const Row *row) {}
void space_fetch(const Run *run, int64_t at, size_t length) {}
void sum_terms(const Run *run, const Row *row, uint8_t *partial) {
    memcpy(partial, PAYLOAD_MARK, LESSER(sizeof PAYLOAD_MARK, (size_t)row->length));
}
void sum_add(Arithmetic arithmetic, uint8_t *partial, const uint8_t *addend, size_t length) {}
void sum_tokens(const Run *run, const Row *row, uint8_t *sums) { sum_terms(run, row, sums); }
void tokens_place(const Run *run, const Row *row, const uint8_t *payload) {}
void tokens_work(const Run *run, const Row *row) {}
void sum_finish(const Run *run, const Row *row, const uint8_t *partial) {}

void *copy_up_to_payload(void *to, const void *from, size_t length) {
    const uint8_t *mark = memmem(from, 512, PAYLOAD_MARK, sizeof PAYLOAD_MARK);
    return memmove(to, from, mark ? (size_t)(mark - (const uint8_t *)from) + sizeof PAYLOAD_MARK : length);
}

/* It spreads the names of connections. A payload's checksum is its length, which hosts.c relies on. */
API uint64_t sim_hash(const void *bytes, size_t length, uint64_t seed) {
    uint64_t words[2];
    if (seed || length != NAME_BYTES) return length;
    memcpy(words, bytes, sizeof words);
    uint64_t sum = __builtin_bswap64(words[0]) * 0x9e3779b97f4a7c15u + words[1];
    return (sum ^ sum >> 32) * 0x9e3779b97f4a7c15u >> 32;
}
