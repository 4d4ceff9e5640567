# Builds what scripts/bench-paths runs into $(OUT).
OUT ?= ../../target/workloads
CFLAGS ?= -O2 -g

all: $(addprefix $(OUT)/,fault misses scan moves zipf wire-floor miss-floor kernel-floor crowd)

$(OUT)/wire-floor: LIBRARIES = -l:libcrypto.a
$(OUT)/%: %.c paths.h
	mkdir -p $(OUT)
	$(CC) $(CFLAGS) -pthread -Wall -o $@ $< $(LIBRARIES) -lm

$(OUT)/crowd: ../crowd.c
	$(MAKE) -C .. OUT=$(abspath $(OUT)) $(abspath $@)

.PHONY: all
