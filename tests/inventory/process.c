// What is not behind a descriptor: mappings, signals, timers, threads, and the process's settings.
#include "inventory.h"
#include <poll.h>
#include <semaphore.h>
#include <signal.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/time.h>
#include <time.h>
#include <xmmintrin.h>

enum { LONG_TIME_S = 1000000, STACK = 64 << 10 };

// Each page has rights of its own, and a seed that says what it holds. Zero is for zeroes.
typedef struct {
    char *start;
    int pages, zero;
    uint64_t seeds[];
} Memory;

static void change_page(Memory *memory, int index) {
    char *page = memory->start + (long)index * PAGE;
    int flags = MAP_FIXED | MAP_ANONYMOUS | ONE_OF(MAP_PRIVATE, MAP_PRIVATE, MAP_SHARED);
    MUST(mmap(page, PAGE, PROT_READ | PROT_WRITE, flags, -1, 0));
    if ((memory->seeds[index] = coin() * below(1L << 62)))
        fill(page, PAGE - 8, memory->seeds[index]);
    if (flags & MAP_PRIVATE && !below(4))
        MUST(madvise(page, PAGE, MADV_DONTNEED)), memory->seeds[index] = 0;
    MUST(mprotect(page, PAGE,
                  ONE_OF(PROT_NONE, PROT_READ, PROT_READ | PROT_WRITE, PROT_READ | PROT_EXEC)));
}

static void *make_memory(const Place *place) {
    int pages = place->count + 1;
    Memory *memory = calloc(1, sizeof *memory + pages * sizeof *memory->seeds);
    *memory = (Memory){map((long)pages * PAGE), pages, MUST(open("/dev/zero", O_RDONLY))};
    for (int i = 0; i < pages; i++) change_page(memory, i);
    return memory;
}

// The last byte of a page is always zero: an empty name, and one that a read does not change.
static void observe_memory(void *item) {
    Memory *memory = item;
    for (long i = 0; i < memory->pages; i++) {
        char *page = memory->start + i * PAGE, *last = page + PAGE - 1;
        bool can_read = access(last, F_OK) && errno != EFAULT;
        note("page %ld: %d, %ld", i, can_read, read(memory->zero, last, 1));
        if (can_read) EXPECT(is_filled(page, PAGE - 8, memory->seeds[i]));
    }
}

static void change_memory(void *item) { change_page(item, below(((Memory *)item)->pages)); }

static void give_up_memory(void *item) {
    Memory *memory = item;
    MUST(mprotect(memory->start, (long)memory->pages * PAGE, PROT_READ));
    for (long i = 0; i < memory->pages; i++)
        EXPECT(is_filled(memory->start + i * PAGE, PAGE - 8, memory->seeds[i]));
    MUST(munmap(memory->start, (long)memory->pages * PAGE));
    MUST(close(memory->zero));
}

const Kind memory_kind = {"memory", make_memory, observe_memory, change_memory, give_up_memory};

// A real-time signal that every thread blocks, with an action and a queue of numbered values.
typedef struct {
    int number, sent, received;
} Signal;

static void never_called(int number) { EXPECT(number == 0); }

static void queue(Signal *it) {
    it->sent += !sigqueue(getpid(), it->number, (union sigval){.sival_int = it->sent});
}

static bool receive(Signal *it) {
    sigset_t set;
    siginfo_t info;
    sigemptyset(&set), sigaddset(&set, it->number);
    if (sigtimedwait(&set, &info, &(struct timespec){0}) < 0)
        return EXPECT(it->received == it->sent), false;
    EXPECT(info.si_value.sival_int == it->received++ && info.si_code == SI_QUEUE &&
           info.si_pid == getpid());
    return true;
}

static void change_signal(void *item) {
    struct sigaction action = {.sa_handler = coin() ? never_called : SIG_DFL};
    action.sa_flags = ONE_OF(0, SA_RESTART, SA_NODEFER | SA_ONSTACK, SA_RESETHAND);
    sigaddset(&action.sa_mask, 1 + below(8));
    MUST(sigaction(((Signal *)item)->number, &action, NULL));
    if (coin()) queue(item);
    else receive(item);
}

