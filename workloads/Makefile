# Builds the read simulator, the stand-in assembler and its checker into $(OUT).
OUT ?= ../target/workloads
CFLAGS ?= -O2 -g

all: $(OUT)/simreads standin

$(OUT)/simreads: simreads.c
	mkdir -p $(OUT)
	$(CC) $(CFLAGS) -Wall -Wextra -o $@ $< $(LDFLAGS)

standin:
	$(MAKE) -C standin OUT=$(abspath $(OUT))

.PHONY: all standin
