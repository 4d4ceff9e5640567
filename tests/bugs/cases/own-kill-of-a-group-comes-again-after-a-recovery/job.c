// Kills its forked child's group once `go` exists, and says whether the child had lived until then.
#include <signal.h>
#include <stdio.h>
#include <sys/wait.h>
#include <unistd.h>
int main(int argc, char **argv) {
  pid_t child = fork();
  if (!child) for (;;) usleep(1000);
  setpgid(child, child);
  fputs("ready\n", stderr);
  while (access(argv[1], F_OK)) usleep(10000);
  int has_lived = waitpid(child, NULL, WNOHANG) == 0;
  kill(-child, SIGKILL);
  fputs("killed\n", stderr);
  waitpid(child, NULL, 0);
  while (access(argv[2], F_OK)) usleep(10000);
  puts(has_lived ? "lived" : "died early");
}
