#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static volatile sig_atomic_t was_told;

static void note(int number) { was_told = 1; }

int main(void) {
  signal(SIGWINCH, note);
  if (setsid() < 0 || system("trap 'echo command' WINCH; (kill -WINCH 0)")) return 1;
  if (was_told) puts("program");
}
