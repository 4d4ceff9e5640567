// Gathers all kinds of state, to be adopted with. It checks them for each line of its input.
// An argument makes it hold something more: see `hold`.
#include "../../../../../tests/guests/guest.h"
#include <netinet/in.h>
#include <sys/epoll.h>
#include <sys/file.h>
#include <sys/socket.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <xmmintrin.h>

static pthread_mutex_t owned = PTHREAD_ERRORCHECK_MUTEX_INITIALIZER_NP, robust,
                       turn = PTHREAD_MUTEX_INITIALIZER;
static pthread_cond_t changed = PTHREAD_COND_INITIALIZER;
static atomic_long rounds, answers, alarms, readings, prepared;
static atomic_bool is_over;
static char *hidden, *over_file, *of_deleted, *shared, *large, *small, signal_stack[1 << 16];
static int own_pipe[2], parked_pipe[2], input, duplicate, log_file, connection = -1;
static pid_t process;
static long cpu_time;
static __thread long own_value;

HANDLER(count_alarm) { alarms++; }

HANDLER(look_at_stack) {
    char here;
    CHECK(&here > signal_stack && &here < signal_stack + sizeof signal_stack);
    answers++;
}

static void own_a_mutex(void) {
    pid_t id = gettid();
    own_value = id;
    OK(pthread_mutex_lock(&owned));
    OK(pthread_mutex_lock(&robust));
    _MM_SET_ROUNDING_MODE(_MM_ROUND_UP);
    OK(pthread_mutex_lock(&turn));
    prepared++;
    for (long seen = 0; !is_over; seen++) {
        struct timespec far = deadline_in(CLOCK_REALTIME, 1000000 * MS);
        while (rounds == seen && !is_over) OK(pthread_cond_timedwait(&changed, &turn, &far));
        CHECK(gettid() == id && own_value == id && _MM_GET_ROUNDING_MODE() == _MM_ROUND_UP);
        OK(pthread_mutex_unlock(&owned));
        OK(pthread_mutex_lock(&owned));
        answers++;
    }
    OK(pthread_mutex_unlock(&turn));
}

static void wait_for_pipe(void) {
    OK(sigaltstack(&(stack_t){.ss_sp = signal_stack, .ss_size = sizeof signal_stack}, NULL));
    prepared++;
    char byte;
    while (MUST(read(own_pipe[0], &byte, 1))) OK(raise(SIGUSR2));
}

static void wait_for_signal(void) {
    sigset_t wanted = set_of(SIGRTMIN);
    prepared++;
    for (; !is_over; answers++) CHECK_EQ(sigwaitinfo(&wanted, NULL), SIGRTMIN);
}

static void read_the_clock(void) {
    for (long last = 0; !is_over; readings++) {
        long time = now(CLOCK_MONOTONIC);
        CHECK(time >= last);
        last = time;
    }
}

static char *map_file(const char *name, int flags) {
    int file = create_file(name);
    write_text(file, "stored");
    char *bytes = mmap(NULL, PAGE, READ_WRITE, flags, file, 0);
    CHECK(bytes != MAP_FAILED);
    OK(close(file));
    return bytes;
}

static void gather_memory(void) {
    hidden = memset(map_pages(1, READ_WRITE), 'h', PAGE);
    OK(mprotect(hidden, PAGE, PROT_NONE));
    over_file = memset(map_file("private", MAP_PRIVATE), 0, PAGE);
    of_deleted = map_file("deleted", MAP_PRIVATE);
    OK(unlink("deleted"));
    shared = map_file("shared", MAP_SHARED);
    shared[0] = 0;
    large = memset(malloc(4 * MIB), 'l', 4 * MIB);
    small = memset(malloc(100), 's', 100);
}

static void gather_files(void) {
    umask(027);
    OK(mkdir("inside", 0700));
    OK(chdir("inside"));
    input = create_file("input");
    write_text(input, "0123456789");
    OK(lseek(input, 0, SEEK_SET));
    duplicate = MUST(fcntl(input, F_DUPFD_CLOEXEC, 20));
    log_file = MUST(open("log", O_WRONLY | O_CREAT | O_APPEND, 0666));
    write_text(log_file, "native ");
    OK(flock(log_file, LOCK_EX));
    OK(pipe(own_pipe));
    OK(pipe(parked_pipe));
    write_text(parked_pipe[1], "abcdefghij");
}

static void hold(const char *what) {
    if (strcmp(what, "epoll") == 0) {
        MUST(epoll_create1(0));
    } else if (strcmp(what, "shared") == 0) {
        CHECK(mmap(NULL, PAGE, READ_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0) != MAP_FAILED);
    } else if (strcmp(what, "lock") == 0) {
        OK(lockf(input, F_LOCK, 0));
    } else if (strcmp(what, "proc") == 0) {
        MUST(open("/proc/self/stat", O_RDONLY));
    } else {
        struct sockaddr_in server = {AF_INET, htons(atoi(what)), {htonl(INADDR_LOOPBACK)}, {0}};
        connection = MUST(socket(AF_INET, SOCK_STREAM, 0));
        OK(connect(connection, (void *)&server, sizeof server));
    }
}

static __attribute__((noinline)) long go_deep(long pages) {
    volatile char page[PAGE];
    page[0] = 1;
    return pages ? go_deep(pages - 1) + page[0] : 0;
}

