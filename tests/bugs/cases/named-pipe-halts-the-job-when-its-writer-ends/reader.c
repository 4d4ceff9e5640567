// Has a command write to a named pipe, as one might `gzip -dc`, and counts the bytes at its leisure.
#include <fcntl.h>
#include <stdio.h>
#include <sys/stat.h>
#include <unistd.h>
int main(void) {
  char bytes[4096];
  long total = 0, count;
  if (mkfifo("pipe", 0600)) return 2;
  FILE *command = popen("seq 300000 >pipe", "r");
  int pipe = open("pipe", O_RDONLY | O_CLOEXEC);
  while ((count = read(pipe, bytes, sizeof bytes)) > 0) total += count, usleep(8000);
  if (count < 0 || close(pipe) || pclose(command)) return 3;
  printf("%ld\n", total);
}
