// A waiter that is known to have been requeued cannot miss the one wake of its new word, even if it
// is migrated meanwhile.
#include "guest.h"
#include <linux/futex.h>

static atomic_int first, second;

static void wait_once(void) { OK(syscall(SYS_futex, &first, FUTEX_WAIT_PRIVATE, 0, NULL)); }

static void one_wake_is_enough(void) {
    pthread_t waiter = start(wait_once);
    WAIT_UNTIL(MUST(syscall(SYS_futex, &first, FUTEX_CMP_REQUEUE_PRIVATE, 0, 1, &second, 0)));
    sleep_ns(20 * MS);
    MUST(syscall(SYS_futex, &second, FUTEX_WAKE_PRIVATE, 1));
    join(waiter);
}

int main(void) {
    REPEAT(10) RUN(one_wake_is_enough());
}
