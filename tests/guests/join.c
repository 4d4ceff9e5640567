// Any thread can make, join or detach another.
// linkages: pie static musl
#include "guest.h"

static sem_t gate;

static void *count_leaves(void *depth) {
    if (depth == NULL) pthread_exit((void *)1);
    pthread_t left = spawn(count_leaves, (char *)depth - 1);
    pthread_t right = spawn(count_leaves, (char *)depth - 1);
    return (void *)((long)join(left) + (long)join(right));
}

static void threads_make_threads(void) { CHECK_EQ(count_leaves((void *)4), 16); }

static void *wait_at_gate(void *result) {
    OK(sem_wait(&gate));
    return result;
}

static void *join_other(void *thread) { return join(*(pthread_t *)thread); }

static void a_sibling_joins(void) {
    pthread_t first = spawn(wait_at_gate, (void *)7), second = spawn(join_other, &first);
    sleep_ns(10 * MS);
    OK(sem_post(&gate));
    CHECK_EQ(join(second), 7);
}

static void joins_time_out(void) {
    pthread_t thread = spawn(wait_at_gate, NULL);
    CHECK_EQ(pthread_tryjoin_np(thread, NULL), EBUSY);
    struct timespec deadline = deadline_in(CLOCK_REALTIME, 10 * MS);
    CHECK_EQ(pthread_timedjoin_np(thread, NULL, &deadline), ETIMEDOUT);
    OK(sem_post(&gate));
    WAIT_UNTIL(pthread_tryjoin_np(thread, NULL) == 0);
}

static void open_gate(void) { OK(sem_post(&gate)); }

// Under musl a detached thread unmaps its own stack, and then exits without one.
static void detached_threads_clean_up(void) {
    REPEAT(40) OK(pthread_detach(start(open_gate)));
    REPEAT(40) OK(sem_wait(&gate));
}

int main(void) {
    OK(sem_init(&gate, 0, 0));
    RUN(threads_make_threads());
    RUN(a_sibling_joins());
    RUN(joins_time_out());
    RUN(detached_threads_clean_up());
}
