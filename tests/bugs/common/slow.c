#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
int main(int c,char**v){int n=atoi(v[1]);FILE*o=c>2?fopen(v[2],"w"):stdout;for(int i=1;i<=n;i++){fprintf(o,"%d\n",i);fflush(o);if(i%10==0)fprintf(stderr,"at %d\n",i);usleep(100000);}return 0;}
