/* A lossless code for frames of floats. Each frame stands alone. journal/packing.md has the reasons.
 *
 * A float's sign and mantissa are noise, but a few exponents make up nearly all of a tensor. So
 * elements are split into *planes*, one for each of their bytes. A plane's noisy bits go as they
 * are, and the rest of each byte is its *symbol*. Symbols are *peeled* in levels: two bits name one
 * of the three commonest, or say "another", and those others are closed up for the next level.
 *
 * In bfloat16 and float32, the last plane is the whole exponent, and the sign takes the place of its
 * lowest bit in the plane before. Where rows differ in scale, as a gradient's do, each span of 256
 * elements has a *scale*, which is first taken from its exponents.
 *
 *     frame   a byte of kind + 16 * skip, the skipped bytes, blocks, and the bytes that fill no group
 *     block   scales, a plan for each plane, a record for each group of 64 elements, each plane's others
 *     scales  a byte of 0; or of 1, and then a byte for each span
 *     plan    a byte that counts the levels; if there are any, the noisy bits' mask and each Level
 *     record  for each plane, its 64 bytes; or a word for each noisy bit, and the first level's words
 *     others  a count; then the next level's words and its others, or after the last level the symbols
 *
 * A word has a bit for each of 64 bytes, and a count has 32 bits. Both are little-endian.
 */
#pragma once

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#pragma GCC visibility push(default)

enum { PACK_BFLOAT16, PACK_FLOAT16, PACK_FLOAT32, PACK_E4M3, PACK_E5M2, PACK_KINDS };
enum { PACK_PORTABLE, PACK_AVX2, PACK_AVX512, PACK_VARIANTS }; /* all write the same bytes */

typedef struct Packer Packer; /* working memory, for one thread at a time */

bool pack_variant_runs(int variant);
Packer *packer_new(int variant); /* NULL if the variant does not run here, or memory is short */
void packer_free(Packer *packer);

/* Returns the code's size, or 0 if it would save too little. `code` has room for `length` bytes.
 * `offset` is the payload's place in its array, in bytes, since a frame may begin inside an element.
 * A wrong kind or offset only costs bytes.
 */
size_t pack_encode(Packer *packer, int kind, size_t offset, const uint8_t *payload, size_t length, uint8_t *code);

/* Takes any bytes safely. Unless they are a code for exactly `length` bytes, it returns false and
 * leaves rubbish in `payload`. Damage may also decode to other bytes, which a checksum must catch.
 */
bool pack_decode(Packer *packer, const uint8_t *code, size_t size, uint8_t *payload, size_t length);

#pragma GCC visibility pop
