// Puts numbered results in outbox/, each by a rename, until ../end exists. It prints how many.
#include <stdio.h>
#include <unistd.h>

int main(void) {
  int count = 0;
  for (char name[64]; access("../end", F_OK); usleep(2000)) {
    FILE *file = fopen("draft", "w");
    sprintf(name, "outbox/%d", ++count);
    if (!file || fprintf(file, "%d\n", count) < 0 || fclose(file) || rename("draft", name)) return 1;
  }
  printf("%d\n", count);
}
