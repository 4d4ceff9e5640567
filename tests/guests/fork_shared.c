// A parent's threads and its forked children count together, in memory and in a file that they
// share. memory: 16M
#include "children.h"

#define ROUNDS 60
#define CHILDREN 2

static struct shared {
    pthread_mutex_t lock;
    sem_t started, go;
    long locked;
    // In one word, so that a store which took in its neighbours would lose counts.
    _Atomic short atomic;
    volatile short own[CHILDREN + 1];
    char copied[2 * PAGE];
} * shared;

static void count(long index) {
    REPEAT(ROUNDS) {
        OK(pthread_mutex_lock(&shared->lock));
        shared->locked++;
        OK(pthread_mutex_unlock(&shared->lock));
        shared->atomic++;
        if (index <= CHILDREN) shared->own[index]++;
    }
}

static void count_in_parent(long index) { count(CHILDREN + index); }

static void set_up(int fd) {
    int flags = MAP_SHARED | (fd < 0 ? MAP_ANONYMOUS : 0);
    shared = MUST(mmap(NULL, sizeof *shared, READ_WRITE, flags, fd, 0));
    pthread_mutexattr_t attributes;
    OK(pthread_mutexattr_init(&attributes));
    OK(pthread_mutexattr_setpshared(&attributes, PTHREAD_PROCESS_SHARED));
    OK(pthread_mutexattr_setrobust(&attributes, PTHREAD_MUTEX_ROBUST));
    OK(pthread_mutex_init(&shared->lock, &attributes));
    OK(sem_init(&shared->started, 1, 0) | sem_init(&shared->go, 1, 0));
}

static void no_count_is_lost(int fd) {
    pid_t children[CHILDREN];
    set_up(fd);
    for (int index = 0; index < CHILDREN; index++) {
        if ((children[index] = MUST(fork())) != 0) continue;
        if (fd >= 0) shared = MUST(mmap(NULL, sizeof *shared, READ_WRITE, MAP_SHARED, fd, 0));
        OK(sem_wait(&shared->go));
        count(index);
        memset(shared->copied + index * PAGE, 'a' + index, PAGE);
        _exit(0);
    }
    REPEAT(CHILDREN) OK(sem_post(&shared->go));
    in_parallel(count_in_parent);
    for (int index = 0; index < CHILDREN; index++) {
        OK(status_of(children[index]));
        CHECK(all_bytes_are(shared->copied + index * PAGE, PAGE, 'a' + index));
        CHECK_EQ(shared->own[index], ROUNDS);
    }
    CHECK_EQ(shared->locked, (THREADS + CHILDREN) * ROUNDS);
    CHECK_EQ(shared->atomic, (THREADS + CHILDREN) * ROUNDS);
    OK(munmap(shared, sizeof *shared));
}

static void a_killed_child_gives_up_its_lock(void) {
    set_up(-1);
    pid_t child = MUST(fork());
    if (child == 0) {
        OK(pthread_mutex_lock(&shared->lock) | sem_post(&shared->started));
        pause();
    }
    OK(sem_wait(&shared->started) | kill(child, SIGKILL));
    CHECK_EQ(pthread_mutex_lock(&shared->lock), EOWNERDEAD);
    CHECK_EQ(status_of(child), 128 + SIGKILL);
}

static void a_child_keeps_what_its_parent_unmaps(void) {
    int ends[2], fd = create_file("left");
    OK(pipe(ends) | ftruncate(fd, 1));
    char *byte = MUST(mmap(NULL, 1, READ_WRITE, MAP_SHARED, fd, 0));
    pid_t child = MUST(fork());
    if (child == 0) _exit(read(ends[0], byte, 1) != 1);
    OK(munmap(byte, 1));
    memset(map_pages(1, READ_WRITE), 'p', PAGE);
    write_text(ends[1], "c");
    OK(status_of(child));
    CHECK(file_holds(fd, "c"));
}

int main(void) {
    int fd = create_file("counts");
    OK(ftruncate(fd, sizeof *shared));
    RUN(no_count_is_lost(-1));
    RUN(no_count_is_lost(fd));
    RUN(a_child_keeps_what_its_parent_unmaps());
    RUN(a_killed_child_gives_up_its_lock());
}
