/* Numpy's arrays as arguments. Asking one for its address in Python takes longer than a short call's work.
 *
 * These names are in Python's stable ABI, so the library still needs no header and serves every Python.
 */
#include <stdbool.h>
#include <stdint.h>
#include <string.h>
#include <sys/types.h>

#define API __attribute__((visibility("default")))

typedef struct Object Object;
typedef struct {
    char *start;
    Object *owner;
    ssize_t length, item_bytes;
    int is_read_only, axes;
    char *format;
    ssize_t *shape, *strides, *suboffsets;
    void *internal;
} Buffer;
enum { WITH_STRIDES = 0x18 };

int PyObject_GetBuffer(Object *, Buffer *, int flags);
void PyBuffer_Release(Buffer *);
void *PyEval_SaveThread(void);
void PyEval_RestoreThread(void *);

/* A vector has one column. The caller keeps its array alive. */
typedef struct {
    char *start;
    int64_t rows, columns, item_bytes, row_stride, column_stride;
} Matrix;

/* If it fails, the matrix is empty, `*failed` is set, and ctypes raises the error. */
static inline Matrix matrix(Object *array, bool *failed) {
    Buffer buffer;
    if (*failed || (*failed = PyObject_GetBuffer(array, &buffer, WITH_STRIDES))) return (Matrix){0};
    bool is_flat = buffer.axes == 1;
    Matrix found = {buffer.start, buffer.shape[0], is_flat ? 1 : buffer.shape[1], buffer.item_bytes,
                    buffer.strides[0], is_flat ? buffer.item_bytes : buffer.strides[1]};
    PyBuffer_Release(&buffer);
    return found;
}

static inline char *cell(const Matrix *of, int64_t row, int64_t column) {
    return of->start + row * of->row_stride + column * of->column_stride;
}

static inline int64_t row_bytes(const Matrix *of) { return of->columns * of->item_bytes; }

/* Any integer, at any alignment. An unsigned one that no int64_t holds becomes the largest. */
static inline int64_t load(const char *at, int64_t bytes, bool is_signed) {
#define LOAD(Type) { Type value; memcpy(&value, at, sizeof value); return value; }
    if (bytes == 1) { if (is_signed) LOAD(int8_t) else LOAD(uint8_t) }
    if (bytes == 2) { if (is_signed) LOAD(int16_t) else LOAD(uint16_t) }
    if (bytes == 4) { if (is_signed) LOAD(int32_t) else LOAD(uint32_t) }
    int64_t value;
    memcpy(&value, at, sizeof value);
    return value < 0 && !is_signed ? INT64_MAX : value;
}

static inline void store(char *at, int64_t bytes, int64_t value) {
#define STORE(Type) memcpy(at, &(Type){(Type)value}, sizeof(Type))
    if (bytes == 1) STORE(int8_t);
    else if (bytes == 2) STORE(int16_t);
    else if (bytes == 4) STORE(int32_t);
    else STORE(int64_t);
}
