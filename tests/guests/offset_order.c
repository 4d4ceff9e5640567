// Threads read, write and seek through one description, by amounts from a byte to megabytes. Some
// order of those calls, which keeps each thread's own, must explain their results and the file.
// The case is the seed.
// cases: 1 2
// memory: 48M
#include "guest.h"
#include <sys/param.h>

#define ROUNDS 3
#define CALLS 48
#define LONGEST_STREAK 16
#define SMALL_BITS 17
#define LARGE (MIB / 2)
#define LARGEST (3 * MIB)

enum kind { READ, WRITE, SEEK, KINDS };

struct call {
    enum kind kind;
    long length;
    // How far it moved the offset. Only a read may fall short.
    long count;
    // What it read or wrote.
    char *bytes;
    // Where a seek ended.
    long end;
};

static struct call calls[THREADS][CALLS];
static int descriptors[2];
static pthread_barrier_t together;
static uint64_t seed;
// The file, before and after a round, with zeroes beyond its end. The calls pass its first size.
static char *before, *after;
static long first_size;

static uint64_t draw(void) {
    uint64_t mixed = seed += 0x9e3779b97f4a7c15;
    mixed = (mixed ^ mixed >> 30) * 0xbf58476d1ce4e5b9;
    return mixed ^ mixed >> 27;
}

static char *noise(long length) {
    uint64_t *words = malloc(length + 8);
    for (long i = 0; i <= length / 8; i++) words[i] = draw();
    return (char *)words;
}

// Streaks of one kind get the file lent. One call is large. Returns how far they move the offset.
static long plan(struct call *own) {
    long total = 0, streak = 0, bits = 0, large = draw() % CALLS;
    enum kind kind = READ;
    for (long i = 0; i < CALLS; i++) {
        if (streak-- == 0)
            kind = draw() % KINDS, streak = draw() % LONGEST_STREAK, bits = draw() % SMALL_BITS;
        long length = i == large ? LARGE + draw() % (LARGEST - LARGE) : 1 + draw() % (4L << bits);
        own[i] = (struct call){kind, length, length, kind == SEEK ? NULL : noise(length), 0};
        total += length;
    }
    return total;
}

static void make_calls(long index) {
    int fd = descriptors[index % 2];
    for (struct call *it = calls[index]; it < calls[index] + CALLS; it++) {
        // Or they would seldom overlap.
        if (it->length >= LARGE) pthread_barrier_wait(&together);
        if (it->kind == READ) it->count = MUST(read(fd, it->bytes, it->length));
        if (it->kind == WRITE) CHECK_EQ(write(fd, it->bytes, it->length), it->length);
        if (it->kind == SEEK) it->end = MUST(lseek(fd, it->length, SEEK_CUR));
    }
}

// The offset only grows in a round, so each byte is met by one call.
static bool fits(const struct call *call, long offset) {
    long left = offset < first_size ? first_size - offset : 0;
    if (call->kind == READ && call->count != MIN(call->length, left)) return false;
    bool is_unchanged = !memcmp(before + offset, after + offset, call->count);
    if (call->kind == SEEK) return is_unchanged && call->end == offset + call->length;
    return (is_unchanged || call->kind == WRITE) &&
           !memcmp(call->bytes, after + offset, call->count);
}

// `done` says how many of each thread's calls lead up to this offset.
static bool has_order(long *done, long offset) {
    bool is_complete = true;
    for (long i = 0; i < THREADS; i++) {
        const struct call *next = &calls[i][done[i]];
        is_complete &= done[i] == CALLS;
        if (done[i] == CALLS || !fits(next, offset)) continue;
        done[i]++;
        if (has_order(done, offset + next->count)) return true;
        done[i]--;
        // A read of nothing would fit no better later.
        if (next->count == 0) return false;
    }
    return is_complete;
}

static void some_order_explains_a_round(void) {
    int fd = descriptors[0];
    long total = 0, done[THREADS] = {0};
    for (long i = 0; i < THREADS; i++) total += plan(calls[i]);
    before = noise(total), after = calloc(total, 1), first_size = total / 2;
    memset(before + first_size, 0, total - first_size);
    OK(ftruncate(fd, 0));
    CHECK_EQ(pwrite(fd, before, first_size, 0), first_size);
    OK(lseek(fd, 0, SEEK_SET));
    in_parallel(make_calls);
    long moved = 0;
    for (long i = 0; i < THREADS * CALLS; i++) moved += calls[i / CALLS][i % CALLS].count;
    CHECK_EQ(lseek(fd, 0, SEEK_CUR), moved);
    MUST(pread(fd, after, total, 0));
    CHECK(has_order(done, 0));
    free(before), free(after);
    for (long i = 0; i < THREADS * CALLS; i++) free(calls[i / CALLS][i % CALLS].bytes);
}

int main(int count, char **arguments) {
    CHECK_EQ(count, 2);
    seed = atol(arguments[1]);
    descriptors[0] = create_file("data");
    descriptors[1] = MUST(dup(descriptors[0]));
    OK(pthread_barrier_init(&together, NULL, THREADS));
    REPEAT(ROUNDS) RUN(some_order_explains_a_round());
}
