/* One host's program for a dispatch or a combine. layout.py says what it means.
 *
 * trees.c applies the rule to each token that touches the host, frames.c cuts the edges of their
 * trees into frames, and program.c puts those in the pump's order. Threads share out the first by
 * chunks of records, and the second by parts of the step.
 * "Up" is towards a token's source, and "down" is away from it.
 */
#pragma once

#define _GNU_SOURCE
#include <stdatomic.h>
#include <stdbool.h>
#include <stdlib.h>
#include <string.h>

#include "../../../../pump/native/pump.h"

enum { PHASE_BITS = 31, MAX_TOP_K = MAX_TERMS, MAX_PARTS = 16, MAX_BLOCKS = 24 };
enum { CHUNK_BITS = 13, CHUNK = 1 << CHUNK_BITS };
enum { DIRECT, TO_RELAY, FROM_RELAY, CREDIT, KINDS }; /* of stream, named for a dispatch */
enum { OWN, NEAR, FAR, SOURCES }; /* a token starts on this host, in its domain, or outside */
enum { TICKS = 16 };              /* parts of a round, which order a relay's onward stream */
enum { DONE, MALFORMED, NO_MEMORY };

#define WHOLE ((int64_t)1 << PHASE_BITS)
#define NONE UINT32_MAX

/* layout.py mirrors this. A part has whole laps, and a lap has whole rounds. */
typedef struct {
    int64_t hosts, me, top_k, record_count, whole_bytes, frame_rows, room_rows;
    int64_t parts, laps, rounds, combine, credited, salt, threads;
    int64_t first_part, end_part;    /* of this instalment; other parts' tokens are only counted */
    const uint8_t *records;          /* as in model/routing.py; a client may be changing them */
    const int64_t *starts;           /* each rank's first token, and the end */
    const int64_t *firsts, *domains; /* by host; the first has an end too */
    const int64_t *bases; /* in the space: the rows that each rank wants, the ranks' tokens, the ring */
    /* The results, in two blocks, which start at `rows` and at `places`. */
    Row *rows;
    Order *orders;
    Place *places;
    int64_t row_count, order_count, place_count, ring_rows;
} Layout;

/* A token's rows here, its own first if it has one, and then its down edges. An edge is a bucket.
 * A row is the index of its base, and below that CHUNK_BITS for its place among the chunk's.
 */
typedef struct {
    uint16_t row_count, down_count;
    uint32_t lap;
    uint32_t up; /* NONE if there is nothing to do here */
    uint32_t rest[];
} Tree;

typedef struct {
    uint32_t *trees[MAX_PARTS], *ends[MAX_PARTS];
    int64_t least, most; /* of its tokens; `least` is -1 if they do not ascend */
    int64_t *bases;      /* first, how many rows it has after each */
} Chunk;

/* The edges of one stream that travel at about the same phase. */
typedef struct {
    uint32_t edge, place;      /* how many it has of each; later, where its next ones go */
    uint32_t frame, frame_end; /* the frame of the edge before that one */
} Bucket;

/* A row of the program. */
typedef struct {
    uint32_t end; /* of its edges */
    uint32_t place, place_count, tokens, lap, due;
    uint32_t waits_for; /* the latest that it was ordered after */
    uint16_t peer;
    uint8_t kind, stream_kind;
} Frame;

/* It fills its own ranges of the frames, orders and places. */
typedef struct {
    _Alignas(128) Bucket *buckets;
    int64_t first_lap, edge_count, down_count, filled_count;
    int64_t first_frame, frame_end, first_order, order_end, place_end;
} Part;

/* A way leads down to each host, then up to each, and last to this host's own ranks. It has two
 * streams: of the tokens that come from their source, and of those that come from a relay.
 */
typedef struct Work {
    Layout *layout;
    void *blocks[MAX_BLOCKS];
    int block_count;
    bool lacks_memory;
    int64_t ranks, ways, chunk_count, *domain_size;
    int64_t *first_bucket; /* of each stream in a part, and the end */
    /* For each kind of source, a target's bit in the set of those that matter, or 0 if it does not.
     * This host's ranks come first, and then `hosts`. */
    uint16_t *bits[SOURCES], *hosts[SOURCES];
    int words[SOURCES];
    Chunk *chunks;
    uint32_t *trees;
    atomic_int_fast64_t taken_words; /* of those */
    int64_t *lap_sums, *slots, *frees, *credits; /* by lap */
    Frame *frames;
    Order *orders; /* between frames */
    Part parts[MAX_PARTS];
} Work;

/* Where in a round the stream between two hosts moves. Multiples of these spread evenly. */
static inline int64_t stagger(int64_t source, int64_t to) {
    return (source * 1621087445 + to * 1223722697) & (WHOLE - 1);
}

/* program.c. The last two last until the layout ends. All set `lacks_memory` if they fail. */
void *allocate(Work *work, int64_t count, size_t size);
void *room_for(Work *work, int64_t count, size_t size);
void *zeros(Work *work, int64_t count, size_t size);
void for_each(Work *work, int64_t first, int64_t end, void (*job)(Work *work, int64_t index));

int find_trees(Work *work);
int make_frames(Work *work);
