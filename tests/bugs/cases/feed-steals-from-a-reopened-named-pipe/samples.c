// Has a command write each sample to one named pipe, and counts its bytes. As Python does for
// `f = open(...)` in a loop, it opens the pipe anew before it closes it. With LEAK it never closes it.
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <unistd.h>
int main(void) {
  const char *commands[] = {"{ seq 1000; sleep 3; } >pipe", "seq 3000000 >pipe"};
  char bytes[4096];
  int last = -1;
  if (mkfifo("pipe", 0600)) return 2;
  for (int i = 0; i < 2; i++) {
    FILE *command = popen(commands[i], "r");
    int pipe = open("pipe", O_RDONLY | O_CLOEXEC);
    if (last >= 0 && !getenv("LEAK")) close(last);
    long total = 0, count;
    while ((count = read(last = pipe, bytes, sizeof bytes)) > 0) total += count;
    if (count < 0 || pclose(command)) return 3;
    printf("%ld\n", total);
  }
}
