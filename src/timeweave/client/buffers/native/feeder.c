/* A rank's end of the pump's feeds: a thread that copies one buffer while its step runs.
 *
 * The thread needs nothing of Python, so a busy rank does not hold up its step.
 */
#define _GNU_SOURCE
#include <pthread.h>
#include <signal.h>
#include <stdbool.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>

#include "../../../pump/native/feed.h"
#include "../../../pump/native/streaming.h"

#define API __attribute__((visibility("default")))

typedef enum { NEW, RUNNING, FINISHING, CANCELLED } State;

typedef struct {
    Feed *feed;
    int64_t room; /* for pieces */
    uint8_t *target;
    const uint8_t *source;
    int64_t length, chunk_bytes, nap_ns;
    bool is_input, has_thread;
    State state;
    pthread_t thread;
    pthread_mutex_t lock, joining;
    pthread_cond_t changed;
} Feeder;

API void copy_streamed(uint8_t *target, const uint8_t *source, int64_t length) {
    stream_copy(target, source, (size_t)length);
    stream_settle();
}

static void copy(const Feeder *feeder, int64_t from, int64_t to) {
    if (to > feeder->length) to = feeder->length; /* the rest is padding */
    if (from < 0 || from >= to) return;
    copy_streamed(feeder->target + from, feeder->source + from, to - from);
}

/* Copies what is listed and does not lie before `floor`. False if it was cancelled. */
static bool copy_listed(Feeder *feeder, int64_t floor) {
    Feed *feed = feeder->feed;
    int64_t listed = FETCH(feed->listed);
    for (uint32_t next = feed->copied; next < listed && next < feeder->room;) {
        if (FETCH(feeder->state) == CANCELLED) return false;
        Piece piece = feed->pieces[next++];
        copy(feeder, piece.offset < floor ? floor : piece.offset, piece.offset + piece.length);
        PUBLISH(feed->copied, next);
    }
    return true;
}

/* Until there is a list, which may be never, it copies from the start. */
static void copy_in(Feeder *feeder) {
    int64_t done = 0;
    for (; done < feeder->length && !FETCH(feeder->feed->listed); done += feeder->chunk_bytes) {
        if (FETCH(feeder->state) == CANCELLED) return;
        copy(feeder, done, done + feeder->chunk_bytes);
    }
    if (copy_listed(feeder, done)) PUBLISH(feeder->feed->whole, 1);
}

static void copy_out(Feeder *feeder) {
    for (bool running = true; running;) {
        struct timespec until;
        clock_gettime(CLOCK_MONOTONIC, &until);
        int64_t ns = until.tv_nsec + feeder->nap_ns;
        until = (struct timespec){until.tv_sec + ns / 1000000000, ns % 1000000000};
        pthread_mutex_lock(&feeder->lock);
        if (feeder->state == RUNNING) pthread_cond_timedwait(&feeder->changed, &feeder->lock, &until);
        running = feeder->state == RUNNING;
        pthread_mutex_unlock(&feeder->lock);
        copy_listed(feeder, 0);
    }
}

static void *work(void *argument) {
    Feeder *feeder = argument;
    (feeder->is_input ? copy_in : copy_out)(feeder);
    return NULL;
}

/* NULL if there is no memory. */
API Feeder *feeder_new(Feed *feed, int64_t feed_bytes, uint8_t *target, const uint8_t *source,
                       int64_t length, int is_input, int64_t chunk_bytes, double nap_s) {
    Feeder *feeder = malloc(sizeof(Feeder));
    if (!feeder) return NULL;
    int64_t room = (feed_bytes - (int64_t)sizeof(Feed)) / (int64_t)sizeof(Piece);
    *feeder = (Feeder){feed, room, target, source, length, chunk_bytes, (int64_t)(nap_s * 1e9),
                       .is_input = is_input};
    memset(feed, 0, sizeof(Feed));
    pthread_condattr_t steady;
    pthread_condattr_init(&steady);
    pthread_condattr_setclock(&steady, CLOCK_MONOTONIC);
    pthread_cond_init(&feeder->changed, &steady);
    pthread_mutex_init(&feeder->lock, NULL);
    pthread_mutex_init(&feeder->joining, NULL);
    return feeder;
}

/* Only the first call does anything. If there is no thread to be had, an input is copied here. */
API void feeder_start(Feeder *feeder) {
    pthread_mutex_lock(&feeder->joining);
    if (feeder->state == NEW) {
        sigset_t all, before;
        sigfillset(&all);
        PUBLISH(feeder->state, RUNNING);
        pthread_sigmask(SIG_SETMASK, &all, &before);
        feeder->has_thread = !pthread_create(&feeder->thread, NULL, work, feeder);
        pthread_sigmask(SIG_SETMASK, &before, NULL);
        if (!feeder->has_thread && feeder->is_input) copy_in(feeder);
        if (!feeder->has_thread) PUBLISH(feeder->state, CANCELLED);
    }
    pthread_mutex_unlock(&feeder->joining);
}

/* Returns once nothing more will be copied: whether all that the pump listed was, and it listed all.
 * One that has not started can still start, unless it is cancelled.
 */
API int feeder_stop(Feeder *feeder, int cancels) {
    pthread_mutex_lock(&feeder->joining);
    pthread_mutex_lock(&feeder->lock);
    if (cancels || feeder->state == RUNNING) PUBLISH(feeder->state, cancels ? CANCELLED : FINISHING);
    pthread_cond_signal(&feeder->changed);
    pthread_mutex_unlock(&feeder->lock);
    if (feeder->has_thread) pthread_join(feeder->thread, NULL);
    feeder->has_thread = false;
    bool complete = feeder->state == FINISHING && !FETCH(feeder->feed->overflowed);
    pthread_mutex_unlock(&feeder->joining);
    return complete;
}

API void feeder_free(Feeder *feeder) {
    feeder_stop(feeder, true);
    free(feeder);
}
