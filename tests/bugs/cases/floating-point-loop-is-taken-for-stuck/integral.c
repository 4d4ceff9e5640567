// Each of four threads integrates a function, in some tens of seconds. Only vector registers change, unless there is an argument.
#include <pthread.h>
#include <stdio.h>

static int counts;

static void *integrate(void *result) {
    double sum = 0, step = 2e-10;
    if (counts) for (long i = 0; i < 5000000000; i++) sum += step / (1 + i * step * i * step);
    else for (double x = 0; x < 1; x += step) sum += step / (1 + x * x);
    *(double *)result = sum;
    return NULL;
}

int main(int count, char **words) {
    pthread_t threads[4];
    double sums[4];
    counts = count > 1;
    for (int i = 0; i < 4; i++) pthread_create(threads + i, NULL, integrate, sums + i);
    for (int i = 0; i < 4; i++) pthread_join(threads[i], NULL);
    printf("%.3f\n", sums[0] + sums[1] + sums[2] + sums[3]);
}
