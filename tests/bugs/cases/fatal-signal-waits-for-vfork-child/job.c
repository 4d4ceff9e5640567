// Its time runs out while its child of vfork waits for it to close a pipe.
#include <unistd.h>
int main(void) {
  int ends[2];
  pipe(ends);
  alarm(1);
  if (!vfork()) close(ends[1]), read(ends[0], ends, 1), _exit(0);
  pause();
}
