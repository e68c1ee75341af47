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
            *target++ = ((uint16_t *)rank_of.start)[id < 0 ? experts : id];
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
    int count = 0;
    for (int64_t source = 0, place = 0; source < gathered.rows && !failed; source++) {
        const uint16_t *target = (uint16_t *)cell(&gathered, source, 0);
        int before = count;
        for (int64_t first = 0; first < gathered.columns; first += top_k) {
            bool is_wanted = false;
            for (int choice = 0; choice < top_k; choice++) is_wanted |= target[first + choice] == rank;
            places[count] = place++, count += is_wanted;
        }
        sources[source] = count - before;
    }
    return count;
}
