# large-piped-input-has-no-checkpoint

The same bug as [no-checkpoint-while-child-runs](no-checkpoint-while-child-runs.md), with the same fix. Its case adds a large input, records that must not be cut in two, a resume and a writer that never ends.
