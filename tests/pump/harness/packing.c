/* The codec on random frames and on damaged codes: `packing SEED ROUNDS`.
 *
 * Every buffer is exactly as long as the codec is told, so the sanitizer sees a step past any end.
 */
#include "common.h"
#include "packing.h"

static const size_t WIDTHS[PACK_KINDS] = {2, 2, 4, 1, 1};
static const uint8_t EXPONENT_STEPS[PACK_KINDS] = {1, 4, 1, 8, 4}; /* in an element's last byte */
static Packer *packers[PACK_VARIANTS];
static long packed, unpacked, refused, accepted;

static size_t under(size_t limit) { return any() % limit; }

static uint8_t *copy_of(const uint8_t *bytes, size_t size) { return memcpy(malloc(size), bytes, size); }

/* Stretches of noise, and of floats with their own scale, spread of exponents and zeros in their mantissas. */
static void fill(uint8_t *payload, size_t length, int kind, size_t offset) {
    size_t width = WIDTHS[kind], flatness = 0, zeros = 0, centre = 0, stretch = 0;
    size_t longest = under(3) ? 4 * length + 1 : 3000;
    for (size_t i = 0; i < length; i++, stretch--) {
        if (!stretch) stretch = 1 + under(longest), flatness = under(8), zeros = under(20), centre = under(256);
        size_t byte = (offset + i) % width, noise = under(256), dropped = zeros + under(3);
        if (flatness == 7) payload[i] = (uint8_t)noise;
        else if (byte + 1 < width) payload[i] = (uint8_t)(noise & (size_t)-1 << dropped >> 8 * byte);
        else {
            size_t distance = flatness ? (size_t)__builtin_ctzl(any() | 1 << 20) * (1 + flatness / 5) + under(1 + flatness / 5) : 0;
            payload[i] = (uint8_t)((centre + distance) * EXPONENT_STEPS[kind] ^ (noise & (0x80u | (EXPONENT_STEPS[kind] - 1u))));
        }
    }
}

/* All variants must agree on any code. The first one's payload is returned, if they accept it. */
static uint8_t *decoded(const uint8_t *code, size_t size, size_t length) {
    uint8_t *exact = copy_of(code, size), *first = malloc(length), *other = malloc(length);
    bool whole = pack_decode(packers[0], exact, size, first, length);
    for (int variant = 1; variant < PACK_VARIANTS; variant++) {
        if (!packers[variant]) continue;
        CHECK(pack_decode(packers[variant], exact, size, other, length) == whole);
        CHECK(!whole || !memcmp(first, other, length));
    }
    free(exact), free(other);
    if (!whole) free(first);
    return whole ? first : NULL;
}

/* Plans are at a code's start, and the later levels' counts near its end. */
static void damage(const uint8_t *code, size_t size, size_t length) {
    uint8_t *bad = copy_of(code, size);
    for (size_t changes = 1 + under(3); changes--;) {
        size_t places[] = {under(8), under(64) % size, size - 1 - under(size / 16 + 1), under(size)};
        size_t at = places[under(4)], run = under(4) ? 1 : 1 + under(size - at);
        if (under(2)) bad[at] ^= (uint8_t)(1 << under(8));
        else memset(bad + at, (int[]){0, 0xFF, (int)under(16), (int)under(256)}[under(4)], run);
    }
    uint8_t *payload = decoded(bad, under(8) ? size : under(size), under(8) ? length : under(2 * length));
    *(payload ? &accepted : &refused) += 1;
    free(payload), free(bad);
}

static void try_frame(void) {
    int kind = (int)under(PACK_KINDS);
    size_t length = under(16) ? under(8000) : under(2) ? under(200000) : 65536 + under(300), offset = under(8), size = 0;
    uint8_t *payload = malloc(length), *code = malloc(length), *other = malloc(length);
    fill(payload, length, under(8) ? kind : (int)under(PACK_KINDS), under(8) ? offset : under(4));
    size = pack_encode(packers[0], kind, offset, payload, length, code);
    for (int variant = 1; variant < PACK_VARIANTS; variant++) {
        if (!packers[variant]) continue;
        CHECK(pack_encode(packers[variant], kind, offset, payload, length, other) == size);
        CHECK(!memcmp(code, other, size));
    }
    *(size ? &packed : &unpacked) += 1;
    free(decoded(payload, length, under(2 * length + 1))); /* which is no code at all */
    if (size) {
        uint8_t *again = decoded(code, size, length);
        CHECK(size < length && again && !memcmp(again, payload, length));
        CHECK(!decoded(code, size - 1, length) && !decoded(code, size, length + 1));
        for (int i = 0; i < 20; i++) damage(code, size, length);
        free(again);
    }
    free(payload), free(code), free(other);
}

int main(int count, char **arguments) {
    CHECK(count == 3);
    state = (uint64_t)atoi(arguments[1]);
    for (int variant = 0; variant < PACK_VARIANTS; variant++) packers[variant] = packer_new(variant);
    for (int rounds = atoi(arguments[2]); rounds--;) try_frame();
    for (int variant = 0; variant < PACK_VARIANTS; variant++) packer_free(packers[variant]);
    printf("{\"packed\": %ld, \"unpacked\": %ld, \"refused\": %ld, \"accepted\": %ld}\n", packed, unpacked, refused, accepted);
}