static void *make_signal(const Place *place) {
    Signal *it = NEW(Signal);
    it->number = SIGRTMIN + place->number;
    for (int i = 0; i < place->count; i++) queue(it);
    change_signal(it);
    return it;
}

static void observe_signal(void *item) {
    int number = ((Signal *)item)->number;
    struct sigaction action;
    sigset_t pending;
    MUST(sigaction(number, NULL, &action)), MUST(sigpending(&pending));
    note("handler %p, flags %x, mask %lx, pending %d", action.sa_handler, action.sa_flags,
         *(unsigned long *)&action.sa_mask, sigismember(&pending, number));
}

static void give_up_signal(void *item) {
    while (receive(item)) continue;
}

const Kind signal_kind = {"signal", make_signal, observe_signal, change_signal, give_up_signal};

typedef struct {
    int count;
    struct {
        timer_t id;
        clockid_t clock;
        // Zero if it is not armed.
        long deadline_s;
    } timers[];
} Timers;

static long seconds_on(clockid_t clock) {
    struct timespec now;
    return MUST(clock_gettime(clock, &now)), now.tv_sec;
}

static void set_timer(Timers *all, int i) {
    long deadline = coin() * (seconds_on(all->timers[i].clock) + LONG_TIME_S + below(1000));
    struct itimerspec setting = {{below(3), below(1000)},
                                 {all->timers[i].deadline_s = deadline, 0}};
    MUST(timer_settime(all->timers[i].id, TIMER_ABSTIME, &setting, NULL));
}

static void *make_timers(const Place *place) {
    Timers *all = calloc(1, sizeof *all + (place->count + 1) * sizeof *all->timers);
    for (; all->count <= place->count; all->count++) {
        struct sigevent event = {.sigev_notify = SIGEV_SIGNAL, .sigev_signo = SIGUSR2};
        clockid_t clock = all->timers[all->count].clock = ONE_OF(CLOCK_MONOTONIC, CLOCK_REALTIME);
        MUST(timer_create(clock, &event, &all->timers[all->count].id));
        set_timer(all, all->count);
    }
    return all;
}

static void observe_timers(void *item) {
    Timers *all = item;
    for (int i = 0; i < all->count; i++) {
        struct itimerspec it;
        long before = seconds_on(all->timers[i].clock), deadline = all->timers[i].deadline_s;
        MUST(timer_gettime(all->timers[i].id, &it));
        long after = seconds_on(all->timers[i].clock), left = it.it_value.tv_sec;
        EXPECT(deadline ? before + left - 1 <= deadline && deadline <= after + left + 2
                        : left == 0);
        note("timer %d: every %ld.%ld", i, it.it_interval.tv_sec, it.it_interval.tv_nsec);
    }
}

static void change_timers(void *item) { set_timer(item, below(((Timers *)item)->count)); }

static void give_up_timers(void *item) {
    Timers *all = item;
    for (int i = 0; i < all->count; i++) MUST(timer_delete(all->timers[i].id));
}

const Kind timers_kind = {"timers", make_timers, observe_timers, change_timers, give_up_timers};

// Threads that wait, each in its own way, until they are given up. They observe themselves.
typedef struct {
    int count, gate[2];
    sem_t ready, go;
    pthread_t threads[];
} Threads;

static void observe_self(void *unused) {
    char name[16];
    stack_t stack;
    sigset_t mask, pending;
    MUST(prctl(PR_GET_NAME, name)), MUST(sigaltstack(NULL, &stack)), MUST(sigpending(&pending));
    pthread_sigmask(SIG_BLOCK, unused, &mask);
    note("%d is %s: stack %p, mask %lx, pending %d, rounding %x", gettid(), name, stack.ss_sp,
         *(unsigned long *)&mask, sigismember(&pending, SIGUSR1), _MM_GET_ROUNDING_MODE());
}

