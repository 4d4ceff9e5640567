#include "corrected.h"

#include <errno.h>
#include <inttypes.h>
#include <pthread.h>
#include <stdio.h>
#include <string.h>

enum { MAX_HEADER = 32 };

static FILE *file;
static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;

void corrected_open(const char *path) {
    if (!(file = fopen(path, "w"))) die("%s: %s", path, strerror(errno));
}

void corrected_close(void) {
    if (file && fclose(file)) die("cannot write the corrected reads: %s", strerror(errno));
}

void corrected_add(struct corrected_batch *batch, uint64_t number, struct read read) {
    if (!file) return;
    size_t needed = batch->length + MAX_HEADER + read.length + 1;
    batch->text = heap_reserve(batch->text, &batch->capacity, needed, 1);
    char *end = batch->text + batch->length;
    end += sprintf(end, ">%" PRIu64 "\n", number);
    for (unsigned i = 0; i < read.length; i++) *end++ = "ACGT"[call_base(read.calls[i])];
    *end++ = '\n';
    batch->length = end - batch->text;
}

void corrected_write(struct corrected_batch *batch) {
    if (!batch->length) return;
    pthread_mutex_lock(&lock);
    if (fwrite(batch->text, 1, batch->length, file) != batch->length)
        die("cannot write the corrected reads: %s", strerror(errno));
    pthread_mutex_unlock(&lock);
    batch->length = 0;
}

void corrected_free(struct corrected_batch *batch) {
    if (batch->text) heap_free(batch->text);
}
