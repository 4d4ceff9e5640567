// Copies a file with one call, again and again until there is a file `go`.
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <sys/time.h>
#include <unistd.h>
enum { ALL = 16 << 20 };
int main(int words, char **word) {
  int from = open("files/from", O_RDONLY), to = creat("files/to", 0600);
  // A timer on CPU time cannot be adopted, and shows only after the stop.
  if (words > 1) setitimer(ITIMER_VIRTUAL, &(struct itimerval){{0, 0}, {3600, 0}}, 0);
  close(creat("started", 0600));
  while (access("go", F_OK)) {
    off64_t read_to = 0, written_to = 0;
    long count = copy_file_range(from, &read_to, to, &written_to, ALL, 0);
    if (count != ALL || read_to != ALL || written_to != ALL) return printf("%ld of %d bytes were copied\n", count, ALL), 1;
  }
}
