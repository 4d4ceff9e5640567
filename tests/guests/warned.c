// Does one thing that works differently here, which must be named, or its harmless neighbour.
// compare: no
#include "children.h"
#include <spawn.h>
#include <sys/resource.h>
#include <sys/sem.h>
#include <sys/signalfd.h>

static char *map_shared(int fd, int protection) {
    return MUST(mmap(NULL, PAGE, protection, MAP_SHARED | (fd < 0 ? MAP_ANONYMOUS : 0), fd, 0));
}

static int page_long_file(void) {
    int fd = create_file("shared");
    OK(ftruncate(fd, PAGE));
    return fd;
}

// A small one is shared as on Linux.
static void map_large_file(void) {
    int fd = create_file("shared");
    OK(ftruncate(fd, MIB));
    MUST(mmap(NULL, MIB, READ_WRITE, MAP_SHARED, fd, 0));
}

static pid_t start_sleeper(void) {
    pid_t child;
    OK(posix_spawn(&child, "/bin/sh", NULL, NULL, SHELL("exec sleep 600"), environ));
    return child;
}

static void map_then_child(void) {
    map_large_file();
    OK(system("printf x 1<>shared"));
}

static void child_then_map(void) {
    pid_t child = start_sleeper();
    map_large_file();
    OK(kill(child, SIGKILL));
    CHECK_EQ(status_of(child), 128 + SIGKILL);
}

static void harmless_mappings(void) {
    OK(system("true"));
    OK(munmap(map_shared(page_long_file(), READ_WRITE), PAGE));
    map_shared(MUST(open("shared", O_RDONLY)), PROT_READ);

    char *anonymous = map_shared(-1, READ_WRITE);
    pid_t child = MUST(fork());
    if (child == 0) {
        *anonymous = 7;
        MUST(execv("/bin/sh", SHELL("true")));
    }
    OK(status_of(child));
    CHECK_EQ(*anonymous, 7);
}

static void lower(int resource, rlim_t to) { OK(setrlimit(resource, &(struct rlimit){to, to})); }
static void lower_memory(void) { lower(RLIMIT_AS, 1024 * MIB); }
static void lower_processes(void) { lower(RLIMIT_NPROC, 1); }
static void lower_file_size(void) { lower(RLIMIT_FSIZE, MIB); }

static void harmless_limits(void) {
    struct rlimit same;
    OK(getrlimit(RLIMIT_AS, &same));
    OK(setrlimit(RLIMIT_AS, &same));
    lower(RLIMIT_CORE, 0);

    pid_t child = MUST(fork());
    if (child == 0) {
        lower_memory();
        MUST(execv("/bin/sh", SHELL("test $(ulimit -v) = 1048576")));
    }
    OK(status_of(child));
}

static void lower_in_child(void) {
    pid_t child = MUST(fork());
    if (child == 0) lower_processes(), sched_yield(), _exit(0);
    OK(status_of(child));
}

static void leave_child(void) { start_sleeper(); }
static void kill_group(void) { OK(kill(0, SIGCONT)); }
static void event_descriptors(void) { CHECK_FAILS(signalfd(-1, &(sigset_t){0}, 0), ENOSYS); }
static void keyed_semaphores(void) {
    MUST(semctl(MUST(semget(0x7e << 24 | getpid(), 1, IPC_CREAT | 0600)), 0, IPC_RMID));
}

static void leave_forked_child(void) {
    if (MUST(fork()) == 0) pause();
}

#define CASE(name)                                                                                 \
    if (!strcmp(argv[1], #name)) return name(), 0

int main(int argc, char **argv) {
    CHECK_EQ(argc, 2);
    CASE(map_then_child);
    CASE(child_then_map);
    CASE(harmless_mappings);
    CASE(lower_memory);
    CASE(lower_file_size);
    CASE(harmless_limits);
    CASE(lower_processes);
    CASE(lower_in_child);
    CASE(leave_child);
    CASE(kill_group);
    CASE(event_descriptors);
    CASE(keyed_semaphores);
    CASE(leave_forked_child);
    FAIL("unknown case %s", argv[1]);
}
