#define _GNU_SOURCE
#include <sched.h>
#include <sys/time.h>
#include <time.h>

int main(void) { return gettimeofday(&(struct timeval){0}, 0) || time(0) < 0 || sched_getcpu() < 0; }
