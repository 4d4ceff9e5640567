// whole_writes SEED THREADS LONGEST: in each of three rounds, threads write records to standard output and error, each by one call.
//   A record is `<round thread serial length>` and then letters. Only those on standard output have several lines.
// whole_writes read: in each round, reads more of standard input with a large buffer. It counts the reads that end within a record.
// After round N it makes signs/N, and waits for gates/N.
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static unsigned seed, round_number, threads, longest;

static void *write_records(void *argument) {
  unsigned thread = (unsigned long)argument, state = seed * 7919 + round_number * 1009 + thread;
  char *record = malloc(longest + 64);
  for (unsigned serial = 0, written = 0; written < (3 << 19) / threads + longest; serial++) {
    // Runs of small ones earn a loan.
    unsigned most = serial / 40 % 2 ? 200 : rand_r(&state) % 4 ? 4000 : longest;
    unsigned len = 1 + rand_r(&state) % most, is_error = rand_r(&state) % (most == 200 ? 50 : 5) == 0;
    int head = sprintf(record, "<%u %u %u %u>", round_number, thread, serial, len);
    for (unsigned at = 0; at < len; at++) record[head + at] = !is_error && at % 61 == 60 ? '\n' : 'a' + (thread + serial + at) % 26;
    record[head + len - 1] = '\n';
    if (write(1 + is_error, record, head + len) != head + len) abort();
    written += len;
  }
  return 0;
}

int main(int argc, char **argv) {
  static char input[1 << 21];
  unsigned long total = 0, sum = 0, cut = 0;
  if (argc > 2) seed = atoi(argv[1]), threads = atoi(argv[2]), longest = atoi(argv[3]);
  for (; round_number < 3; round_number++) {
    pthread_t ids[threads + 1];
    for (unsigned long it = 0; it < threads; it++) pthread_create(ids + it, 0, write_records, (void *)it);
    for (unsigned it = 0; it < threads; it++) pthread_join(ids[it], 0);
    for (long len; argc == 2 && (round_number == 2 || total < (round_number + 1) << 20) && (len = read(0, input, sizeof input)) > 0;) {
      for (long at = 0; at < len; at++) sum = sum * 31 + input[at];
      total += len, cut += input[len - 1] != '$';
    }
    char name[16];
    sprintf(name, "signs/%u", round_number);
    fclose(fopen(name, "w"));
    memcpy(name, "gates", 5);
    while (access(name, F_OK)) usleep(10000);
  }
  if (argc == 2) printf("%lu bytes, sum %lu, %lu reads were cut\n", total, sum, cut);
}
