/* The forms of messages: msgpack's unsigned numbers, flags and arrays, and a keyed BLAKE2b. */
#include <endian.h>
#include <string.h>

#include "short.h"

enum { ARRAY = 0x90, NIL = 0xc0, NO = 0xc2, YES = 0xc3, NUMBER_1 = 0xcc, NUMBER_8 = 0xcf, LONG_ARRAY = 0xdc };
enum { BYTES = 0xc4, ARRIVAL_FIELDS = 5 };
/* By kind, as in agree/messages.py. Orders may have further fields, which only answers use. */
static const uint8_t TAGS[] = {[VOTE] = 0, [CONFIRMATION] = 1, [CALLED] = 20, [ORDERS] = 3};
static const uint8_t FIELDS[] = {[VOTE] = 15, [CONFIRMATION] = 4, [CALLED] = 9, [ORDERS] = 16};
enum { BODY_AT = MAC_BYTES + 2, BLOCK_BYTES = 128 }; /* the 2 count the lanes that it has yet to take */

static uint64_t read_bytes(Reader *reader, int count) {
    uint64_t value = 0;
    reader->failed |= reader->end - reader->at < count;
    while (count-- && !reader->failed) value = value << 8 | *reader->at++;
    return value;
}

uint64_t read_number(Reader *reader) {
    uint64_t first = read_bytes(reader, 1);
    if (first >= NUMBER_1 && first <= NUMBER_8) return read_bytes(reader, 1 << (first - NUMBER_1));
    reader->failed |= first > INT8_MAX;
    return first;
}

bool read_flag(Reader *reader) {
    uint64_t byte = read_bytes(reader, 1);
    reader->failed |= byte != NO && byte != YES;
    return byte == YES;
}

bool read_nil(Reader *reader) {
    bool is_nil = reader->at < reader->end && *reader->at == NIL;
    reader->at += is_nil;
    return is_nil;
}

void read_array(Reader *reader, int64_t length) {
    uint64_t expected = (uint64_t)(length < 16 ? ARRAY + length : LONG_ARRAY << 16 | length);
    if (read_bytes(reader, length < 16 ? 1 : 3) != expected) reader->failed = true;
}

static uint8_t *write_number(uint8_t *at, uint64_t value) {
    int power = (value > UINT8_MAX) + (value > UINT16_MAX) + (value > UINT32_MAX);
    if (value > INT8_MAX) *at++ = (uint8_t)(NUMBER_1 + power);
    for (int byte = 1 << power; byte--;) *at++ = (uint8_t)(value >> 8 * byte);
    return at;
}

int fill_form(const Form *form, int64_t step, uint8_t *message) {
    memcpy(message, form->head, (size_t)form->head_bytes);
    uint8_t *at = write_number(message + form->head_bytes, (uint64_t)step);
    memcpy(at, form->tail, (size_t)form->tail_bytes);
    return (int)(at - message + form->tail_bytes);
}

/* RFC 7693's constants. */
static const uint64_t INITIAL[8] = {0x6a09e667f3bcc908, 0xbb67ae8584caa73b, 0x3c6ef372fe94f82b, 0xa54ff53a5f1d36f1,
                                    0x510e527fade682d1, 0x9b05688c2b3e6c1f, 0x1f83d9abfb41bd6b, 0x5be0cd19137e2179};
/* A round's order of the block's words, as hexadecimal digits. */
static const uint64_t SCHEDULES[10] = {0x0123456789abcdef, 0xea489fd61c02b753, 0xb8c052fdae367194, 0x7931dcbe265a40f8,
                                    0x905724afe1bc683d, 0x2c6a0b834d75fe19, 0xc51fed4a0763928b, 0xdb7ec13950f4862a,
                                    0x6fe9b308c2d714a5, 0xa2847615fb9e3cd0};

static uint64_t rotated(uint64_t word, int bits) { return word >> bits | word << (64 - bits); }

static void compress(uint64_t *state, const uint8_t *bytes, int length, int bytes_so_far, bool is_last) {
    uint64_t words[16] = {0}, v[16];
    memcpy(words, bytes, (size_t)length);
    for (int i = 0; i < 16; i++) words[i] = le64toh(words[i]);
    memcpy(v, state, sizeof INITIAL), memcpy(v + 8, INITIAL, sizeof INITIAL);
    v[12] ^= (uint64_t)bytes_so_far, v[14] ^= -(uint64_t)is_last;
#pragma GCC unroll 12
    for (int round = 0; round < 12; round++) {
#pragma GCC unroll 16
        for (int turn = 0; turn < 16; turn++) { /* two for each column, and then for each diagonal */
            int a = turn / 2 % 4, slant = turn / 8;
            int b = 4 + (a + slant) % 4, c = 8 + (a + 2 * slant) % 4, d = 12 + (a + 3 * slant) % 4;
            v[a] += v[b] + words[SCHEDULES[round % 10] >> (60 - 4 * turn) & 15];
            v[d] = rotated(v[d] ^ v[a], turn % 2 ? 16 : 32);
            v[c] += v[d];
            v[b] = rotated(v[b] ^ v[c], turn % 2 ? 63 : 24);
        }
    }
    for (int i = 0; i < 8; i++) state[i] ^= v[i] ^ v[i + 8];
}

static void seal(const Host *host, const uint8_t *datagram, int length, uint8_t *mac) {
    uint64_t state[8];
    memcpy(state, INITIAL, sizeof state);
    state[0] ^= 0x01010000 | (uint64_t)host->key_bytes << 8 | MAC_BYTES;
    compress(state, host->key, (int)host->key_bytes, BLOCK_BYTES, false);
    for (int at = MAC_BYTES; at < length; at += BLOCK_BYTES) {
        int count = length - at < BLOCK_BYTES ? length - at : BLOCK_BYTES;
        compress(state, datagram + at, count, BLOCK_BYTES + at - MAC_BYTES + count, at + count == length);
    }
    for (int i = 0; i < MAC_BYTES; i++) mac[i] = (uint8_t)(state[i / 8] >> 8 * (i % 8));
}

