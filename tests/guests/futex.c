// The raw futex operations.
//
// A waiter that is stopped or migrated leaves its queue and later waits again, or wakes early if it
// had been requeued. So no single wake is sure to find anyone: what must succeed is retried, and
// what must never happen is checked on every try.
#include "guest.h"
#include <linux/futex.h>

// Far apart, so that their queues are likely to be kept on different nodes.
static atomic_int *first, *second;
static atomic_long woken;
static int private;

static long futex(atomic_int *word, int op, int value, long extra, atomic_int *other, int last) {
    return syscall(SYS_futex, word, op | private, value, extra, other, last);
}

static long wake(atomic_int *word, int count) {
    return MUST(futex(word, FUTEX_WAKE, count, 0, 0, 0));
}

static void wait_while_zero(atomic_int *word, int bits) {
    while (*word == 0) {
        if (futex(word, FUTEX_WAIT_BITSET, 0, 0, NULL, bits) == 0) woken++;
        else CHECK_EQ(errno, EAGAIN);
    }
}

// Each waiter has a bit of its own.
static void wait_on_first(long index) { wait_while_zero(first, 1 << index); }

static void wait_on_either(long index) { wait_while_zero(index % 2 ? second : first, ~0); }

static void with_waiters(void (*waiter)(long), void (*test)(void)) {
    struct team team;
    *first = *second = woken = 0;
    start_team(&team, waiter);
    test();
    *first = *second = 1;
    wake(first, INT_MAX);
    wake(second, INT_MAX);
    join_team(&team);
}

static void wake_respects_its_count(void) {
    long reported = 0, count;
    while (reported < 40) {
        CHECK((count = wake(first, 2)) <= 2);
        reported += count;
        WAIT_UNTIL(woken >= reported);
        CHECK_EQ(wake(second, INT_MAX), 0);
    }
}

static void bitsets_select_waiters(void) {
    for (int index = 0; index < THREADS; index++) {
        long count;
        WAIT_UNTIL(count = futex(first, FUTEX_WAKE_BITSET, INT_MAX, 0, NULL, 1 << index));
        CHECK_EQ(count, 1);
        CHECK_EQ(futex(first, FUTEX_WAKE_BITSET, INT_MAX, 0, NULL, ~0u << THREADS), 0);
    }
}

static void requeue_with(int op) {
    for (long arrived = 0; arrived < 20; sleep_ns(MS / 5)) {
        long moved = MUST(futex(first, op, 0, 2, second, 0));
        long found = wake(second, INT_MAX);
        CHECK(moved <= 2 && found <= moved);
        arrived += found;
    }
    // One is woken, one is moved, and both are counted.
    for (long count = 0; count < 2; sleep_ns(MS / 5)) {
        CHECK((count = MUST(futex(first, op, 1, 1, second, 0))) <= 2);
        CHECK(wake(second, INT_MAX) <= 1);
    }
}

static void requeue_moves_waiters(void) { requeue_with(FUTEX_REQUEUE); }

static void cmp_requeue_compares_first(void) {
    requeue_with(FUTEX_CMP_REQUEUE);
    CHECK_FAILS(futex(first, FUTEX_CMP_REQUEUE, 1, INT_MAX, second, 99), EAGAIN);
    CHECK_EQ(wake(second, INT_MAX), 0);
}

static long wake_op(int operation) {
    return MUST(futex(first, FUTEX_WAKE_OP, 1, 1, second, operation));
}

static void wake_op_wakes_the_second_word_conditionally(void) {
    REPEAT(10) {
        WAIT_UNTIL(wake_op(FUTEX_OP(FUTEX_OP_ADD, 0, FUTEX_OP_CMP_EQ, 0)) == 2);
        sleep_ns(MS);
        CHECK(wake_op(FUTEX_OP(FUTEX_OP_ADD, 0, FUTEX_OP_CMP_NE, 0)) <= 1);
    }
}

static void add_either_way(long index) {
    REPEAT(100) {
        if (index % 2) wake_op(FUTEX_OP(FUTEX_OP_ADD, 1, FUTEX_OP_CMP_LT, 0));
        else atomic_fetch_add(second, 1);
        sleep_ns(1);
    }
}

static void wake_op_updates_atomically(void) {
    wake_op(FUTEX_OP(FUTEX_OP_SET, 0xf0, FUTEX_OP_CMP_EQ, 0));
    wake_op(FUTEX_OP((FUTEX_OP_OR | FUTEX_OP_OPARG_SHIFT), 20, FUTEX_OP_CMP_EQ, 0));
    wake_op(FUTEX_OP(FUTEX_OP_ANDN, 0x30, FUTEX_OP_CMP_EQ, 0));
    wake_op(FUTEX_OP(FUTEX_OP_XOR, 0x41, FUTEX_OP_CMP_EQ, 0));
    CHECK_EQ(*second, 0x100081);
    in_parallel(add_either_way);
    CHECK_EQ(*second, 0x100081 + 100 * THREADS);
}

static void time_out(long index) {
    atomic_int word = 0;
    clockid_t clock = index % 3 == 2 ? CLOCK_REALTIME : CLOCK_MONOTONIC;
    struct timespec span = timespec_of(30 * MS), deadline = deadline_in(clock, 30 * MS);
    int absolute = FUTEX_WAIT_BITSET | (clock == CLOCK_REALTIME ? FUTEX_CLOCK_REALTIME : 0);
    if (index % 3 == 0) CHECK_FAILS(futex(&word, FUTEX_WAIT, 0, (long)&span, 0, 0), ETIMEDOUT);
    else CHECK_FAILS(futex(&word, absolute, 0, (long)&deadline, 0, ~0), ETIMEDOUT);
    CHECK(has_passed(clock, deadline));
    CHECK_EQ(wake(&word, 1), 0);
}

static void bad_arguments_fail(void) {
    struct timespec malformed = {0, 1000 * MS};
    CHECK_FAILS(futex(first, FUTEX_WAIT, *first + 1, 0, 0, 0), EAGAIN);
    CHECK_FAILS(futex(first, FUTEX_WAIT, *first, (long)&malformed, 0, 0), EINVAL);
    CHECK_FAILS(futex(first, FUTEX_WAIT_BITSET, *first, 0, 0, 0), EINVAL);
    CHECK_FAILS(futex((void *)((char *)first + 1), FUTEX_WAIT, 0, 0, 0, 0), EINVAL);
    CHECK_FAILS(futex(NULL, FUTEX_WAIT, 0, 0, 0, 0), EFAULT);
}

int main(void) {
    first = (atomic_int *)map_pages(16384, READ_WRITE);
    second = first + 16383 * PAGE / sizeof *first;
    for (private = 0; private <= FUTEX_PRIVATE_FLAG; private += FUTEX_PRIVATE_FLAG) {
        RUN(with_waiters(wait_on_first, wake_respects_its_count));
        RUN(with_waiters(wait_on_first, bitsets_select_waiters));
        RUN(with_waiters(wait_on_first, requeue_moves_waiters));
        RUN(with_waiters(wait_on_first, cmp_requeue_compares_first));
        RUN(with_waiters(wait_on_either, wake_op_wakes_the_second_word_conditionally));
        RUN(wake_op_updates_atomically());
        RUN(in_parallel(time_out));
        RUN(everywhere(bad_arguments_fail));
    }
}
