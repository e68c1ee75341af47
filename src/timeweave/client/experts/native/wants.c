/* Which ranks and hosts want each of a rank's tokens. A target of `size` is no rank. */
#include <stdint.h>
#include <string.h>

#define API __attribute__((visibility("default")))

/* `owner` has a number below `owners` for each rank, and last `owners`. Counts each one's tokens.
 * `counts` has room for twice `owners` + 1, and is zeros.
 */
API void count_wants(const uint16_t *targets, int64_t tokens, int64_t top_k, const uint16_t *owner,
                     int64_t owners, int64_t *counts) {
    int64_t *latest = counts + owners + 1;
    for (int64_t token = 1; token <= tokens; token++)
        for (int64_t choice = 0; choice < top_k; choice++) {
            uint16_t to = owner[*targets++];
            counts[to] += latest[to] != token;
            latest[to] = token;
        }
}

/* Writes a token's record, as in model/routing.py, for host `me` and each other that wants it.
 * `next` has the index of each host's first record, and then room for as many again and one more.
 */
API void list_wants(const uint16_t *targets, int64_t tokens, int64_t top_k, const uint16_t *host_of,
                    int64_t hosts, int64_t me, int64_t *next, uint8_t *records) {
    int64_t *latest = memset(next + hosts, 0, (size_t)(hosts + 1) * sizeof *next);
    uint32_t number = 0;
    size_t target_bytes = (size_t)top_k * sizeof *targets, stride = sizeof number + target_bytes;
    for (int64_t token = 1; token <= tokens; token++, targets += top_k, number++) {
        latest[hosts] = token;
        for (int64_t choice = -1; choice < top_k; choice++) {
            int64_t host = choice < 0 ? me : host_of[targets[choice]];
            if (latest[host] == token) continue;
            uint8_t *record = records + (size_t)next[host]++ * stride;
            memcpy(record, &number, sizeof number);
            memcpy(record + sizeof number, targets, target_bytes);
            latest[host] = token;
        }
    }
}
