# Builds the read simulator, the stand-in assembler and the checking tools into $(OUT).
OUT ?= ../target/workloads
CFLAGS ?= -O2 -g

all: $(OUT)/simreads $(OUT)/crowd $(OUT)/hot-page $(OUT)/lookups $(OUT)/rewrite $(OUT)/ring $(OUT)/filecalls $(OUT)/digest.py standin

$(OUT)/%: %.c
	mkdir -p $(OUT)
	$(CC) $(CFLAGS) -pthread -Wall -Wextra -o $@ $< $(LDFLAGS) -lm

$(OUT)/digest.py: digest.py
	install -D $< $@

standin:
	$(MAKE) -C standin OUT=$(abspath $(OUT))

.PHONY: all standin
