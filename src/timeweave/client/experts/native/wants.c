/* Which ranks and hosts want each token. `targets` are contiguous, and a target of `size` is no rank. */
#include "arrays.h"

/* Looks up the rank of each id. `rank_of` ends with `size`, for -1. False if an id is out of range. */
API bool find_targets(Object *ids_, int is_signed, Object *rank_of_, Object *targets_) {
    bool failed = false;
    Matrix ids = matrix(ids_, &failed), rank_of = matrix(rank_of_, &failed);
    uint16_t *target = (uint16_t *)matrix(targets_, &failed).start;
    for (int64_t token = 0, experts = rank_of.rows - 1; token < ids.rows && !failed; token++)
        for (int64_t choice = 0; choice < ids.columns; choice++) {
            int64_t id = load(cell(&ids, token, choice), ids.item_bytes, is_signed);
            if (id < -1 || id >= experts) return false;
            *target++ = ((uint16_t *)rank_of.start)[id + (id >> 63 & rank_of.rows)]; /* with no branch */
        }
    return true;
}

/* `owner_of` has a number for each rank, and last how many numbers there are. Counts each one's tokens. */
API void count_wants(Object *targets_, Object *owner_of_, Object *counts_) {
    bool failed = false;
    Matrix targets = matrix(targets_, &failed), owner_of = matrix(owner_of_, &failed);
    int32_t *counts = (int32_t *)matrix(counts_, &failed).start;
    if (failed) return;
    const uint16_t *target = (uint16_t *)targets.start, *owner = (uint16_t *)owner_of.start;
    uint16_t owners = owner[owner_of.rows - 1];
    int32_t latest[owners + 1];
    memset(latest, 0, sizeof latest), memset(counts, 0, owners * sizeof *counts);
    for (int32_t token = 1; token <= targets.rows; token++) {
        latest[owners] = token;
        for (int64_t choice = 0; choice < targets.columns; choice++) {
            uint16_t to = owner[*target++];
            counts[to == owners ? 0 : to] += latest[to] != token;
            latest[to] = token;
        }
    }
}

/* Writes a token's record, as in model/routing.py, for host `me` and each other that wants it.
 * `next` has the index of each host's first record.
 */
API void list_wants(Object *targets_, Object *host_of_, int me, Object *next_, Object *records_) {
    bool failed = false;
    Matrix targets = matrix(targets_, &failed), records = matrix(records_, &failed), next = matrix(next_, &failed);
    const uint16_t *target = (uint16_t *)targets.start, *host_of = (uint16_t *)matrix(host_of_, &failed).start;
    if (failed) return;
    uint32_t latest[next.rows + 1];
    memset(latest, 0, sizeof latest);
    for (uint32_t number = 0; number < targets.rows; number++, target += targets.columns) {
        latest[next.rows] = number + 1;
        for (int64_t choice = -1; choice < targets.columns; choice++) {
            int host = choice < 0 ? me : host_of[target[choice]];
            if (latest[host] > number) continue;
            char *record = cell(&records, ((int64_t *)next.start)[host]++, 0);
            memcpy(record, &number, sizeof number);
            memcpy(record + sizeof number, target, (size_t)row_bytes(&targets));
            latest[host] = number + 1;
        }
    }
}

/* Each row of `gathered` has a rank's targets, padded to those of the rank with most. Lists the places
 * in it of the tokens that chose `rank`, and how many each rank has. Returns their number.
 */
API int list_wanted(Object *gathered_, int top_k, int rank, Object *places_, Object *sources_) {
    bool failed = false;
    Matrix gathered = matrix(gathered_, &failed);
    int64_t *places = (int64_t *)matrix(places_, &failed).start, *sources = (int64_t *)matrix(sources_, &failed).start;
    int64_t most = gathered.columns / top_k, bytes = gathered.item_bytes;
    uint8_t low = (uint8_t)rank;
    int count = 0;
    for (int64_t source = 0; source < gathered.rows && !failed; source++) {
        const char *start = cell(&gathered, source, 0), *end = start + row_bytes(&gathered);
        int before = count;
        for (const char *at = start; at < end && (at = memchr(at, low, (size_t)(end - at)));) {
            uint32_t choice = (uint32_t)(at - start) >> (bytes - 1), token = choice / (uint32_t)top_k;
            bool is_wanted = load(start + choice * bytes, bytes, false) == rank;
            if (is_wanted) places[count++] = source * most + token;
            at = start + (is_wanted ? (token + 1) * (uint32_t)top_k : choice + 1) * bytes;
        }
        sources[source] = count - before;
    }
    return count;
}

typedef uint8_t Bytes __attribute__((vector_size(8)));
typedef uint16_t Targets __attribute__((vector_size(16)));

/* From the same, the records of the tokens that `count` ranks from `first` have or want. */
API void list_gathered(Object *gathered_, int top_k, Object *tokens_, int first, int count, Object *records_) {
    bool failed = false;
    Matrix gathered = matrix(gathered_, &failed), records = matrix(records_, &failed);
    const int32_t *tokens = (int32_t *)matrix(tokens_, &failed).start;
    char *record = records.start, *last = cell(&records, records.rows, 0);
    int64_t bytes = gathered.item_bytes, stride = records.row_stride;
    uint32_t number = 0;
    for (int source = 0; source < gathered.rows && !failed; source++) {
        const char *at = cell(&gathered, source, 0);
        for (uint32_t end = number + (uint32_t)tokens[source]; number < end && record < last; number++) {
            uint64_t wanted = first <= source && source < first + count, eight;
            char *to = (char *)memcpy(record, &number, sizeof number) + sizeof number;
            int choice = 0;
            for (Bytes some; bytes == 1 && choice + 8 <= top_k; choice += 8, at += 8, to += sizeof(Targets)) {
                memcpy(&some, at, sizeof some);
                Targets wide = __builtin_convertvector(some, Targets);
                Bytes hits = (Bytes)(some - (uint8_t)first < (uint8_t)count);
                memcpy(to, &wide, sizeof wide), memcpy(&eight, &hits, sizeof eight);
                wanted |= eight;
            }
            for (; choice < top_k; choice++, at += bytes, to += sizeof(uint16_t)) {
                int64_t target = load(at, bytes, false);
                store(to, sizeof(uint16_t), target);
                wanted |= (uint16_t)(target - first) < count;
            }
            record += (wanted != 0) * stride; /* a branch would often be guessed wrong */
        }
    }
}
