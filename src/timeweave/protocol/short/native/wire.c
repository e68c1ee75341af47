/* The forms of messages: msgpack's unsigned numbers, flags and arrays, and a keyed BLAKE2b. */
#include <endian.h>
#include <string.h>

#include "short.h"

enum { ARRAY = 0x90, NIL = 0xc0, NO = 0xc2, YES = 0xc3, NUMBER_1 = 0xcc, NUMBER_8 = 0xcf, LONG_ARRAY = 0xdc };
enum { VOTE_FIELDS = 15, CONFIRMATION_FIELDS = 4, ARRIVAL_FIELDS = 5 };
enum { NO_BYTES = 0xc400 }; /* the load in a short step's vote */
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
static const uint64_t ORDERS[10] = {0x0123456789abcdef, 0xea489fd61c02b753, 0xb8c052fdae367194, 0x7931dcbe265a40f8,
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
            v[a] += v[b] + words[ORDERS[round % 10] >> (60 - 4 * turn) & 15];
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

int write_datagram(const Host *host, int kind, const Vote *vote, uint8_t *datagram) {
    uint64_t numbers[] = {(uint64_t)kind, vote->group,       vote->source,    vote->step,     vote->tag,
                          vote->balance,  vote->table_ready, vote->waited_us, vote->last_rank};
    uint8_t *at = datagram + MAC_BYTES;
    *at++ = 0, *at++ = 0;
    *at++ = ARRAY + (kind == VOTE ? VOTE_FIELDS : CONFIRMATION_FIELDS);
    for (size_t i = 0; i < (kind == VOTE ? sizeof numbers / sizeof *numbers : CONFIRMATION_FIELDS); i++)
        at = write_number(at, numbers[i]);
    if (kind == VOTE) {
        *at++ = vote->shared ? YES : NO, *at++ = vote->can_reform ? YES : NO, *at++ = vote->wary ? YES : NO;
        *at++ = ARRAY + ARRIVAL_FIELDS;
        for (int i = 0; i < ARRIVAL_FIELDS; i++) at = write_number(at, vote->arrival[i]);
        at = write_number(at, vote->size);
        *at++ = NO_BYTES >> 8, *at++ = 0;
    }
    seal(host, datagram, (int)(at - datagram), datagram);
    return (int)(at - datagram);
}

int read_datagram(const uint8_t *datagram, int length, Vote *vote) {
    if (length < BODY_AT + 2 || datagram[MAC_BYTES] || datagram[MAC_BYTES + 1]) return NEITHER;
    int kind = datagram[BODY_AT + 1] == VOTE ? VOTE : CONFIRMATION;
    Reader in = {datagram + BODY_AT, datagram + length, false};
    read_array(&in, kind == VOTE ? VOTE_FIELDS : CONFIRMATION_FIELDS);
    if (read_number(&in) != (uint64_t)kind) return NEITHER;
    vote->group = read_number(&in), vote->source = read_number(&in), vote->step = read_number(&in);
    if (kind == VOTE) {
        vote->tag = read_number(&in), vote->balance = read_number(&in), vote->table_ready = read_number(&in);
        vote->waited_us = read_number(&in), vote->last_rank = read_number(&in);
        vote->shared = read_flag(&in), vote->can_reform = read_flag(&in), vote->wary = read_flag(&in);
        read_array(&in, ARRIVAL_FIELDS);
        for (int i = 0; i < ARRIVAL_FIELDS; i++) vote->arrival[i] = read_number(&in);
        vote->size = read_number(&in);
        if (read_bytes(&in, 2) != NO_BYTES) return NEITHER;
    }
    return in.failed || in.at != in.end ? NEITHER : kind;
}