int short_is_sealed(const Host *host, const uint8_t *datagram, int length) {
    uint8_t mac[MAC_BYTES], differences = 0;
    seal(host, datagram, length, mac);
    for (int i = 0; i < MAC_BYTES; i++) differences |= mac[i] ^ datagram[i];
    return !differences;
}

static uint8_t *write_head(uint8_t *datagram, int kind, const uint64_t *numbers, int count) {
    uint8_t *at = datagram + MAC_BYTES;
    *at++ = 0, *at++ = 0;
    if (FIELDS[kind] < 16) *at++ = (uint8_t)(ARRAY + FIELDS[kind]);
    else *at++ = LONG_ARRAY, *at++ = 0, *at++ = FIELDS[kind];
    *at++ = TAGS[kind];
    for (int i = 0; i < count; i++) at = write_number(at, numbers[i]);
    return at;
}

static uint8_t flag(bool value) { return value ? YES : NO; }

static int sealed(const Host *host, uint8_t *datagram, const uint8_t *end) {
    seal(host, datagram, (int)(end - datagram), datagram);
    return (int)(end - datagram);
}

int write_word(const Host *host, int kind, const Vote *word, uint8_t *datagram) {
    uint64_t numbers[] = {word->group,   word->source,      word->step,      word->tag,
                          word->balance, word->table_ready, word->waited_us, word->last_rank};
    if (kind == CALLED) numbers[5] = word->size, numbers[6] = word->awaits;
    uint8_t *at = write_head(datagram, kind, numbers, kind == VOTE ? 8 : kind == CALLED ? 7 : 3);
    if (kind == CALLED) *at++ = flag(word->asks);
    if (kind == VOTE) {
        *at++ = flag(word->shared), *at++ = flag(word->can_reform), *at++ = flag(word->wary);
        *at++ = ARRAY + ARRIVAL_FIELDS;
        for (int i = 0; i < ARRIVAL_FIELDS; i++) at = write_number(at, word->arrival[i]);
        at = write_number(at, word->size);
        *at++ = BYTES, *at++ = 0; /* its load */
    }
    return sealed(host, datagram, at);
}

int write_orders(const Host *host, const Orders *orders, uint8_t *datagram) {
    uint8_t *at = write_head(datagram, ORDERS, (uint64_t[]){orders->group, orders->serial, 0, orders->committed}, 4);
    uint8_t goes = flag(orders->go_ahead), reminder = (uint8_t)orders->reminder;
    uint8_t rest[] = {flag(orders->witnessed), goes, NO, NIL, NO, NO, NIL, reminder, goes, NO, flag(orders->wants_copies)};
    memcpy(at, rest, sizeof rest);
    return sealed(host, datagram, at + sizeof rest);
}

static void read_orders(Reader *in, Orders *orders) {
    orders->group = read_number(in), orders->serial = read_number(in);
    Reader rest = *in;
    bool answers = read_number(&rest);
    orders->committed = read_number(&rest), orders->witnessed = read_flag(&rest), orders->go_ahead = read_flag(&rest);
    /* No audit, verdict, end or table. */
    bool is_plain = !read_flag(&rest) && read_nil(&rest) && !read_flag(&rest) && !read_flag(&rest) && read_nil(&rest);
    orders->reminder = read_number(&rest), read_flag(&rest);
    orders->outgrown = read_flag(&rest), orders->wants_copies = read_flag(&rest);
    orders->is_plain = is_plain && !answers && !rest.failed;
    in->at = in->end;
}

static void read_word(Reader *in, int kind, Vote *word) {
    word->group = read_number(in), word->source = read_number(in), word->step = read_number(in);
    if (kind == CONFIRMATION) return;
    word->tag = read_number(in), word->balance = read_number(in);
    if (kind == CALLED) {
        word->size = read_number(in), word->awaits = read_number(in), word->asks = read_flag(in);
        return;
    }
    word->table_ready = read_number(in), word->waited_us = read_number(in), word->last_rank = read_number(in);
    word->shared = read_flag(in), word->can_reform = read_flag(in), word->wary = read_flag(in);
    read_array(in, ARRIVAL_FIELDS);
    for (int i = 0; i < ARRIVAL_FIELDS; i++) word->arrival[i] = read_number(in);
    word->size = read_number(in);
    in->failed |= read_bytes(in, 1) != BYTES;
    read_bytes(in, (int)read_bytes(in, 1)); /* its load, which only `why` has a use for */
}

int read_datagram(const uint8_t *datagram, int length, Vote *word, Orders *orders) {
    if (length < BODY_AT || datagram[MAC_BYTES] || datagram[MAC_BYTES + 1]) return OTHER;
    Reader in = {datagram + BODY_AT, datagram + length, false};
    uint64_t first = read_bytes(&in, 1), fields = first == LONG_ARRAY ? read_bytes(&in, 2) : first - ARRAY;
    uint64_t tag = read_number(&in);
    int kind = 0;
    while (kind < OTHER && (kind == LOSS || TAGS[kind] != tag)) kind++;
    if (kind == ORDERS && first == LONG_ARRAY && fields >= FIELDS[kind]) read_orders(&in, orders);
    else if (kind < WORDS && fields == FIELDS[kind]) read_word(&in, kind, word);
    else return OTHER;
    return in.failed || in.at != in.end ? OTHER : kind;
}
