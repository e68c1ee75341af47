/* A token's parts as one line of bytes, and sums of rows. A part that is absent has no columns. */
#include <fenv.h>

#include "../../../pump/native/pump.h"
#include "arrays.h"

enum { PARTS = 3, LONG_BYTES = 1 << 18 }; /* other threads may run during a longer sum */

/* A line has a row of each part, and then the ids, as wide as what is left allows. */
API void pack(Object *lines_, Object *first, Object *second, Object *ids_, int is_signed) {
    bool failed = false;
    Matrix lines = matrix(lines_, &failed), ids = matrix(ids_, &failed);
    Matrix parts[] = {matrix(first, &failed), matrix(second, &failed)};
    int64_t offset = 0;
    for (Matrix *part = parts; part < parts + 2 && !failed; offset += row_bytes(part++)) {
        bool is_whole = part->column_stride == part->item_bytes;
        int64_t pieces = is_whole ? part->columns > 0 : part->columns;
        int64_t bytes = is_whole ? row_bytes(part) : part->item_bytes;
        for (int64_t row = 0; row < part->rows; row++)
            for (int64_t piece = 0; piece < pieces; piece++)
                memcpy(cell(&lines, row, offset + piece * bytes), cell(part, row, piece), (size_t)bytes);
    }
    int64_t bytes = ids.columns ? (lines.columns - offset) / ids.columns : 0;
    for (int64_t row = 0; row < ids.rows && !failed; row++)
        for (int64_t choice = 0; choice < ids.columns; choice++)
            store(cell(&lines, row, offset + choice * bytes), bytes,
                  load(cell(&ids, row, choice), ids.item_bytes, is_signed));
}

/* The reverse, into contiguous parts, for the lines at `places`, or else for all.
 * An id becomes -1 unless its expert is on `rank`.
 */
API void unpack(Object *lines_, Object *places_, Object *first, Object *second, Object *third, Object *ids_,
                Object *rank_of_, int rank) {
    bool failed = false;
    Matrix lines = matrix(lines_, &failed), places = matrix(places_, &failed), ids = matrix(ids_, &failed);
    Matrix parts[PARTS] = {matrix(first, &failed), matrix(second, &failed), matrix(third, &failed)};
    Matrix rank_of = matrix(rank_of_, &failed);
    int64_t count = places.columns ? places.rows : lines.rows;
    uint64_t experts = (uint64_t)rank_of.rows - 1;
    int64_t left = lines.columns - row_bytes(parts) - row_bytes(parts + 1) - row_bytes(parts + 2);
    int64_t bytes = ids.columns ? left / ids.columns : 0;
    for (int64_t row = 0; row < count && !failed; row++) {
        const char *line = cell(&lines, places.columns ? ((int64_t *)places.start)[row] : row, 0);
        for (Matrix *part = parts; part < parts + PARTS; line += row_bytes(part++))
            if (part->columns) memcpy(cell(part, row, 0), line, (size_t)row_bytes(part));
        for (int64_t choice = 0; choice < ids.columns; choice++) {
            int64_t id = load(line + choice * bytes, bytes, true);
            int64_t is_own = ((uint16_t *)rank_of.start)[(uint64_t)id < experts ? (uint64_t)id : experts] == rank;
            store(cell(&ids, row, choice), ids.item_bytes, id | (is_own - 1));
        }
    }
}

typedef struct {
    __typeof__(pump_weigh) *weigh;
    int type;
    Matrix terms;
} Adder;

static void add(const Adder *adder, Place *places, int count, char *sum) {
    const Matrix *terms = &adder->terms;
    places[count - 1] &= ~(Place)MORE;
    adder->weigh(adder->type, false, terms->columns, places, count, (uint8_t *)terms->start, terms->row_stride, NULL,
                 (uint8_t *)sum);
}

/* Each token's terms, one from each of its `targets`. A rank's start at its row in `next`. If they are
 * `spread`, it has a row for every token. `turns` has each rank's turn, and its team.
 * Team 0's terms are added as they are. Another team's are summed first, in one of the last rows.
 */
API void add_terms(__typeof__(pump_weigh) *weigh, int type, Object *sums_, Object *terms_, Object *targets_,
                   Object *turns_, Object *next_, int spread) {
    bool failed = false;
    Adder adder = {weigh, type, matrix(terms_, &failed)};
    Matrix sums = matrix(sums_, &failed), targets = matrix(targets_, &failed), turns = matrix(turns_, &failed);
    int64_t *next = (int64_t *)matrix(next_, &failed).start;
    const struct { int64_t turn, team; } *of = (void *)turns.start;
    if (failed) return;
    void *thread = sums.rows * row_bytes(&sums) >= LONG_BYTES ? PyEval_SaveThread() : NULL;
    fenv_t before;
    fegetenv(&before), fesetenv(FE_DFL_ENV); /* as `StandardFloats` does */
    for (int64_t token = 0; token < targets.rows; token++) {
        uint16_t ranks[MAX_TERMS];
        int count = 0, length = 0, first = 0; /* the last two are in `places` */
        for (int64_t choice = 0; choice < targets.columns; choice++) {
            uint16_t rank = *(uint16_t *)cell(&targets, token, choice);
            if (rank == turns.rows) continue;
            int at = 0;
            while (at < count && of[ranks[at]].turn < of[rank].turn) at++;
            if (at < count && ranks[at] == rank) continue;
            memmove(ranks + at + 1, ranks + at, (size_t)(count++ - at) * sizeof *ranks);
            ranks[at] = rank;
        }
        Place places[MAX_TERMS];
        for (int64_t i = 0, spare = adder.terms.rows; i < count; i++) {
            int64_t team = of[ranks[i]].team;
            places[length++] = (Place)(2 * (spread ? next[ranks[i]] + token : next[ranks[i]]++) + MORE);
            if (i + 1 < count && of[ranks[i + 1]].team == team) continue;
            if (team) {
                add(&adder, places + first, length - first, cell(&adder.terms, --spare, 0));
                places[first] = (Place)(2 * spare + MORE), length = first + 1;
            }
            first = length;
        }
        if (length) add(&adder, places, length, cell(&sums, token, 0));
        else memset(cell(&sums, token, 0), 0, (size_t)row_bytes(&sums));
    }
    fesetenv(&before);
    if (thread) PyEval_RestoreThread(thread);
}
