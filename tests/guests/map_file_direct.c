// A small shared file is one memory for the program and for the programs that it starts.
// children: yes
// cases: instructions contention after_heat large locked
#include "children.h"
#include <immintrin.h>
#include <spawn.h>
#include <sys/file.h>

#define TURNS 100

struct shared {
    pthread_mutex_t mutex;
    sem_t ready, go;
    long guarded;
    atomic_long added;
    atomic_short swapped;
};

static struct shared *shared;

static void *map(int fd, long length) {
    return MUST(mmap(NULL, length, READ_WRITE, MAP_SHARED, fd, 0));
}

static int make_file(long length) {
    int fd = create_file("shared");
    OK(ftruncate(fd, length));
    return fd;
}

static pid_t start_self(char *role) {
    char path[PATH_MAX] = {0};
    MUST(readlink("/proc/self/exe", path, sizeof path - 1));
    pid_t child;
    OK(posix_spawn(&child, path, NULL, NULL, (char *[]){path, role, NULL}, environ));
    return child;
}

// The last page is an ordinary one, so that some operands lie in both kinds.
static __attribute__((noinline)) long exercise(char *at) {
    char *edge = at + 2 * PAGE;
    long sum = 0, *words = (long *)at;
    for (long length = 1; length < 3 * PAGE; length = length * 3 + 1) {
        memset(edge - length / 2, 'a' + length % 26, length % PAGE);
        memmove(at + 3, at + PAGE + 5, length / 2);
        sum = sum * 31 + strnlen(edge - 40, 90) + (memcmp(at + 1, edge - 9, 70) > 0);
    }
    sum += sprintf(at + PAGE - 3, "%ld", sum);
    *(volatile double *)(at + 64) = 1.5, *(volatile double *)(at + 64) *= 3;
    *(volatile long double *)(at + 96) = 2.25L;
    _mm_stream_si128((__m128i *)(at + 128), _mm_loadu_si128((__m128i *)(edge - 7)));
    sum += __atomic_fetch_or(words + 20, 0x50, __ATOMIC_SEQ_CST);
    sum += __atomic_exchange_n(at + 171, 9, __ATOMIC_SEQ_CST);
    asm volatile("addl $77, %0; btsq %2, %1"
                 : "+m"(*(int *)(edge - 2)), "+m"(words[30])
                 : "r"(41L));
    asm volatile("sub $128, %%rsp; pushq %1; popq %0; add $128, %%rsp; movb %%ah, (%%rbx)"
                 : "=a"(sum)
                 : "m"(words[20]), "b"(at + 300), "0"(sum)
                 : "memory");
    char *to = at + 1000, *from = edge - 600;
    long count = 900;
    asm volatile("rep movsb" : "+D"(to), "+S"(from), "+c"(count) : : "memory");
    to = at + 1900, from = at + 1895, count = 20;
    asm volatile("std; rep movsw; cld; lodsw; stosb"
                 : "+D"(to), "+S"(from), "+c"(count), "+a"(sum)
                 :
                 : "memory");
    char is_above;
    to = at + 1000, from = edge - 600, count = 50, at[1030]++;
    asm volatile("repe cmpsb; seta %3"
                 : "+D"(to), "+S"(from), "+c"(count), "=r"(is_above)
                 :
                 : "memory");
    sum += count * 2 + is_above, to = at + 3, count = 500;
    asm volatile("repne scasb" : "+D"(to), "+c"(count) : "a"(9) : "memory");
    return sum * 1000 + count;
}

static void instructions(void) {
    int fd = make_file(2 * PAGE);
    char *plain = map_pages(3, READ_WRITE), *mixed = map_pages(3, READ_WRITE), held[2 * PAGE];
    MUST(mmap(mixed, 2 * PAGE, READ_WRITE, MAP_SHARED | MAP_FIXED, fd, 0));
    // So that it stays direct.
    OK(fcntl(fd, F_SETLK, &(struct flock){.l_type = F_WRLCK, .l_len = 1}));
    CHECK_EQ(exercise(mixed), exercise(plain));
    CHECK_EQ(pread(fd, held, sizeof held, 0), sizeof held);
    OK(memcmp(held, plain, sizeof held));
    OK(memcmp(mixed, plain, 3 * PAGE));
}

