// Has `table` mapped, while eight threads each look for a name 3,000 times. With an argument, it only opens that file again and again.
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <sys/mman.h>
#include <unistd.h>

static void *look(void *unused) { for (int i = 0; i < 3000; i++) access("table", F_OK); return 0; }

int main(int argc, char **argv) {
  while (argc > 1) close(open("table", O_WRONLY)), usleep(100);
  volatile char *table = mmap(0, 4096, PROT_READ, MAP_SHARED, open("table", O_RDONLY), 0);
  char first = *table;
  pthread_t threads[8];
  for (int i = 0; i < 8; i++) pthread_create(&threads[i], 0, look, 0);
  for (int i = 0; i < 8; i++) pthread_join(threads[i], 0);
  printf("%d\n", first + *table);
}
