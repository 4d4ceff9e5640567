// Meets a limit or an error of the host's. With a path, it reads that file through a mapping.
// Without one, it makes threads until that fails, and joins them.
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>

enum { MOST = 1000 };
static pthread_rwlock_t gate = PTHREAD_RWLOCK_INITIALIZER;

static void *wait_at_gate(void *unused) {
    pthread_rwlock_rdlock(&gate);
    return unused;
}

int main(int argc, char **argv) {
    if (argc > 1) return *(char *)mmap(0, 1, PROT_READ, MAP_PRIVATE, open(argv[1], O_RDONLY), 0);
    pthread_t threads[MOST];
    int made = 0, error = 0;
    pthread_rwlock_wrlock(&gate);
    while (made < MOST && !(error = pthread_create(&threads[made], 0, wait_at_gate, 0))) made++;
    printf("%d threads: %s\n", made + 1, strerror(error));
    pthread_rwlock_unlock(&gate);
    while (made > 0) pthread_join(threads[--made], 0);
}
