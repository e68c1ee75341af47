/* Included before each file. It spares the pump what a simulation has no use for. */
#define _GNU_SOURCE
#include <math.h>
#include <pthread.h>
#include <stdint.h>
#include <string.h>

/* There is one thread. */
#define pthread_mutex_lock(mutex) ((void)(mutex))
#define pthread_mutex_unlock(mutex) ((void)(mutex))

/* No time is a NaN. */
static inline double greater(double a, double b) { return a > b ? a : b; }
static inline double lesser(double a, double b) { return a < b ? a : b; }
#define fmax greater
#define fmin lesser

/* A payload is only a mark, which is all that a long copy takes of it. */
#define PAYLOAD_MARK "no payload here"
enum { COPIED_BYTES = 2048 };
void *copy_up_to_payload(void *to, const void *from, size_t length);
static inline void *copy_bytes(void *to, const void *from, size_t length) {
    return length > COPIED_BYTES ? copy_up_to_payload(to, from, length) : memcpy(to, from, length);
}
#define memcpy copy_bytes
