// Stacks of the program's choosing, guard pages, names and scheduling queries.
#include "faults.h"
#include <sys/prctl.h>

#define STACK_PAGES 64

static char *own_stack(void) {
    pthread_attr_t attributes;
    void *base;
    size_t size;
    OK(pthread_getattr_np(pthread_self(), &attributes));
    OK(pthread_attr_getstack(&attributes, &base, &size));
    OK(pthread_attr_destroy(&attributes));
    CHECK((uintptr_t)&size - (uintptr_t)base < size);
    return base;
}

static void *report_stack(void *unused) { return (void)unused, own_stack(); }

static void runs_on_a_given_stack(void) {
    char *stack = map_pages(STACK_PAGES, READ_WRITE);
    pthread_attr_t attributes;
    pthread_t thread;
    OK(pthread_attr_init(&attributes));
    OK(pthread_attr_setstack(&attributes, stack, STACK_PAGES * PAGE));
    OK(pthread_create(&thread, &attributes, report_stack, NULL));
    CHECK_EQ(join(thread), stack);
    OK(munmap(stack, STACK_PAGES * PAGE));
}

static void stack_ends_in_a_guard(void) {
    CHECK_EQ(attempt(STORE, own_stack()), NO_FAULT);
    CHECK_EQ(attempt(LOAD, own_stack() - 1), FORBIDDEN);
}

static void keeps_its_name(long index) {
    char given[16], found[16];
    snprintf(given, sizeof given, "worker %d", (char)index);
    OK(prctl(PR_SET_NAME, given));
    sleep_ns(20 * MS);
    OK(pthread_getname_np(pthread_self(), found, sizeof found));
    OK(strcmp(found, given));
}

static void check_name(pthread_t thread, const char *expected) {
    char found[16];
    OK(pthread_getname_np(thread, found, sizeof found));
    OK(strcmp(found, expected));
}

static pthread_barrier_t turns;

static void await_a_name(void) {
    check_name(pthread_self(), "creator");
    REPEAT(2) pthread_barrier_wait(&turns);
    check_name(pthread_self(), "fifteen letters");
}

// The C library does this through /proc.
static void names_another_thread(void) {
    OK(pthread_setname_np(pthread_self(), "creator"));
    OK(pthread_barrier_init(&turns, NULL, 2));
    pthread_t other = start(await_a_name);
    pthread_barrier_wait(&turns);
    check_name(other, "creator");
    OK(pthread_setname_np(other, "fifteen letters"));
    check_name(other, "fifteen letters");
    pthread_barrier_wait(&turns);
    join(other);
    check_name(pthread_self(), "creator");
}

static void asks_the_scheduler(void) {
    cpu_set_t cpus;
    struct sched_param parameters;
    OK(pthread_getaffinity_np(pthread_self(), sizeof cpus, &cpus));
    CHECK(CPU_ISSET(MUST(sched_getcpu()), &cpus));
    OK(pthread_setaffinity_np(pthread_self(), sizeof cpus, &cpus));
    MUST(sched_getscheduler(gettid()));
    OK(sched_getparam(gettid(), &parameters));
    CHECK_EQ(parameters.sched_priority, 0);
    OK(sched_yield());
}

int main(void) {
    RUN(everywhere(runs_on_a_given_stack));
    RUN(everywhere(stack_ends_in_a_guard));
    RUN(in_parallel(keeps_its_name));
    RUN(everywhere(names_another_thread));
    RUN(everywhere(asks_the_scheduler));
    // For the first thread, glibc finds this in /proc/self/maps.
    RUN(own_stack());
}
