// The calls that old C libraries make, or whose failure no C library reports.
// linkages: pie static
#include "guest.h"
#include <dirent.h>
#include <linux/futex.h>
#include <sys/fsuid.h>
#include <sys/personality.h>

struct old_entry {
    unsigned long inode, next;
    unsigned short length;
    char name[];
};

// The names have every length that changes the padding, and the room holds only a few at a time.
static void lists_with_getdents(void) {
    int fd = MUST(open("listed", O_RDONLY | O_DIRECTORY)), lengths = 0, directories = 0;
    _Alignas(8) char room[100];
    CHECK_FAILS(syscall(SYS_getdents, fd, room, 8), EINVAL);
    for (long got; (got = MUST(syscall(SYS_getdents, fd, room, sizeof room)));)
        for (long at = 0; at < got;) {
            struct old_entry *entry = (void *)(room + at);
            struct stat status;
            OK(fstatat(fd, entry->name, &status, 0));
            at += entry->length;
            CHECK(room[at - 1] == DT_UNKNOWN || room[at - 1] == IFTODT(status.st_mode));
            if (S_ISDIR(status.st_mode)) directories++;
            else lengths ^= 1 << strlen(entry->name);
        }
    CHECK_EQ(directories, 2);
    CHECK_EQ(lengths, 0x1fffe);
    OK(close(fd));
}

static void syncs(void) {
    int fd = create_file("synced");
    write_text(fd, "written");
    OK(syscall(SYS_sync));
    OK(syncfs(fd));
    CHECK(file_holds(fd, "written"));
    OK(close(fd) | unlink("synced"));
    CHECK_FAILS(syncfs(-1), EBADF);
}

static void asks_for_settings(void) {
    CHECK_EQ(setfsuid(-1), geteuid());
    CHECK_EQ(setfsgid(getegid()), getegid());
    CHECK_EQ(personality(0xffffffff) & ~ADDR_NO_RANDOMIZE, PER_LINUX);
}

static atomic_int condition, mutex;
static int woken;

static long futex(atomic_int *word, int operation, int value, long fourth, int last) {
    return syscall(SYS_futex, word, operation | FUTEX_PRIVATE_FLAG, value, fourth, &mutex, last);
}

// As `pthread_cond_wait` did with a mutex that inherits priority.
static void waits_for_condition(long index) {
    bool has_mutex = false;
    while (!condition && !has_mutex) {
        has_mutex = futex(&condition, FUTEX_WAIT_REQUEUE_PI, 0, 0, 0) == 0;
        CHECK(has_mutex || errno == EAGAIN);
    }
    if (!has_mutex) OK(futex(&mutex, FUTEX_LOCK_PI, 0, 0, 0));
    CHECK_EQ(mutex & FUTEX_TID_MASK, syscall(SYS_gettid));
    int before = woken;
    sched_yield();
    woken = before + 1;
    OK(futex(&mutex, FUTEX_UNLOCK_PI, 0, 0, 0));
}

static void requeues_to_an_inheriting_mutex(void) {
    struct timespec deadline = deadline_in(CLOCK_MONOTONIC, 3 * MS);
    CHECK_FAILS(futex(&condition, FUTEX_WAIT_REQUEUE_PI, 0, (long)&deadline, 0), ETIMEDOUT);
    CHECK(has_passed(CLOCK_MONOTONIC, deadline));
    CHECK_FAILS(futex(&condition, FUTEX_CMP_REQUEUE_PI, 1, 0, 7), EAGAIN);
    CHECK_FAILS(futex(&condition, FUTEX_CMP_REQUEUE_PI, 2, 0, 0), EINVAL);

    struct team team;
    start_team(&team, waits_for_condition);
    sleep_ns(20 * MS);
    condition = 1;
    MUST(futex(&condition, FUTEX_CMP_REQUEUE_PI, 1, INT_MAX, 1));
    join_team(&team);
    CHECK_EQ(woken, THREADS);
}

int main(void) {
    OK(mkdir("listed", 0777));
    char name[32] = "listed/";
    REPEAT(16) OK(close(create_file(strcat(name, "x"))));
    RUN(everywhere(lists_with_getdents));
    RUN(syncs());
    RUN(everywhere(asks_for_settings));
    RUN(requeues_to_an_inheriting_mutex());
}