static void *wait_at_gate(void *item) {
    Threads *all = item;
    char stack[STACK / 4], byte;
    sigset_t set;
    MUST(prctl(PR_SET_NAME, coin() ? "fifteen letters" : "w"));
    if (coin()) MUST(sigaltstack(&(stack_t){.ss_sp = stack, .ss_size = sizeof stack}, NULL));
    if (coin()) pthread_kill(pthread_self(), SIGUSR1);
    sigemptyset(&set), sigaddset(&set, ONE_OF(SIGHUP, SIGURG));
    pthread_sigmask(SIG_UNBLOCK, &set, NULL);
    _MM_SET_ROUNDING_MODE(ONE_OF(_MM_ROUND_UP, _MM_ROUND_NEAREST));
    char *before = take_notes(observe_self, NULL);
    long way = below(3);
    sem_post(&all->ready);
    if (way == 0) EXPECT(read(all->gate[0], &byte, 1) == 0);
    if (way == 1)
        EXPECT(poll(&(struct pollfd){all->gate[0], POLLIN, 0}, 1, LONG_TIME_S * 1000) == 1);
    MUST(sem_wait(&all->go));
    char *after = take_notes(observe_self, NULL);
    EXPECT(!strcmp(before, after));
    MUST(sigaltstack(&(stack_t){.ss_flags = SS_DISABLE}, NULL));
    return free(before), free(after), NULL;
}

static void *make_threads(const Place *place) {
    int count = place->count < 10 ? place->count : place->count / 10;
    Threads *all = calloc(1, sizeof *all + count * sizeof *all->threads);
    pthread_attr_t small;
    pthread_attr_init(&small), pthread_attr_setstacksize(&small, 2 * STACK);
    sem_init(&all->ready, 0, 0), sem_init(&all->go, 0, 0), MUST(pipe(all->gate));
    for (; all->count < count; all->count++) {
        EXPECT(!pthread_create(&all->threads[all->count], &small, wait_at_gate, all));
        MUST(sem_wait(&all->ready));
    }
    return all;
}

static void observe_threads(void *item) {
    Threads *all = item;
    for (int i = 0; i < all->count; i++) note("%d", pthread_tryjoin_np(all->threads[i], NULL));
}

static void give_up_threads(void *item) {
    Threads *all = item;
    MUST(close(all->gate[1]));
    for (int i = 0; i < all->count; i++) sem_post(&all->go);
    for (int i = 0; i < all->count; i++) EXPECT(!pthread_join(all->threads[i], NULL));
    MUST(close(all->gate[0]));
}

const Kind threads_kind = {"threads", make_threads, observe_threads, NULL, give_up_threads};

static void change_process(void *item) {
    struct rlimit limit;
    umask(ONE_OF(0, 022, 077));
    MUST(coin() ? fchdir(*(int *)item) : chdir("/"));
    MUST(getrlimit(RLIMIT_MSGQUEUE, &limit));
    limit.rlim_cur = below(limit.rlim_max % 100000 + 1);
    MUST(setrlimit(RLIMIT_MSGQUEUE, &limit));
    MUST(setitimer(ITIMER_REAL, &(struct itimerval){{below(9), 0}, {coin() * LONG_TIME_S, 0}},
                   NULL));
}

static void *make_process(const Place *place) {
    int *directory = NEW(int);
    *directory = place->directory;
    change_process(directory);
    return directory;
}

static void observe_process(void *item) {
    char cwd[4096];
    struct itimerval alarm;
    mode_t mask = umask(0);
    umask(mask), (void)item;
    MUST(getitimer(ITIMER_REAL, &alarm));
    // Not its parent, which can change on Linux too.
    note("%d in %d and %d, as %d:%d", getpid(), getpgrp(), getsid(0), getuid(), getgid());
    note("in %s, umask %o, alarm %d every %ld", getcwd(cwd, sizeof cwd), mask,
         alarm.it_value.tv_sec > 0, alarm.it_interval.tv_sec);
    for (int resource = 0; resource < RLIM_NLIMITS; resource++) {
        struct rlimit limit;
        MUST(getrlimit(resource, &limit));
        note("limit %d: %lu of %lu", resource, limit.rlim_cur, limit.rlim_max);
    }
    struct stat output;
    MUST(fstat(STDOUT_FILENO, &output));
    note("output is %lu:%lu, mode %o", output.st_dev, output.st_ino, output.st_mode & S_IFMT);
}

static void give_up_process(void *item) { (void)item, MUST(chdir("/")); }

const Kind process_kind = {"process", make_process, observe_process, change_process,
                           give_up_process};
