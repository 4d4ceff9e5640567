// State of every kind is set up once, and then checked over and over. If $CUES names a directory,
// it makes `ready` there, and goes on until `done` appears: meanwhile the job is restored.
// library: libraries/plugin.c
#include "guest.h"
#include <dlfcn.h>
#include <linux/futex.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/file.h>
#include <sys/socket.h>
#include <sys/time.h>

#define LONG_TIME 100000

static __thread long own;
static atomic_long rounds, ticks, asleep;
static atomic_int gate;
static char *guarded, *private_copy, *shared_view, *heap;
static int pipe_ends[2], sockets[2], counter, watcher, journal, orphan, mapped;
static timer_t timer;
static void *library;

HANDLER(tick) { ticks++; }

// These threads are asleep for the whole run: one on a futex, and the rest on its mutex.
static void sleep_through(long index) {
    static pthread_mutex_t turn = PTHREAD_MUTEX_INITIALIZER;
    stack_t stack = {.ss_sp = map_pages(16, READ_WRITE), .ss_size = 16 * PAGE}, found;
    sigset_t pending;
    own = index + 1;
    OK(sigaltstack(&stack, NULL));
    OK(pthread_kill(pthread_self(), SIGUSR1));
    asleep++;
    OK(pthread_mutex_lock(&turn));
    while (!gate) syscall(SYS_futex, &gate, FUTEX_WAIT_PRIVATE, 0, NULL);
    OK(pthread_mutex_unlock(&turn));
    OK(sigaltstack(NULL, &found));
    OK(sigpending(&pending));
    CHECK(own == index + 1 && found.ss_sp == stack.ss_sp && sigismember(&pending, SIGUSR1));
}

static void set_up(const char *plugin) {
    library = dlopen(plugin, RTLD_NOW);
    CHECK(library);
    memset(heap = MUST(sbrk(4 * PAGE)), 'h', 4 * PAGE);
    memset(guarded = map_pages(2, READ_WRITE), 'g', 2 * PAGE);
    OK(mprotect(guarded, 2 * PAGE, PROT_NONE));

    OK(mkdir("inner", 0700));
    OK(chdir("inner"));
    journal = MUST(open("journal", O_RDWR | O_CREAT | O_APPEND, 0600));
    OK(flock(journal, LOCK_EX));
    write_text(orphan = create_file("orphan"), "deleted");
    OK(unlink("orphan"));
    OK(ftruncate(mapped = create_file("mapped"), PAGE));
    shared_view = MUST(mmap(NULL, PAGE, READ_WRITE, MAP_SHARED, mapped, 0));
    private_copy = MUST(mmap(NULL, PAGE, READ_WRITE, MAP_PRIVATE, orphan, 0));
    private_copy[0] = 'D';

    OK(pipe(pipe_ends));
    OK(socketpair(AF_UNIX, SOCK_STREAM, 0, sockets));
    CHECK_EQ(write(pipe_ends[1], &(long){0}, 8), 8);
    CHECK_EQ(write(sockets[1], &(long){0}, 8), 8);
    counter = MUST(eventfd(1, 0));
    watcher = MUST(epoll_create1(0));
    OK(epoll_ctl(watcher, EPOLL_CTL_ADD, pipe_ends[0], &(struct epoll_event){EPOLLIN, {.u64 = 7}}));

    handle(SIGALRM, tick, SA_RESTART);
    OK(setitimer(ITIMER_REAL, &(struct itimerval){{0, 5000}, {0, 5000}}, NULL));
    OK(timer_create(CLOCK_MONOTONIC, &(struct sigevent){.sigev_notify = SIGEV_NONE}, &timer));
    OK(timer_settime(timer, 0, &(struct itimerspec){.it_value = {LONG_TIME, 0}}, NULL));
    change_mask(SIG_BLOCK, SIGUSR1);
    change_mask(SIG_BLOCK, SIGRTMIN);
    OK(sigqueue(getpid(), SIGRTMIN, (union sigval){.sival_int = 0}));
}

// It holds the number of this round, and is left holding the next.
static void pass_on(int from, int to, long held) {
    long found, next = held + 1;
    CHECK_EQ(read(from, &found, 8), 8);
    CHECK_EQ(found, held);
    CHECK_EQ(write(to, &next, 8), 8);
}

static void check_descriptors(long round) {
    struct epoll_event event;
    CHECK_EQ(RETRYING(epoll_wait(watcher, &event, 1, 0)), 1);
    CHECK_EQ(event.data.u64, 7);
    pass_on(pipe_ends[0], pipe_ends[1], round);
    pass_on(sockets[0], sockets[1], round);
    pass_on(counter, counter, round + 1);
    write_text(journal, "x");
    CHECK_EQ(lseek(journal, 0, SEEK_END), round + 1);
    int rival = MUST(open("journal", O_RDONLY));
    CHECK_FAILS(flock(rival, LOCK_EX | LOCK_NB), EWOULDBLOCK);
    OK(close(rival));
    CHECK(file_holds(orphan, "deleted"));
}

static void check_memory(long round) {
    long stored;
    CHECK(all_bytes_are(heap, 4 * PAGE, 'h') && (char *)sbrk(0) >= heap + 4 * PAGE);
    CHECK_FAILS(write(journal, guarded, 1), EFAULT);
    CHECK(!strcmp(private_copy, "Deleted"));
    CHECK_EQ(pread(mapped, &stored, 8, 0), 8);
    CHECK(stored == round && (*(long *)shared_view)++ == round);
    CHECK(!dlsym(library, "no_such_name") && dlerror());
}

static void check_signals_and_time(long round) {
    static long cpu, wall;
    struct itimerspec setting;
    siginfo_t info;
    sigset_t queued = set_of(SIGRTMIN);
    CHECK_EQ(RETRYING(sigwaitinfo(&queued, &info)), SIGRTMIN);
    CHECK_EQ(info.si_value.sival_int, round);
    OK(sigqueue(getpid(), SIGRTMIN, (union sigval){.sival_int = round + 1}));
    OK(timer_gettime(timer, &setting));
    CHECK(setting.it_value.tv_sec > 0 && setting.it_value.tv_sec < LONG_TIME);
    long before = ticks;
    WAIT_UNTIL(ticks > before);
    CHECK(now(CLOCK_MONOTONIC) >= wall);
    CHECK(now(CLOCK_PROCESS_CPUTIME_ID) >= cpu);
    cpu = now(CLOCK_PROCESS_CPUTIME_ID), wall = now(CLOCK_MONOTONIC);
}

static void check_all(void) {
    long round = rounds++;
    check_descriptors(round);
    check_memory(round);
    check_signals_and_time(round);
}

static void go_on_until_done(const char *cues) {
    int directory = MUST(open(cues, O_PATH));
    OK(symlinkat(".", directory, "ready"));
    while (faccessat(directory, "done", F_OK, 0) != 0) join(start(check_all));
}

int main(int count, char **arguments) {
    struct team sleepers;
    set_up(arguments[count - 1]);
    start_team(&sleepers, sleep_through);
    WAIT_UNTIL(asleep == THREADS);
    if (getenv("CUES")) go_on_until_done(getenv("CUES"));
    RUN(everywhere(check_all));

    gate = 1;
    MUST(syscall(SYS_futex, &gate, FUTEX_WAKE_PRIVATE, INT_MAX));
    RUN(join_team(&sleepers));
    OK(mprotect(guarded, 2 * PAGE, PROT_READ));
    CHECK(all_bytes_are(guarded, 2 * PAGE, 'g'));
    OK(dlclose(library));
}