static void check_memory(long round) {
    OK(mprotect(hidden, PAGE, PROT_READ));
    CHECK(all_bytes_are(hidden, PAGE, 'h') && all_bytes_are(over_file, PAGE, 0));
    CHECK(strcmp(of_deleted, "stored") == 0);
    CHECK_EQ(shared[0]++, round);
    large = realloc(large, (5 + round) * MIB);
    CHECK(all_bytes_are(large, 4 * MIB, 'l') && all_bytes_are(small, 100, 's'));
    char *more = sbrk(MIB);
    CHECK(more != (void *)-1 && all_bytes_are(more, MIB, 0));
    CHECK_EQ(go_deep(400 * (round + 1)), 400 * (round + 1));
}

static void check_files(long round) {
    char bytes[2];
    CHECK(read(input, bytes, 1) == 1 && read(duplicate, bytes + 1, 1) == 1);
    CHECK(bytes[0] == '0' + 2 * round && bytes[1] == bytes[0] + 1);
    CHECK(fcntl(input, F_GETFD) == 0 && fcntl(duplicate, F_GETFD) == FD_CLOEXEC);
    CHECK(read(parked_pipe[0], bytes, 1) == 1 && bytes[0] == 'a' + round);
    int other = MUST(open("log", O_RDONLY));
    CHECK_FAILS(flock(other, LOCK_EX | LOCK_NB), EWOULDBLOCK);
    OK(close(other));
    CHECK_EQ(umask(027), 027);
    CHECK(dprintf(log_file, "%ld ", round) > 0);
    if (connection >= 0) write_text(connection, "x");
}

static void check_process(void) {
    CHECK(getpid() == process && sched_getcpu() >= 0 && is_blocked(SIGRTMIN));
    CHECK(labs(time(NULL) - syscall(SYS_time, NULL)) <= 1);
    CHECK(now(CLOCK_PROCESS_CPUTIME_ID) >= cpu_time);
    cpu_time = now(CLOCK_PROCESS_CPUTIME_ID);
    long earlier_alarms = alarms, earlier_readings = readings;
    change_mask(SIG_UNBLOCK, SIGALRM);
    WAIT_UNTIL(alarms > earlier_alarms && readings > earlier_readings);
    change_mask(SIG_BLOCK, SIGALRM);
}

static void take_queued_signal(long round) {
    sigset_t wanted = set_of(SIGRTMIN + 1);
    siginfo_t info;
    MUST(sigtimedwait(&wanted, &info, &(struct timespec){0}));
    CHECK_EQ(info.si_value.sival_int, round);
}

static void take_alarms(void) {
    change_mask(SIG_UNBLOCK, SIGALRM);
    while (!is_over) usleep(5000);
}

static void rouse(pthread_t signalled) {
    OK(pthread_mutex_lock(&turn));
    rounds++;
    OK(pthread_cond_broadcast(&changed));
    OK(pthread_mutex_unlock(&turn));
    OK(pthread_kill(signalled, SIGRTMIN));
    write_text(own_pipe[1], "x");
}

static void run_beside_a_child(void) {
    int ends[2], status;
    OK(pipe(ends));
    pid_t child = MUST(fork());
    if (child == 0) _exit(read(ends[0], large, 1) == 1 && all_bytes_are(small, 100, 's') ? 5 : 6);
    small[0] = 0;
    write_text(ends[1], "x");
    CHECK(waitpid(child, &status, 0) == child && status == 5 << 8);
}

int main(int count, char **arguments) {
    gather_memory();
    gather_files();
    for (int i = 1; i < count; i++) hold(arguments[i]);
    pthread_mutexattr_t kind;
    OK(pthread_mutexattr_init(&kind) || pthread_mutexattr_setrobust(&kind, PTHREAD_MUTEX_ROBUST));
    OK(pthread_mutex_init(&robust, &kind));
    handle(SIGALRM, count_alarm, SA_RESTART);
    handle(SIGUSR2, look_at_stack, SA_ONSTACK);
    change_mask(SIG_BLOCK, SIGRTMIN);
    change_mask(SIG_BLOCK, SIGALRM);
    pthread_t threads[] = {start(wait_for_signal), start(own_a_mutex), start(wait_for_pipe),
                           start(read_the_clock), start(take_alarms)};
    OK(setitimer(ITIMER_REAL, &(struct itimerval){{0, 20000}, {0, 20000}}, NULL));
    WAIT_UNTIL(prepared == 3);
    change_mask(SIG_BLOCK, SIGRTMIN + 1);
    for (int i = 0; i < 9; i++)
        OK(pthread_sigqueue(pthread_self(), SIGRTMIN + 1, (union sigval){i}));
    process = getpid();
    cpu_time = now(CLOCK_PROCESS_CPUTIME_ID);
    fputs("ready\n", stderr);

    for (char line[16]; fgets(line, sizeof line, stdin); fputs("checked\n", stderr)) {
        check_memory(rounds);
        check_files(rounds);
        take_queued_signal(rounds);
        join(start(check_process));
        printf("round %ld\n", (long)rounds);
        rouse(threads[0]);
        WAIT_UNTIL(answers == 3 * rounds);
    }
    is_over = true;
    rouse(threads[0]);
    OK(close(own_pipe[1]));
    for (int i = 0; i < 5; i++) join(threads[i]);
    CHECK_EQ(pthread_mutex_lock(&robust), EOWNERDEAD);
    CHECK_EQ(system("exit 3"), 3 << 8);
    run_beside_a_child();
    return 7;
}