static void take_turns(long index __attribute__((unused))) {
    REPEAT(TURNS) {
        OK(pthread_mutex_lock(&shared->mutex));
        shared->guarded++;
        OK(pthread_mutex_unlock(&shared->mutex));
        shared->added++;
        short seen = shared->swapped;
        while (!atomic_compare_exchange_weak(&shared->swapped, &seen, seen + 1)) continue;
    }
}

static void contend(void) {
    shared = map(MUST(open("shared", O_RDWR)), PAGE);
    OK(sem_post(&shared->ready));
    OK(sem_wait(&shared->go));
    REPEAT(TURNS / 10) take_turns(0), sleep_ns(10 * MS);
}

static void contention(bool is_heated) {
    shared = map(make_file(PAGE), PAGE);
    pthread_mutexattr_t kind;
    OK(pthread_mutexattr_init(&kind));
    OK(pthread_mutexattr_setpshared(&kind, PTHREAD_PROCESS_SHARED));
    OK(pthread_mutex_init(&shared->mutex, &kind));
    OK(sem_init(&shared->ready, 1, 0));
    OK(sem_init(&shared->go, 1, 0));
    // That makes it a copy, until the child starts.
    if (is_heated) in_parallel(take_turns);
    pid_t child = start_self("contend");
    OK(sem_wait(&shared->ready));
    OK(sem_post(&shared->go));
    in_parallel(take_turns);
    OK(status_of(child));
    long turns = TURNS * (THREADS * (1 + is_heated) + TURNS / 10);
    CHECK_EQ(shared->guarded, turns);
    CHECK_EQ(shared->added, turns);
    CHECK_EQ(shared->swapped, turns);
}

static void overwrite(void) { memset(map(MUST(open("shared", O_RDWR)), MIB), 'c', MIB); }

// That is a copy, which is read again once a child has been waited for.
static void large(void) {
    int fd = make_file(MIB);
    char *bytes = map(fd, MIB);
    REPEAT(2) {
        memset(bytes, 'p', MIB);
        OK(status_of(start_self("overwrite")));
        CHECK(all_bytes_are(bytes, MIB, 'c'));
    }
    memset(bytes, 'p', 4);
    OK(munmap(bytes, MIB));
    char start[6] = {0};
    MUST(pread(fd, start, 5, 0));
    OK(strcmp(start, "ppppc"));
}

static void count_under_lock(int fd, long *count) {
    OK(flock(fd, LOCK_EX));
    ++*count;
    OK(flock(fd, LOCK_UN));
}

static void count_beside(void) {
    int fd = MUST(open("shared", O_RDWR));
    long *count = map(fd, MIB);
    REPEAT(TURNS) count_under_lock(fd, count), sleep_ns(MS);
}

// And whenever its file is locked.
static void locked(void) {
    int fd = make_file(MIB);
    long *count = map(fd, MIB);
    pid_t child = start_self("count_beside");
    REPEAT(TURNS) count_under_lock(fd, count), sleep_ns(MS);
    OK(status_of(child));
    CHECK_EQ(*count, 2 * TURNS);
}

int main(int argc, char **argv) {
    CHECK_EQ(argc, 2);
    if (!strcmp(argv[1], "instructions")) instructions();
    if (!strcmp(argv[1], "contention")) contention(false);
    if (!strcmp(argv[1], "after_heat")) contention(true);
    if (!strcmp(argv[1], "large")) large();
    if (!strcmp(argv[1], "locked")) locked();
    if (!strcmp(argv[1], "count_beside")) count_beside();
    if (!strcmp(argv[1], "contend")) contend();
    if (!strcmp(argv[1], "overwrite")) overwrite();
}
